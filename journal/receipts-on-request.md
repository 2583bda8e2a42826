# Receipts that are made on request

## The problem

An audit line is its owner's word. A bank needs something that both members have signed, and that a third party can check after the keys are gone.
[An earlier design](receipts.md) signed each offer and verdict as they were made. It was never landed, and since then the gateway has gained groups, clients and batches.

## Options

| Option | For | Against |
| --- | --- | --- |
| Sign in the payment (the patch) | Both logs keep the receipt for ever. A payee that will not sign is known before anything is sent | A new format of the log, a folder of certificates that a group would have to replicate, a fourth sync, and signatures in both state machines and the relay between seats. 90 µs at each end |
| Applications sign, with `X-Jws-Signature` | It exists | Each bank needs a PKI of its own with every other |
| **Sign afterwards, from the two logs** | No state, no change of format, and nothing on a payment's way. It covers payments that 0.4 made. A seat needs no leader to sign | It must be asked for within `--keep`. A payee can refuse once it has the payment, and gets no copy. Certificates travel with each receipt |

The last was built. A payee that means to deny a payment can refuse to sign in either design; only the moment differs.

## Rules that took thought

- **The payee signs first, and only what its own log says.** The call has a key and a fingerprint, and no text to be signed. So the payee checks no signature, and a flood of calls costs it one cheap signature each.
- **The payer signs the payee's signature too,** and then checks the whole with the third party's code and a store made from TRCs alone. The host's own store would not do: it knows a CA's certificate by its signed part, and so would pass one whose signature a payee has spoilt.
  The host's store is asked only for what TRCs cannot say, which is whether the key or grant is revoked.
- **A follower signs from its own copy.** That has only committed records, and a verdict is final. A leader's copy also shows what is not committed, so the durable number is read before the record.
- **The name is left out.** A ledger that was given no name acknowledges any, so the payee's log cannot vouch for it.
- **The file must be byte for byte what the gateway wrote.** Otherwise a changed blank would pass, and a second reader could take another of two equal fields.
- **Each signature is judged at its own time, and the two times must agree within 60 s.** One member alone can then date nothing past a planned rollover, or back before a theft.

## What broke

**The log could say that a message was acknowledged which the ledger had never booked.** A payer offers body B under a key that was booked with body A through another instance, and voids that try with no fingerprint while the POST is open.
The ledger answers the void with its verdict on A, and the record kept the content of B. No honest payer was told anything wrong by it, but a lying one would have had it signed.
Such a record now has no content. It was found by reading what each field of a record rests on, and its test failed before the change.

**With a ledger, `received_at` could be that of a try which was never booked.** A second reader had one instance's proxy fail an offer, paid the key 16 s later through another, and had the first learn the verdict by a void.
Its receipt was dated 16 s before the application had the payment, which matters at a cut-off. A gateway cannot tell which try a ledger has decided, so it now gives no time there.

**A receipt from before a trust reset failed.** The first rule ended the old base at the new one's start, but a base TRC starts a day before it is built. Only the test on real processes showed that.

## What it costs

A release build without LTO, with the network, the gateways and Python clients on four cores of a machine whose load was about 200. Three runs.

| | |
| --- | --- |
| One receipt at a time, median | 2.5, 2.3 and 2.8 ms |
| Straight after a payment to a follower, which must first sync the record | 38, 18 and 20 ms, on a disk that made a payment take 30 ms |
| 16 clients | 1,241, 1,273 and 1,205 a second. Each took 0.69 to 0.76 ms of processor time at the payer, and 0.22 to 0.25 ms at the payee |
| A payment's median, alone and beside those clients | 32, 39 and 31 ms; 29, 30 and 27 ms. The disk would hide a few milliseconds |
| `tessa gateway verify`, with its start | 12 to 16 ms |

A payment runs none of this: the new call is looked for only once a label has failed to be a payment's.

## Left open

- A TRC's grace counts from its start, and not from its publication. Receipts that were signed after the first and before the second fail once that TRC is given. Five more minutes, as the patch gave, would mend only a quick ceremony.
  With no end at all, a root that was stolen years ago would sign today's receipts.
- `verify` takes no revocations. A revocation has no time of theft, so judging one needs a trusted timestamp.
- The payee cannot ask for a receipt. The same call in the other direction would do it.
- The payer's gateway verifies both domains' TRCs for each receipt, so the cost grows with their number. It was timed with one.
- A log of 0.4 may hold a record that a lying payer made as above.
