# Hosts behind NAT: an alias, not STUN

## The problem

A host in a branch or a cloud often reaches its member's routers through a masquerading NAT. We tried 6e47a4fa behind the kernel's, in network namespaces:

| Grant | `tessa send` |
| --- | --- |
| For the inside address | Finds paths, since replicas are asked over TCP. Then "the peer does not answer on any permitted path": the router sends the welcome to the address in the SCION header, and has no route there |
| For the outside address | "cannot bind" |
| The same, with `--bind` of the inside address | "the host's grant is for" another address |

So only delivery fails. What a router answers by itself (SCMP, notices, offers of bundles) already goes to where a datagram came from.

## Options

The plan was stock SCION's: routers answer STUN, the host writes the outside address into its packets, and the grant names it. First we looked at what
the kernel's NAT does. Two inside hosts, both on port 31000, sent to two routers, and again in the other order after a flush:

| NAT | Host | Ports that the two routers saw | After the flush |
| --- | --- | --- | --- |
| `masquerade` | 1 | 31000, 31000 | 49017, 49017 |
| | 2 | 2999, 2999 | **31000**, 31000 |
| `masquerade fully-random` | 1 | 15708, 62032 | 52339, 3903 |
| | 2 | 53496, 21663 | 26322, 24468 |

A host has no one outside address, and even the gentle NAT gave one host's to another. But our address is an identity: the credential signs it,
a session replies to it, an answer is sent to it by whichever router the answerer picks, and policies belong to it.

| Option | For | Against |
| --- | --- | --- |
| STUN | Stock routers answer it, and keep no state | One identity for each router, or no NAT that maps by destination. A new mapping is a new host, so payments in flight lose their sessions and answers. One grant covers every host behind that NAT |
| Routers learn a mapping from the packets that pass | No protocol | Work for every packet from a host, and any host can take another's deliveries |
| A forwarded port, and a setting for the outside address | Smallest | The NAT's owner must do it for each host |
| A signed binding of any granted address | Any address will do | Routers would need chains, revocations and clocks, and a lookup for every delivery |
| **A signed binding of an address that is the key's digest** | One identity, whatever the NAT does. The router needs no trust material. Only deliveries to one prefix are looked up | State for each such host in routers. The member's own routers must be ours, from 0.4 on. 12 more bytes in each header |

Only the last was built; the others were judged on paper. It left sessions, answers, threads and bundles as they were, and a host behind NAT can be paid too, which the plan had given up.
A host's further threads only send, so their ports need no binding. We did not put the exchange into STUN's frames: no stock router or client would understand its attributes.

## Measured

Release builds, on six reserved cores of a machine that was otherwise overloaded. Each figure is from three runs in turn, unless it says otherwise.

`tests/system/failover/test_payer_behind_nat_outlasts_a_flush_and_a_cut.py` makes 1,000 payments at 200 a second, with two routers and `fully-random`. None was lost, booked twice or left without its answer; nor were any of 10,000 at 500 a second.

| | Behind NAT | No NAT (`--control`) |
| --- | --- | --- |
| Median, small answer | 7.2, 6.4, 8.5 ms | 6.6, 7.6, 7.0 ms |
| Median, 16 KiB answer | 8.3, 7.1, 9.2 ms | 7.5, 8.5, 7.9 ms |
| Slowest across a flush | 118, 160, 97 ms | 13, 18, 18 ms |
| Slowest across a silent cut and a flush at once | 145, 73, 78 ms | 43, 42, 68 ms |

With a round trip of 140 ms and a debug build, 16 KiB answers took 170 ms, and the slowest across a flush 394 ms (six runs).

The library's example `speed`, with both hosts behind the NAT or neither:

| | Behind NAT | No NAT |
| --- | --- | --- |
| 256 bytes, one at a time (median) | 309, 482, 444 µs | 361, 151, 185 µs |
| 256 bytes, 4,096 at once | 322,000, 390,000, 303,000/s | 316,000, 322,000, 321,000/s |
| 16 MiB (median) | 55, 47, 39 ms | 53, 40, 43 ms |

An alias with no NAT took 458, 269 and 159 µs for the first row, so the noise is as large as that gap.
`router_load --neighbours bundles --streams 4`, twelve runs each: a median of 3.85 million packets a second before (3.08 to 5.57), and 3.92 after (2.89 to 4.95). That cannot show a change of a few percent.
A forwarded packet meets no new check, and a delivered one a comparison of its address's prefix.

Also tried on real processes, once each: a far router, `send`, `recv` and gateway of 0.3; a new outside IP address; mappings that last 1 s; a NAT that silently drops its forgotten TCP connections
(the first payment to another member took 175 ms); reloaded and restarted routers; one own router on 0.3, and both; a revoked host; names in both directions; a tunnel.
The fuzz target `alias` ran 1.4 million inputs in two minutes with no find.

## Wrong guesses, and what is left

- A 16 MiB message took over a second in two of the first runs with an alias, and we suspected the binding. It did so in 4 of 12 runs with plain addresses too, and in none of 12 through the NAT. The cause is open.
- The first script's cut did nothing: a thread that is started inside a network namespace stays there.
- The 100 ms between asks were not tuned. They are most of the delay across a flush. Asking less often while idle would leave a host that only receives deaf for longer.
- Two machines with one key and port take the binding from each other ten times a second. Of 400 messages, 329 were acknowledged and had arrived once, and 71 ended unknown. No alarm names this.
- A host behind NAT whose grant names an IP address is still told only that the peer does not answer.

## Landed, with the member's own hosts

The work above was left out of 0.4. It came back with one change. An alias could not be sent to from its own member, where packets pass no router, and a branch that cannot hear from its head office is of little use.

| Option | Against |
| --- | --- |
| Refuse such messages, as the patch did | The branch could pay the head office, but got no answer that was longer than a reply |
| Send each packet through every router | A dead peer would multiply traffic |
| Give the sender a path for each router | Its rules for links, policies and probes would all need a case with no link |
| **The driver picks a router, and the next after 50 ms without an answer** | A dead router costs one resend more |

At first the host behind NAT still sent straight to its member's plain hosts. The test showed what that means: a third firewall rule, for every host. It now talks to routers and replicas only.

`tests/system/nat` has the kernel's NAT (`fully-random`) or a stateful firewall, which forgets after 2 s and then drops without a word. Milliseconds for a payment with a 16 KiB answer,
made at once after the fault; the median and the worst of 20 runs (10 where only one kind has the fault), on a crowded machine:

| After | From another member | From its own | To either | To a member that it must look up first |
| --- | --- | --- | --- | --- |
| 7 s of idling | 14, 45 | 12, 31 | 10, 43 | 23, 64 |
| A new outside address | 213, 351 | 204, 342 | 11, 35 | 1,128, 2,815 |
| The firewall's flush | 322, 339 | 320, 356 | 9, 28 | 1,122, 1,187 |
| A new inside address | 46, 329 | 45, 322 | 9, 35 | 1,075, 1,111 |
| One of two routers killed | 46, 94 | 132, 170 | 9, 46 | |

The last column is the time in which a host gives up a TCP connection that has died without a word. A challenge from a router that had said "bound" would tell it sooner; that is not built.
The empty cell was about 1,950 ms in four runs, and 852 and 1,953 ms for a host without NAT that paid at the same time, so the test leaves it out.

The same test was run once for each kind with a real idle hour, and a memory of 30 s. The payments after it took 19 to 47 ms, and those to a member that had to be looked up 54 and 410 ms.

`router_load --one-link --neighbours bundles --streams 3`, six runs each in turn: 3.03 to 3.84 million packets a second and core before (median 3.41), and 2.90 to 3.69 after (3.35).
A delivered packet meets one comparison more in its last router, a sent one two in its host, and a received train two.
