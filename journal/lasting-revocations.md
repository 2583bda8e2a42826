# A host's revocation lasts as long as its grant

## The problem

Each of a member's keys signs a host's grant, so that the host outlasts a change of keys. Only the key in use signed the
revocation. Others dropped it with that key, and counted on the member's replicas to sign it again with the next. They cannot
if they lack that key ([TR-91](bugs/tr-91-revoked-key-revived-a-host.md)), or have lost the revocation
([TR-49](bugs/tr-49-restore-after-a-change-of-key.md)). In both scripts the revoked host paid again about a minute after its
member's key was revoked.

Keeping what a replaced key has signed is no cure. Newcomers cannot verify it, and a key's thief could shut honest hosts out for good
([TR-20](bugs/tr-20-hosts-kept-a-thiefs-revocations.md)). What tells the operator from the thief is that only the operator has the next keys.
So those must sign. The question is how others come to keep a signature by a key that they do not know.

## The options

Only the last was built. The others' numbers are worked out from the formats and limits of 0.3.

| | Costs | Why not |
| --- | --- | --- |
| One piece from each key, and rosters name every member's next keys | Three pieces for a revocation. About 100 bytes a key in every process, also where no host is ever revoked: 84 KB for 420 members with one CA each | This was the plan. A roster that 0.3 accepts names 170 keys, and a domain of the next size has 350 next keys. A neighbour on 0.3 refuses the next keys' pieces, and then compares its holdings every 3 s for as long as they are offered. It relays none of them, and the CA must have upgraded |
| The same, with hashes in the roster | 32 bytes a key | Mends only the size |
| The grant holds the hash of a secret, and the revocation shows it | No signature at all | Existing grants have none, and nothing bounds who may have such a piece stored |
| **One piece, which encloses the other keys' signatures** | 483 bytes where it was 239, and one more check at each change of key | Chosen |

The signatures are in the header's metadata, which 0.3 verifies as part of the message, stores and relays without reading. Each is over
the revocation as that key would have signed it, enclosing those that follow. So when a next key gets a chain, any holder can put together an ordinary
revocation by that key, which 0.3 and newcomers verify as they always did. That happens in the same call that adds the chain, so the two do not race.
A relay cannot strip a signature, since the one before covers it.

Three enclosed signatures fit in the 512 bytes that 0.3 takes. A member has two next keys by default.

## What else it took

- **Dormant revocations.** Between a key's revocation and the next key's chain, a replica that restarts cannot verify its own record. It now keeps it,
  and so does everybody when the member moves on. A dormant piece does not count and is not offered, so taking one unverified from a sibling does no harm. It is
  dropped when all its signers are revoked.
- **No end.** The plan was to keep a revocation until the grant ends. It is kept for good instead: a restored folder that renews grants from a timer would otherwise bring the host back.
- **A bad signature is checked once.** A member could otherwise cost every process 3,072 checks at each tick of the trust store.
- **The next keys sign only what the own folder has.** The first draft had them sign all that the replicas held, whenever a command ran. `host grant`
  from a timer would then have made a thief's revocations last, which is TR-20 again. That was found by reading, before it ran.
- **A rollover's wait.** The opened revocations appear along with the new chains, and name the old TRC. They would have ended the wait in which a core gathers those chains.

## Results

| Script | 0.3 | Now |
| --- | --- | --- |
| TR-91 | The revoked host pays after 70 s, and after the payee's restart | Refused throughout |
| TR-49 | It pays, and the bank says `ok` | Refused |

A variant of TR-49, in which the bank loses its store and the revocation's file, was also run with release 0.3's binary for the routers and replicas of the core; of the core and
the payee's member, and for the payee; and of the core and the bank. The revoked host was refused in all three, and no replica refused a piece in the 10 s after the revocation.

## What is left

- A member with more than three next keys is covered for three changes of key with no word from it. After that its replicas must sign again, as in 0.3.
  Having only four keys sign a grant would close that, and was not built: a folder that is kept off line does not know which four.
- A revocation that 0.3 signed gets the other signatures at the next `export`. Only the member's own replicas take that copy, since others hold its id already. That ends TR-91 for it, and not TR-49.
- What a member revokes while no relay knows any key of it stays with its replicas ([TR-42](bugs/tr-42-revoked-host-after-a-new-enrolment.md)).
