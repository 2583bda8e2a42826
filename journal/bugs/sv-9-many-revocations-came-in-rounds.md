# SV-9: A member with no disks lacked revocations for minutes

- **Found by** a model, [at the tables' full size](sv-8-tables-at-their-full-size.md).
- **Showed as** a replica that had 65,538 of 100,104 pieces 75 s after its start on an empty disk. Its hosts could deal with revoked ones meanwhile.
- **Causes.** A replica remembered 16,384 ids of an offer, and the rest waited for a later round. And 100,000 revocations are more than a link's burst of 16 MiB, at either end.
  By reading there was a third: a chain that has been renewed is offered after its revocations. With over 16,384 of those, each round would have brought the same ones, and never the chains that verify them.
- **Fix.** A link's offer is remembered whole, and revocations are asked for last. Each batch that makes the store grow asks for as many more as it had, so no more are under way than before, and a neighbour that brings nothing new is asked for no more.
  One copy of what is held is free: the sender gives a link as many revocations as it holds pieces, once in 10 minutes, and the receiver refunds what its store grows by. Signing ever new revocations earns nothing, since a full list does not grow.
- **Gain.** All 100,104 pieces after 15.4 s, which is the time that their signatures take. That is one run each, side by side on four cores of a busy machine.
- **Tests.** `revocation/test_member_without_disks_gets_all_revocations_at_once.py`, with `--full`. `one_offer_brings_all_revocations_and_each_link_gets_one_free_copy` and `a_neighbour_that_brings_nothing_new_is_asked_for_none_of_its_backlog` replace an expected failure that demanded one `want` for all.
- **Cost.** Up to 4 MiB for each link's connection while an offer lasts. The replica's turns take 2.3 s each meanwhile, as one in each round did before.

## What failed

The first system test had 60,000 revocations, and the old build passed it in 10.8 s. A start brings several offers, so the limit shows only above those.

## What is left

**Hosts do not wait for those seconds.** A neighbour of an earlier release also keeps to its budget, and then the rest comes by rounds.

| Option | Why not |
| --- | --- |
| The replica says `unsure` until it has all | A host turns to a sibling, which knows of no offer. And one that hears nobody who is sure goes by what it has |
| Hosts wait while a replica says that it is filling | It needs new messages to siblings and hosts, and a bound, or a neighbour that offers much and sends slowly stops the member's payments after each restart. Not built |
| Refund all that was new | A member can sign new revocations without end |

**The system test is unreliable (TE-3).** A model tester saw it take 40 s where it allows 25, on a busy machine. Its clock starts before the neighbour has checked its own 100,000 signatures, and that replica answers nothing for 12 to 21 s meanwhile, as on 9b4edb0d.
From a neighbour that had made its checks, all came in 13, 15 and 17 s. By reading, the test also passes without looking if that neighbour's metrics time out. It runs only with `--full`, and is not mended.
