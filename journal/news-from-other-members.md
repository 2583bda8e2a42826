# A host without replicas takes trust news from other members

## Problem

Payments go on while a member's replicas are down, and that is a promise. But its hosts then heard of no ban, revocation or new root:
a host that was revoked 30 s before opened a session and paid ([TR-90](bugs/tr-90-host-without-replicas-deals-with-a-revoked-host.md)).
Every such piece is signed, so it need not come from the own member.

## Options

| Option | Why not |
| --- | --- |
| Stop opening sessions without a replica | It ends payments, which is the worse fault |
| Ask the peers' hosts | The peer may be the thief. A host that only receives has no path of its own, and cannot hold a reversed one against its policy |
| A QUIC connection, as between members | A host's grant is no TLS certificate. By count, a member with 2,000 hosts would take a quarter of a replica's 8,192 places, and is allowed 32 |
| Replicas push to the hosts that have asked | State for each foreign host, and a way to aim traffic at an address |
| **Single packets that the host asks for** | Up to a second's delay, and a round trip for each part |

Only the last was built.

## Design

- **The way there** must be known before the replicas die. A route to the cores would have been verified and repaired at every host, for a case that most never meet.
  The replica has such segments already, so it gives up to 16, and the host verifies them at their first use.
- **What is lacking.** Digests do not work, since two members may trust different domains. The host pages through the replica's ids in the order of its log, and keeps its place.
  At 420 members that is about 15 packets, so TRCs and decisions have a list of their own and come first. Chains come too: without them, another domain's new root would stop its payments here.
- **Sharing.** The replica keeps nothing for a host. A signature earns an HMAC ticket, and questions with one count against the member. A host that can prove nothing,
  as after its own domain's rollover, is served from the small share of its link. No answer is longer than its question.
- **When.** A quiet replica is called after 4 s, so others are asked from 4.25 s, or at once if no connection is left. Sessions wait for them only if the own replica's word is over 5 s old,
  which happens after a pause. So the death of all replicas delays no handshake.

## Cost when all replicas die at once

Nothing is signed until a replica has answered. A host verifies its 16 segments once, and sends at most four packets of 256 bytes a second. By arithmetic that is 100,000
packets a second from 25,000 hosts, a twentieth of the peak's messages, and they end at the first router of the asked member. While replicas answer, it is two packets.

`three-domains.topo` (66 members, 5,000 messages a second), with one domain's replicas killed for 8 s and then all for 5 s. One run each on a shared machine, so the times say little:

| | Delivered | Refused or unknown | Longest delay | Memory |
| --- | --- | --- | --- | --- |
| 0.3 | 150,699 | 0 | 538 ms | 853 MiB |
| With this, and other changes since | 150,699 | 0 | 330 ms | 899 MiB |

It was not run at full size.

## What I got wrong at first

- A host asked for its ways at 0, 1 and 5 s. One that started with its member had none when the replica was stopped at 2.4 s, and TR-90's script failed in one run of two. A replica now remembers whom it had to
  leave without, and sends them its first segment.
- I expected 5 s for replicas that are cut off as well. They vouched for their news until their connections timed out, which takes 6 s, and 10 in the simulator; a member's only replica did so for ever.
  A replica now vouches only while it hears a router or a probe, which it knows within 2.5 s, and the test of 5 s covers isolation too. Commands still take such a feed as whole, so `pull` works with the routers down.

## What stays

I looked for special cases that this makes needless, and found none. The further ways of [TR-29](bugs/tr-29-two-dead-cores.md) serve replicas that run, whose hosts ask nobody else.
A host's saved decisions serve a start with no replica, when it has no ways.

A host misses news if it reaches no replica at all: if it started with none, if its policies allow no path to any of those members (a `sequence` that fixes the last hop may not), or if
all that it asks withhold. A replica of 0.3 gives no ways and answers no questions; with the only core on 0.3, a host got a revocation within 5 s from a member below it.
