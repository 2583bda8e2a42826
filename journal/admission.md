# Which domains a member trusts

## The problem

On 16f9847 a replica took a domain's first TRC from any parent or core neighbour, and a host from its
replica, over plain TCP. One core published 254 domains. Every member saved them, a real one could
then not join, and the junk used up the links' budget for trust material.

## The options

| | Why, or why not |
| --- | --- |
| Only from the operator's folder | 420 members would each install each new domain, on every host |
| List other domains in the own TRC | SCION's TRC has no such field, and each change would need the voters |
| An admission that contains the TRC | Needs no ordering. But every process holds every domain's admissions, so 30 copies of TRCs for 6 domains |
| **An admission that names the TRC's SHA-256** | Chosen. Hosts get the own domain's pieces first; replicas hold a TRC for 2 s while its admission comes |

The limit of 256 domains is gone: nobody but the operator and the own roots can add one, and junk that
is already saved must not keep a real domain out.

## Who wins a conflict

Replicas save what they learn in `certs/`, so a folder cannot tell the operator's word from what was
picked up. If the folder won, a withdrawal would end at the next restart, and saved junk would block
its domain's number. So the domain's latest decision wins, and the folder counts where there is none.
The price: a member cannot pin another domain against its own roots. Those can already certify
anybody in its name.

## Domains that differ

Neighbours in two domains may now hold different material for good. They would have fetched and
dropped it every 3 s, so a replica remembers what it declined, per neighbour, until an admission
comes. Their digests still differ, which costs a list of ids in each round.

## What failed

A domain that was admitted again within 10 s of its withdrawal stayed unreachable for 6 to over 20 s
(6 networks, real processes). The guesses were lookup caches, beacon back-off and cached routes. All
were wrong; counting pieces at each replica showed two causes.

| Cause | Change | Paths back after |
| --- | --- | --- |
| No neighbour offers again what it has offered once | Compare holdings 1 s after an admission | Still 10 to 17 s: only the speaker had the chains |
| The store kept dropped pieces until its next sweep, so their return was no news to the siblings | Drop them at once | 0.5 to 1.1 s |
