# US-1: One key was acknowledged for two names, and delivered once

- **Found by** a model tester. A model's random record then met what the first fix had left in every run.
- **Showed** when a member's two gateways sent one key and body to two BICs of one receiver. Later, when the key had paid an address and was repeated with a name.
- **Cause.** At first only the payer's log knew the name ([terms.md](../terms.md)). Then the receiver compared names, but a missing one matched every other.
- **Fix.** A payer's log gives a key a name only while no offer without one may have arrived, and refuses a name for a key that was decided by address.
- **Test.** `names/test_one_key_is_not_acknowledged_for_two_names.py`.

## What failed: no name as one more name, at the receiver

The payer said in its calls that a missing name means none. The receiver's log then compared names and their absence, and a ledger got `Tessa-To: address`. That mended a key by address through a second gateway.
A model tester found two false outcomes that it caused, so it was taken back, and is [a patch](../patches/no-name-is-a-name.patch).

| Find | What happened | Why | Test |
| --- | --- | --- | --- |
| TC-1 | A key that a receiver on 0.4 had booked by name was `rejected` after its upgrade | Its record has no name, which passed for "by address" | `test_repeat_by_name_outlasts_the_receivers_upgrade.py` |
| TC-4 | A key that was tried by address and then booked by name was `not_sent` after its payer's rollback | The old record said "by address", and the conflict passed for another message's | `test_key_that_took_a_name_outlasts_a_rollback.py` |

In TC-4's case the payer's own check still gives the repeat 422, since its log knows of no name. GET and DELETE are right again.
The next attempt must record that the lack of a name was stated, and must not state it from a record that may lack its successors.

## What failed: the name in the fingerprint

A ledger that ignores `Tessa-To` still compares fingerprints. So I hashed the name into those, and the test of such a ledger held. The code is [a patch](../patches/name-in-the-fingerprint.patch).

But an instance of an earlier release gives the bare fingerprint, and so gets `conflict` for a payment that is booked. Three rules were to keep that harmless: old callers get the bare one, a key keeps the one that it was handed over with, and a payer in doubt takes a conflict only from its first instance.
I had guessed that the payer's outcome was all that mattered. Yet `record/test_upgrade_under_faults_keeps_every_outcome.py` failed 2 of 2, with a false verdict in the audit lines of three keys, and passed 2 of 2 without the patch.
By reading, the second instance records its conflict as `rejected`, and one of an earlier release cannot be taught otherwise. So it would trade a wrong answer after misuse for one in a plain upgrade. It can be taken once no such instance may stand beside ours.

| Other options | Why not |
| --- | --- |
| After a conflict, ask again with the bare fingerprint | It mends only the new instance |
| Another ledger id for the new fingerprints | A payer on 0.4 would never again ask an upgraded instance about a key in doubt |
| Against a receiver on 0.4, ask with a void before each offer | Two gateways that ask at once would both go on. Not built |

## What is left

A ledger that ignores `Tessa-To`, at another instance, a receiver on 0.4, and a key by address through a second gateway. Each has an expected failure.
