# Revoking a key, and what each machine holds

## The problem

On 16f9847 every machine had a copy of the member's whole folder. The documented answer to a theft
was to retire the key, but the thief had the next keys too, and at a CA the root and voting keys.
Even a replaced key came back: an old `register.json` on one CA replica had it certified again within
12 s. A host's grant could not be ended at all.

## Who signs a revocation

None of these was measured; they differ in what a thief can do with them.

| | Why, or why not |
| --- | --- |
| A root rollover, as before | Needs the voters, and every member of the domain gets new certificates |
| The key revokes itself, as in ACME | Needs no root. But it must outlive the key's certificate, or a restored register certifies the key again; and then nothing bounds who may send one |
| **A root revokes a member's or a CA's key** | Chosen. It is a ban with another subject, so it floods, is stored and is ordered by the same code |
| A root revokes hosts too | One mechanism less, but a bank would wait for its clearing house's offline root to shut out a teller |
| **The member revokes its host** | Chosen. It lasts as long as the key that signed it, and replicas sign it again with the next |

A revocation is final, and the CA passes over revoked keys in its register. So `revoke` alone moves a
member to its next key, and no register, however old, can bring the key back.

## Keys that were replaced but not revoked

The CA certifies no key of a member whose newest chain has a key that its register has never listed.
The first version remembered only that this had happened. A stolen CA key could then stop every other
CA's renewals until each was reloaded, even after its revocation. Now the CA keeps the chain itself,
which stops counting once its key or its CA's is revoked, or its CA leaves the TRC.

Comparing dates alone was not enough: a renewal of the old key between `approve` and the reload looks
newer than the new key. So the register lists former keys.

## Role folders

`export` copies from the member's folder and never makes a member's secret, so that folder is the only
thing to back up. Two prices:

- Replicas no longer hold the next key, so a planned change of keys needs `export --next` first.
  Sealing the next key to the CA's word would spare that, but a thief would get the same word.
- A CA without its root cannot renew its own certificate. It gets one for a year, where it had 13
  days. A series of short ones would be as good to a thief, and the CA's key can now be revoked.

## What else a thief leaves behind

Reading what outlives a key found two things. A link state does, and one numbered `u64::MAX` could
never be followed, so the thief's "all links down" would have been for good. Numbers now have a bound
that grows with time. And withdrawals keep segments out for a day; those of a revoked key are dropped.

## Wrong guesses

The first runbook waited for "a path exists" after `revoke`. That was true at once, under the old key,
400 ms before the revocation reached the member, and the next export handed out the stolen key again.
It now waits until the export no longer has that key.

## Not solved

- A host hears of revocations only from its member's replicas.
- What a stolen root decided stays in force after its replacement, until it is undone. The keys that
  it revoked must be replaced.
- If a member's key is revoked before its replicas have the next one, its revocations of hosts lapse
  until they do. It has no paths meanwhile.

## A starting CA waited too long

A CA that starts signs nothing until it has what its neighbours offer, in case that holds a revocation. We had written that as "holds every piece
that it asked for". A piece that is refused is never held, and is asked of each further neighbour for a second. The audit replaced a domain's keys while
all replicas were down, and the CA then signed its first certificate after 4.1 s. The logs do not name the piece, so the cause is inferred from that time.
A piece now counts once it has been seen.

## Retiring a key after a revocation

`revoke` takes the key out of the register in its own folder. Every other CA passes over it while it runs, but still lists it first on
disk. So there `pki retire`, and the lab's rollover with new keys, retired the revoked key again and left the one in use. An audit that was
meant only to count memory saw a replaced key served for 1,000 s, in a domain where a member's key had been revoked a minute before the
rollover. Its folders were gone by then, so we inferred the cause and reproduced that. Our first test passed without the fix, since it revoked at the member's first CA.

Both now pass over revoked keys first. They do not follow the chains that they see, as `approve` does, or a member's second CA would
retire one key more than its first.
