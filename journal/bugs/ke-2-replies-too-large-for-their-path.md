# KE-2: Replies were too large for a link with a small `mtu` (partly fixed)

- **Found by** an independent model tester.
- **Showed as** 36 of 60 booked payments late or unknown behind an `mtu` of 1,000, and one with an answer of 400 bytes unknown for good behind 576.
- **Cause.** A receiver does not know a path's MTU. It packed replies up to SCION's least, 1,232, and did so again each time that they were asked for.
- **Fix.** Replies that are repeated are packed only as far as every path that a sender takes has room.
- **A wrong guess.** At first their receipts kept to that size too, and so went apart. A link that drops only replies was then never blamed, as [RT-23](rt-23-link-that-drops-replies.md)'s test showed.
- **Second fix.** A caller that has used such a path to a member says so in its tickets, and its answers then come as messages, which are split.
- **Left.** One reply is never split, so the longest needs an `mtu` of about 800. A first call can thus be unknown until it is asked about, and a library's own long reply is so for good.
- **Tests.** `test_answers_cross_a_link_with_a_small_mtu.py` and `replies_that_do_not_fit_their_path_together_come_one_by_one`. `known_issue_a_reply_comes_that_is_longer_than_its_paths_packets` is expected to fail.
