# SV-5: Past 32,768 revocations, a host could not return to its replica

- **Found by** a model tester, on b8d33ca1. 0.4 has it too.
- **Showed as** "no path server replies" at a running gateway, for good, after its replica's restart.
- **Cause.** A host subscribed with the id of every piece, and a replica takes no frame over 512 KiB.
- **Fix.** One digest stands for all the hosts that a key has revoked, and a replica that has others sends them all, which is 1,025 at most. It travels as one more id, so a replica of 0.4 skips it and sends every revocation.
  The digest is hashed with the member and its key. A bare XOR would let a member choose its revocations so that their digest is the id of another member's.
- **Also.** A command asks for no other member's revocations. A starting host gave up on its replica's feed after 5 s and opened sessions, which a long feed can outlast. It now waits while the feed brings news.
- **Tests.** `a_subscription_does_not_grow_with_the_revocations_and_brings_those_that_are_lacking` and `a_long_feed_is_waited_for_while_it_brings_news`. With `--full`, `test_host_returns_to_its_replica_among_many_revocations`.
