# The independent audit

The lab's checker was written beside the product, so the two could share a misunderstanding.
[`audit/`](../audit/README.md) was written from the design, the manual and SCION's formats, without
reading either. It makes its own topology, runs real clients against overlapping random faults, and
verifies signatures and hop authenticators itself.

## After 0.3

With `--no-wait`, on a shared machine with a load of 70 to 290. None lost or doubled a message. Every missed limit on time fell in a stall.

| Code | Seed | Minutes | Exit | Broken |
| --- | --- | --- | --- | --- |
| 89070e8 | 14001, `--rich --heavy 100` | 30 | 3 | Nothing. Replicas grew by 8% |
| Near 86a7ed7 | 14002 | 30 | 1 | Tunnels' memory, 17% |
| The same, with allocator settings varied | 14003, `--rich --heavy 100` | 12 | 1 | **`saved_segments_stay`,** 334 times |
| Near 9181ccf | 12001, `--rich --heavy 100` | 30 | 1 | Memory: replicas 23%, routers 15.4%, gateways 21%, tunnels 55%. Its last 7 minutes ran beside a full CI run |
| 3b22ad8, with one heap in tunnels | 14002 | 30 | 1 | Tunnels' memory, 15.3%. Replicas grew by 3% |

The missing segments were judged after the lab's history had ended, where the audit saw no revocation ([STO-59](bugs/sto-59-audit-outlasted-the-history.md)).
Seed 14003 was repeated twice before that was mended, with 19 stalls and with 862. Both kept that rule, and exited with 3.

The six late messages of the quieter repeat were not the machine's fault. Their host had restarted while all replicas were dead, and as those came back, one of its cores lost its
majority. Played alone, that gives the host its first paths 3.6 s after the replicas' return, where it takes 1.5 to 2 s without the second fault. That keeps the 5 s that a lookup
is promised, but not the 3 s that the audit asks. The rule stays.

### With KN-15's third fix

30 minutes each, with `--no-wait`, at a load of 35 to 300. The first four ran under a heap profiler. None lost or doubled a message, or missed a saved segment.

| Code | Seed | Exit | Broken outside stalls |
| --- | --- | --- | --- |
| 53a7d91, before the fix | 12001, `--rich --heavy 100` | 1 | Memory: gateways 21%, hosts 15.5%, tunnels 31%. 2 partial answers in the check-up |
| Before the fix | 14002 | 3 | Nothing |
| Its first part | 12001, `--rich --heavy 100` | 1 | Memory: replicas 17%, gateways 17%, tunnels 23%. 2 partial answers. One message took 2.2 s |
| Its first part | 14002 | 1 | Only the lab's [lost place in a queue](bugs/sto-59-audit-outlasted-the-history.md), since mended |
| All of it | 12001, `--rich --heavy 100` | 1 | Memory: gateways 19%, hosts 16% |

**Open: one paused router costs 2.2 s, 10 s after new keys.** It happened at the same point of seed 12001 in two runs, on two flows, once with no stall and once with one of 0.5 s.
Two links had been cut during the change of keys, and the domain's replicas were dead. The copies that we read all crossed that router, and the messages arrived 2 s after the replicas' return.
So the first new paths probably had no spare for it. No test shows this yet.

## Since 0.2

Three runs of 30 minutes, with `--no-wait`, on a machine that other work was filling (load 80 to 320). None lost or doubled a message, handed one over
late or broke a policy, in 1,612,324 messages. **All three exit with 1.**

| Commit | Seed | Messages | Late or refused; in stalls | Longest | Replicas' memory | Other breaks outside stalls |
| --- | --- | --- | --- | --- | --- | --- |
| 798ac5c | 13001 | 657,147 | 861; 3,976 | Refused | **15.5%** | 108 senders told late; 1 large message refused |
| 46c8a82 | 12001, `--rich --heavy 100` | 475,921 | 37; 1,401 | Refused | **21%** | 6 senders never told; 1 partial answer |
| 8325fc4 | The same | 479,256 | 0; 8 | 1.89 s, in a stall | **22%** | 1 partial answer |

| Break | Cause | What became of it |
| --- | --- | --- |
| The late and refused messages outside stalls, and senders that were told late | Their hosts, or their receivers, stood still for up to 76 s. The six that were never told had a host that was standing still, by all signs for the same cause, when the run ended | [STO-35](bugs/sto-35-ended-chains-went-round.md), fixed before the third run |
| Memory | [Counted by owner](memory.md#the-rich-topology-by-owner) | [KN-15](bugs/kn-15-memory-grew.md). Replicas are a seventh smaller and gateways 44%, but **replicas still break the rule** |
| Partial answers in the check-up: 23, then 1 | Nearly all were for a whole core set of some 1,500 segments. A request is answered with what there is after 800 ms, which is probably too short to verify those on a busy machine. They were marked as partial | That cause is [fixed](bugs/kn-16-untraced-findings.md); not run again |
| 4 flows used a failed link 4 to 8 s after their loss, each in a stall of under 2 s (13001) | Not traced | Not seen in the other two runs |

Seed 12003 (`--heavy 300`) then ran for 5.5 minutes on af291d0, with no stall and no wrong answer in 169,402 messages. **It exits with 1 too,** for two breaks that are open.
One message first left after 1.5 s, just as two paused replicas of its core resumed. That was 8 s after its receiver's old keys had ended, and 5 s after a restart of
nearly all replicas, so it probably waited for a lookup. And one flow used a link with 30% loss 1.47 s after its loss there.

The lab's own checker missed a saved segment in seed 13001. The audit had revoked its signer's key 0.3 s before, of which the lab is not told.

## Release 0.2

On 69a2d2e, three runs of 30 minutes on new seeds gave no wrong answer in 1,974,836 messages and 82,306 payments
through gateways. None was lost, doubled, handed over after its limit or sent against a policy. Every audit file was whole,
and none of 518 severed streams looked whole. Nothing passed after a grant's end, and a replaced key last paid 2.7 s after the grace period.
**All three still exit with 1:** memory grew too fast in each, and 173 of 1,757,158 judged messages were late or refused outside a stall.
Most of the causes were fixed afterwards, and **the code with those fixes has had only minutes.**

They ran side by side with `--no-wait`, at a raised priority, on a 32-core machine that builds and full-size labs were filling. Its load
was 42 to 1,378, and once everything stalled for 9.5 s. "In stalls" counts the breaks of all limits on time that fell in one.

| Commit | Seed | Minutes | Faults | Messages | Late | Longest | In stalls | Other breaks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 69a2d2e | 12001, `--rich --heavy 100` | 30 | 678 | 478,904 | 0 | 1.94 s, in a stall | 90 | Memory; 1 slow reset; 4 partial answers |
| | 12002 | 30 | 647 | 658,842 | 13 | 2.01 s | 28 | Memory; 1 slow reset; 1 on a link; 29 † |
| | 12003, `--heavy 300` | 30 | 651 | 837,090 | 160 | Refused | 74 | Memory; 5 large messages refused; 1 † |
| | 12004, three machines | 3 | 45 | 60,635 | 0 | 0.43 s | Not seen | None |
| 56d5104 | 12005 | 3.3 | 70 | 86,579 | 0 | 0.32 s | 0 | None |
| | 12006, `--rich` | 3.3 | 68 | 87,713 | 0 | 0.13 s | 0 | None |

† Faults of the audit itself; see [below](#where-the-extended-audit-was-wrong).

| Break | Load | Cause | What became of it |
| --- | --- | --- | --- |
| A flow had no path for 16.7 s; 10 messages were refused and 5 late (12003) | 350 | Its replicas lied for 3 s while its receiver's key was revoked. Pauses after forged answers grew to 8 s | Fixed in 82279e9. In the repeat, paths were back 1.9 s after the lie |
| After a ban of 12 s was lifted, a flow was refused for 26 s more: 153 messages and 5 large ones (12003) | 1,000 | The ban had left only forbidden paths. That refusal was final, and a lift hurried no lookup | Changed in e1e5fa1; not repeated |
| 8 messages took 2.0 s, each sent once (12002) | 900 | A quiet flow went back to a link that delayed by 2 s, and its timeout had learned that delay | Changed in 36e7dcf; not repeated |
| 2 messages, up to 2.32 s, with three dead routers (12003); 5, up to 1.98 s, with two paused (12002) | 430; 120 | 1 of 48 and 3 of 50 listed paths were whole. In the first, nothing left from 0.73 to 2.28 s | Not traced. 36e7dcf asks for more paths sooner; not repeated |
| A flow used a link with 30% loss 2.55 s after its loss there (12002) | 330 | Probably the rule that keeps a host with false timeouts on its path | Changed in 3d7f1f4; not repeated |
| Two resets came 45.01 s after a crash | | The ping's gap and its patience added up to just the 45 s of the manual | 40 s since a14d41d |
| In the check-up, one member's replicas gave 4 partial answers, 4 s after a short stall (12001) | 56 | Not traced. They were whole 5 s later | **Open** |

Reading the new sender found two more, both reproduced in the simulator and fixed in 1f31d39. While a peer was dead and messages kept coming, the log of
awaited packets grew without end, by 25,000 entries in 52 minutes. And one stall of 400 ms barred a protected flow's spare for over 10 s, with no packet lost.

### The rule on memory stays

Growth of mean private memory from minutes 10-15 to minutes 25-30. **Bold** is over the 15% that the rule allows.

| Seed | Replica | Router | Host | Tunnel | Gateway |
| --- | --- | --- | --- | --- | --- |
| 12001 | **23%**, to 23.8 MiB | 10% | **15.4%** | 14% | **15.1%** |
| 12002 | **15.4%**, to 4.5 MiB | 11% | 6% | 2% | 10% |
| 12003 | 13% | 7% | 7% | 9% | **17%** |

[The count by owner](memory.md) found no leak in two hours. Caches fill for half an hour and the audit's own revocations
add trust material, so the rule can fail with no leak, and often by under 1 MiB. But it is not wrong: it measures what an operator sees, and
the count that followed it did find buffers that were never freed. A rule on the live heap would need the product's word, and a wider limit would be
looser. So it stays, and fails. The count did not cover the rich topology, whose replicas gained 4.5 MiB and had not levelled off. Two hours there would settle it.

### Rules that changed

| Rule | Before | Now |
| --- | --- | --- |
| A reset after a tunnel's crash | 60 s | 45 s |
| A grant that ends amid open sessions | Not checked | Nothing that begins later passes, whatever has failed |
| A host that has only a replaced key | Not checked | Nothing passes 11 s after the grace period |
| A gateway's "not sent" | Needed no line in the audit file | Needs one. Only such a line may lack its digest and length |

The manual has since let a host whose timeouts are mostly false add 2 s to its timeout, and a starved network take 16 s over a TRC. The audit's limits did not follow.

### Tests that changed since de849a6

Each was held against its successor. None is ignored, and none of the sender's was loosened for the new one. These ask less:

| Test | Asked | Asks now |
| --- | --- | --- |
| `a_cut_link_is_withdrawn_in_time…` | The alarm in 3 s | The link down in 3 s, and the alarm 1 s later |
| `idle_connections_keep_no_host_out…` | A lookup once the alarm is up | A lookup first, perhaps before the replica has taken all connections. The payment still follows the alarm |

`after_a_rollover_a_busy_host_renews…` and the three tests of waits by queue went with their mechanisms. The former's successors are stricter,
as are `a_session_ends_when_either_members_key_loses_trust` (3 s, from 9) and the trials with hostile links (3 of 776 may break, from 5).

## Release 0.2, with its first sender

On 4a74cae, three runs of 30 minutes on new seeds gave no wrong answer in 1,984,286 messages and 89,464
payments through gateways. None was lost, doubled, handed over after its limit or sent against a policy. Every
audit file was whole, none of 445 severed streams looked whole, and no revoked key or host got through after 5 s.
**All three still exit with 1:** memory grew too fast in each, and 9 of 1,799,837 judged messages were late.

They ran side by side with `--no-wait`, at a raised priority, on a 32-core machine that other work also used. Their
labs took 1.9 to 3.2 cores each. No break of a limit on time fell in a stall.

| Commit | Seed | Minutes | Faults | Messages | Late | Longest | Other breaks |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4a74cae | 11001, `--rich --heavy 100` | 30 | 662 | 480,260 | 0 | 0.42 s | Replicas' and tunnels' memory; 1 slow reset |
| | 11002 | 30 | 672 | 660,374 | 3 | 2.29 s | Replicas' memory; 1 slow reset; 1 still busy |
| | 11003, `--heavy 300` | 30 | 621 | 843,652 | 6 | 1.37 s | Replicas' and tunnels' memory |
| 5f1f6a7 | 11004 | 3 | 63 | 78,950 | 0 | 0.38 s | None |

The sender and the lookups changed between those two commits, so the later code has had only minutes. It
has not been audited on several machines. These are open, and none has been traced:

| Break | Circumstances |
| --- | --- |
| 5 messages, up to 1.37 s (11003) | A one-way cut and a hostile link at once, with 22 of 27 listed paths whole. The slowest first left after 1.3 s. Their session also carries 2 MB messages |
| 1 message, 1.02 s (11003) | One of its sender's routers was dead for 1 s, with 24 of 50 listed paths whole. Three tries left within 80 ms, and the fourth after 0.99 s |
| 1 message, 1.06 s (11002) | Three dead routers left 2 of 50 listed paths |
| 2 messages, up to 2.29 s (11002) | Three paused routers left none of 50 listed paths, so promise 4 probably did not apply |
| A reader's reset came 60.001 and 60.04 s after a tunnel's crash | The manual says "within a minute" |
| A core was busy for 6.5 s (11002) | All its core links were cut, and it reached only a child. It answered 0.9 s after their repair. The rule asks more than promise 5 does here, and was left as it is |

### Memory

Mean private MiB of the processes that lived through a run. The rule allows 15% from minutes 10-15 to
minutes 25-30, and **bold** breaks it.

| Process | Seed 11001, minutes 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 | Growth | 11002 | 11003 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Replica | 9.7 | 12.5 | 14.1 | 14.9 | 15.9 | 17.0 | **21%** | **15.4%** | **16%** |
| Router | 3.8 | 4.3 | 4.5 | 4.6 | 4.8 | 4.8 | 7% | 10% | 13% |
| Host | 5.2 | 6.1 | 6.8 | 7.0 | 7.1 | 7.4 | 9% | 7% | 4% |
| Tunnel | 2.4 | 2.8 | 3.0 | 3.3 | 3.6 | 3.7 | **24%** | 13% | **16%** |
| Gateway | 5.6 | 7.7 | 8.4 | 8.6 | 8.7 | 8.9 | 6% | 1% | 12% |

Hosts and tunnels still grow. Hosts gain 0.2 to 0.6 MiB, which is now within the rule, although they gained 20% in
25 minutes of seed 10005. Tunnels gain 0.4 to 0.7 MiB, as in 0.1. Replicas gain 0.7 to 2.9 MiB, and break the rule for the
first time. The audit's own rollovers and revocations double the pieces of trust material that a replica holds between
minutes 5 and 20, and some lookup caches are still filling. How much that explains was not measured, so a slow leak is not ruled out.

### What the shorter runs found

They ran on a 32-core machine that builds and full-size labs were filling (load up to 2,000), all but the
first at a raised priority. None gave a wrong answer.

| Commit | Seed | Minutes | Messages | Late | Longest | Remarks |
| --- | --- | --- | --- | --- | --- | --- |
| 194db5f | 10001, batching | 2.5 | 66,155 | 133 | 1.97 s | Starved: round trips of 0.4 s. Two 2 MB messages and a 1 MB payment failed |
| 1023aef | 10002, rich | 3.3 | 85,758 | 4 | Refused | The released route, below |
| | 10003, 3,000/s on one flow | 2.5 | 599,347 | 0 | 0.52 s | 17 breaks in a stall of the disk |
| d4f1086 | 10004 | 5.5 | 132,443 | 0 | 0.33 s | 43 breaks in stalls |
| af1313d | 10005, rich | 25 | 551,496 | 16, in stalls | Never | Replicas', hosts' and routers' memory; 82 other breaks in stalls; 35 † |
| | 10006, batching | 5.5 | 128,267 | 315 | Refused | Sessions ended early, below; 1 † |
| 60b0caa | 10007, a surge of 200 | 4.7 | 207,257 | 0 | 0.35 s | Void: the audit left a member's three replicas dead † |
| 297f372 | The same | 4.7 | 208,760 | 0 | 0.40 s | Every rule held |
| dba40fa | 10002, rich | 3.3 | 85,845 | 67 | Refused | The released route |
| | 10006, batching | 5.5 | 126,825 | 8 | 1.69 s | Round trips of 0.2 to 0.4 s. Two flows on a lossy link, for up to 1.76 s |
| 4a74cae | 10002, rich | 3.3 | 85,968 | 72 | Refused | The released route, with no stall |
| 2bdcd95 | 10002, rich | 3.3 | 85,973 | 0 | 0.25 s | Every rule held |

† See [where the audit was wrong](#where-the-extended-audit-was-wrong).

| Finding | What became of it |
| --- | --- |
| **The released route.** When a peer's last session ended, as 9 s after its new keys, the sender dropped the route with its good paths. With its own replicas down, the flow then stopped until they returned. Four networks show it: a rollover, and the sender's replicas killed 7 s later. 16f9847 delivered all in 14 ms | Fixed in e7c9a1f; gone in the repeat. The first two guesses, a core that was not passed over and late new paths, were wrong. The segments in use showed that the new paths had come |
| **Sessions ended early.** They ended 3 s after new keys, although their paths last 9 s, and a CA that had just restarted signed nothing for 4.1 s. 67 flows stopped for up to 5 s | Fixed in dba40fa and 6b61eff. In the repeat, 4 messages were late at that point, under a hostile link |
| A 2 MB message in flight across new keys ended as unknown, with both hosts running | The sender's limit of 1 s for a peer that had lost trust was removed. Not seen since |
| The gateway POSTed an empty message with no `Content-Length` | Fixed |

### Where the extended audit was wrong

- **A killed process that waits for a stalled disk dies late.** The audit started it again before that, which
  did nothing, and the next fault then found it dead. It now waits for the death.
- **A busy machine reuses a pid within seconds.** A kill of 12 s at most lasted 125 s, probably waiting for a stranger. The next pause then
  failed half way and left a replica stopped, which gave 27 unanswered lookups (seed 12002). It now compares the time of birth.
- **A stall can outlast a grant of 8 s,** and the gateway is then right not to start (seed 12003).
- **The lab's hosts end on time when the check-up does not.** They were then reported as dead.
- **A successor that comes in a payment's last second** can leave it unknown, even after a planned stop.
- **A reply may wait 1 s for the audit file,** which was the whole of the rule's slack.
- **Stalls do not show the lab's batching.** A lab of 64 nodes or more waits longer as its machine fills, which
  took round trips from 0.1 to 0.4 s. `--no-wait` uses a real member's default; runs marked "batching" did not.

One rule became stricter: a quiet flow's first message after its receiver's restart may no longer be unknown.

### Tests that 0.2 made weaker

The tests of 16f9847 that were changed or deleted were held against their successors. None is ignored. Those of
beaconing's timetables, lookup's starved mode and the old sender's blame went with their mechanisms. These ask less:

| Test | Asked | Asks now |
| --- | --- | --- |
| `loss_on_all_sides…` | 95% of messages stay on the fastest path | That they take no path of more hops. About half leave the fastest |
| `a_lossy_link_stands_out…` | The host leaves the link 1 s after its first loss | Each flow does, after its own. One with no loss passes |
| `one_flows_loss…` | An open flow avoids a link that another has lost on | A new flow does |
| `a_false_alarm…` | Only the first of three false notices causes resends | Each does |
| `a_link_that_comes_back…`, `more_paths_are_asked_for…` | A return in 2 s; 6 requests | 4 s; 7 |
| Three hostile links, three silent routers | That the trials caused resends at all | Not asked; but many more seeds are played. Of 776 new ones with hostile links, 5 may break |
| An answer is widened if two core links carry all paths | That | Only if one does |

## Release 0.1

The audit then had no gateway, heavy flow or line with a rate, and the sender was another.

On 08757eb, no run lost or doubled a message, broke a policy, or got a wrong segment or a false "no
path". In five runs of 30 minutes, none of 1,064,287 judged messages was late; the longest took 0.99 s.
**Four of those five still exit with 1:** private memory grew too fast in three, and in two a flow used a
lossy link after its second was up. In 11 runs of 5.5 minutes, 4 messages were late, by up to 0.36 s, each
under two or three paused routers.

Each seed is a new topology of 24 to 28 members. Each run had a virtual machine of 4 cores to itself, or
three for seeds 8004 and 9004. "Late" counts messages over 1 s, and "on a link" flows that used a failed link for longer.
Seeds from 9001 were new to 08757eb. The others are repeats of runs that had failed.

| Commit | Seed | Minutes | Faults | Messages | Late | Longest | Other breaks |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 08757eb | 9001 | 30 | 489 | 254,440 | 0 | 0.86 s | Hosts' memory |
| | 9002 | 30 | 474 | 256,827 | 0 | 0.44 s | |
| | 9003 | 30 | 492 | 256,313 | 0 | 0.84 s | Tunnels' memory; 1 on a link |
| | 8001 | 30 | 487 | 255,928 | 0 | 0.66 s | Hosts' and tunnels' memory |
| | 8002 | 30 | 505 | 257,116 | 0 | 0.99 s | 1 on a link |
| | 9004, three machines | 3 | 41 | 21,683 | 0 | 0.19 s | |
| | 8012 | 5.5 | 88 | 51,736 | 2 | 1.36 s | 1 on a link |
| | 9012 | 5.5 | 86 | 50,692 | 2 | 1.03 s | |
| | 9014 | 5.5 | 90 | 52,069 | 0 | 0.31 s | 1 on a link, during a stall |
| | 9015 | 5.5 | 82 | 52,442 | 0 | 0.35 s | 1 complaint of `tessa doctor` |
| | 8015, 8021, 8022, 9011, 9013, 9016, 9017 | 5.5 each | 636 | 363,503 | 0 | 0.61 s | |
| 022150e | 8001 | 30 | 487 | 257,085 | 5 | 2.08 s | Tunnels' memory; 1 on a link; 25 † |
| | 8002 | 30 | 505 | 258,200 | 2 | 1.45 s | 85 still busy; 4 false "no path"; 4 failed new sends; 1 on a link |
| | 8003 | 30 | 513 | 258,404 | 0 | 0.49 s | 5 † |
| | 8004, three machines | 3 | 35 | 21,575 | 6 † | 1.49 s | |
| | 8012 | 5.5 | 88 | 51,895 | 6 | 1.70 s | 7 false "no path"; 4 on a link |
| | 8015 | 5.5 | 90 | 52,673 | 1 | 1.01 s | |
| | 8017 | 5.5 | 84 | 51,389 | 0 | 0.39 s | 24 † |
| | 8021 | 5.5 | 97 | 51,974 | 0 | 0.29 s | 7 new sends got a false "no path" |
| | 8022 | 5.5 | 92 | 52,578 | 0 | 0.39 s | The same; 23 † |
| | 8011, 8013, 8014, 8016, 8018, 8019, 8020 | 5.5 each | 646 | 362,111 | 0 | 0.59 s | |

† Under a rule that was wrong, and has been [replaced](#rules-that-were-replaced).

Between the two, on 0ad11b2 and a busy machine, seed 8012 had 3 late messages (1.77 s) and 1 flow on a link, and seed 8015 no break.

Seed 9005 ran on 08757eb for 2 minutes with `--surge 1000` and 26 faults: 120,000 messages/s for 4 s.
Of 500,596 messages, 16,359 were "not sent", and the slowest that arrived took 1.56 s. None was lost
or doubled, and every limit on time held again 5 s later.

### What it found

| Finding | What became of it |
| --- | --- |
| A replica stayed busy for 112 s after its clock was set right. At 900 s behind, it had gone back to a key that a rollover had replaced (seed 8002) | Fixed in 5eb6fee; gone in the repeat |
| New senders and `tessa paths` got a final "no path" 2 to 5 s after two or three failures, although one existed (seeds 8002, 8012, 8021, 8022) | Fixed in 124bd51; gone in all four repeats |
| With a domain's cores parted, a new sender found no path for its whole 5 s (seed 8002) | Fixed in 24981b2; gone in the repeat |
| A single cut cost 2.08 s, and a single paused router 1.01 s, 6 to 8 s after other faults had ended. Nearly all copies crossed the failure (seeds 8001, 8015) | abd7d9f probes every path once a resend is lost. The repeats took 0.66 and 0.61 s |
| Two paused routers, 6 s after new keys, leave one way that the sender tries last (seed 8012). Three leave 4 of 50 listed paths (seed 9012) | **Open:** 1.36 and 1.03 s. The audit cannot see whether the way was cached |
| A flow used a link that lost half of its packets 10.0 s after its first loss there, amid three failed links (seed 9003). On one that lost 30% it was 1.95 s with no other link failing (seed 8002), and 1.55 s amid three (seed 9014) | **Open.** No message was late for it. The manual admits this only for several failures at once |
| 35 s after a domain's new keys, `tessa doctor` in another said that a neighbour there showed no trusted certificate. All lookups were complete (seed 9015) | **Open.** The manual allows just 35 s for a neighbour's change to show. Whether it cleared later is not known |
| After a ban of 12 s on the connecting side, a tunnel's connection stalls for 18 s more, and then goes on intact (seeds 8002, 8011, 8021 on 022150e) | Fixed in 0.2; see [tunnel-credit.md](tunnel-credit.md) |
| On 022150e, the lab's own verdict was "broken" in 14 of the 15 runs on one machine | Both causes below are fixed. On 08757eb it was "held" in all 18 runs |
| It reported up to 12 packets a run on forbidden paths. The guess had been the audit's own clients. Those traced, in three runs, were receipts that a corrupting link had made look like messages | Fixed in 59e52d5 |
| It reported up to 96 lost segments a run. Those traced, in four runs, were all missed during a ban | Fixed in 3fc0558 |

The lab does not time faults from outside, so its "held" says nothing about the late messages above.

### Memory

Mean private MiB, without the pages of files, of the processes that lived through a run on 08757eb.
Resident memory is 16 to 18 MiB more. The rule allows 15% from minutes 10-15 to minutes 25-30, and **bold** breaks it.

| Process | Seed 9001, minutes 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 | Growth | 9002 | 9003 | 8001 | 8002 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Replica | 4.3 | 5.0 | 5.6 | 6.2 | 6.1 | 6.4 | 14% | 4% | 10% | 12% | 5% |
| Router | 2.2 | 2.6 | 2.9 | 3.0 | 3.0 | 3.1 | 8% | 9% | 12% | 9% | 7% |
| Host | 4.2 | 5.2 | 5.9 | 6.4 | 6.7 | 7.0 | **18%** | 12% | 9% | **23%** | 7% |
| Tunnel | 1.9 | 2.5 | 2.7 | 2.9 | 3.0 | 3.0 | 10% | 6% | **22%** | **16%** | 10% |
| `lab run` (not judged) | 9.8 | 11.8 | 12.6 | 13.3 | 13.7 | 14.1 | 12% | 14% | 33% | 35% | 17% |

Memory is not flat within 30 minutes. No role of the product gains over 1.1 MiB in the second half, which
is under 5% of its resident memory, but hosts still gain 0.1 to 0.3 MiB in the last five minutes. With seed
8001 they grew by 11% on 022150e and by 23% now; with seed 8002, by 3% and 7%. In the one run of an hour
(affa503), hosts levelled off after 35 minutes, while routers and replicas gained 0.4 and 0.8 MiB in the
second half hour. A slow leak is not ruled out.

### Rules that were replaced

- **No trusted path.** When new keys end a host's paths and its own servers are gone, promise 3
  forbids it to send. This explains 11 of seed 2006's 13. Such a message must now arrive within 6 s of
  the servers' return, or be "not sent". 18 messages of seeds 3001 and 4001 fell under this, and kept it.
- **A member with only a peering link left** has no segment that a lookup may return. A new sender
  there may say "not sent" (seed 2012), and "no path" is true for it.
- **A core with both routers paused** counted as connected to itself, so its "busy" was flagged
  (seeds 3001 and 4001, three lookups). The manual demands that answer. It must still reply in 2 s.
- The new rule on "no path" at first took "no path is known yet" for a final answer.
- **A host that restarts while its servers are gone** has no cached path. All 6 late messages of seed
  8004 were to or from such a host, and arrived 0.6 s after the servers' return. They must now arrive
  within 1 s once the servers have run for 2 s. That moved 38 of the run's 21,017 judged messages.
- **A banned member.** Two rules demanded that its tunnels last and that its local sends succeed
  (71 resets and 6 sends; seeds 8001, 8003, 8017, 8022). A new rule demands that it is shut out within 5 s.

A second reader held the last two against the promises. Rules were also added for the alarm at a wrong
clock, for senders' use of replaced keys, for the time until a sender learns an outcome, and for
messages that return to a domain.

### Earlier rounds

These had 25 to 30 members, on virtual machines of 6 or 8 cores that up to four runs shared. None broke
a safety rule.

| Commit | Seed | Kind | Minutes | Faults | Messages | Late | Longest |
| --- | --- | --- | --- | --- | --- | --- | --- |
| affa503 | 2001 | One machine | 20 | 337 | 172,736 | 3 | 2.10 s |
| affa503 | 2002 | One machine, the earlier faults | 60 | 933 | 504,354 | 4 | 1.64 s |
| 86fe348 | 2005 | Three machines | 2.5 | 34 | 18,013 | 0 | |
| de53dc7 | 3001 | One machine | 30 | 500 | 261,576 | 3 | 1.95 s |
| de53dc7 | 3002 | One machine | 30 | 498 | 259,494 | 1 | 1.49 s |
| de53dc7 | 3003 | Three machines | 3 | 42 | 21,382 | 0 | |
| 55c0282 | 4001 | One machine | 30 | 486 | 258,019 | 2 | 1.44 s |
| 55c0282 | 4002 | One machine | 30 | 511 | 256,381 | 0 | |
| 55c0282 | 4003 | Three machines | 3 | 44 | 21,625 | 0 | |
| 0b789ee | 5001 | One machine | 16 | 264 | 139,549 | 13 | 3.12 s |
| 0b789ee | 5003 | Three machines | 3 | 43 | 21,509 | 23 | 4.14 s |
| c465d4b | 7004 | Three machines | 3 | 32 | 21,869 | 0 | |

The episode of seed 5003 was fixed. A repeat of seed 5001 still had 5 late messages, up to 3.65 s, under
three paused routers; it was not run again on 08757eb.

Three runs with `--surge 1000`, pinned to 3 cores, offered 120,000 messages/s for 4 s (affa503,
55c0282, 0b789ee). Of about 496,000 messages each, 148,100, 87,170 and 92,426 were "not sent". None was
lost or doubled, and every limit on time held again 5 s later. In the first, a refusal took 1.7 s at most.

Runs of 5.5 minutes have a rollover every 60 to 90 s, and found most. Late messages, by commit:

| Seed | affa503 | 7d98d0a | 86fe348 | 46ac973 | ced86bc |
| --- | --- | --- | --- | --- | --- |
| 2006 | 13 | | 6 | 3 | |
| 2007 | 3 | | 4 | | 0 |
| 2010 | | 12 | 12 | | 0 |
| 2011 | | 19 | | | 10 |
| 2012 | | 24 | 27 | | 6 |
| 2016 | | | | 4 | |
| Clean seeds | 2004, 2008, 2009 | 2013 | | 2014, 2015 | 2017 |

| Finding | What became of it |
| --- | --- |
| After one router died, 11 copies of a message all crossed its link, although half of the listed paths avoided it: 1.06 s (seed 2001) | Fixed in ea63824; gone when the seed was repeated. Seed 2002's four late messages, on the same commit, look alike, and it was not repeated |
| For at least 28 s after a change of keys, senders had a handful of paths and no spare. A failure then cost 1 to 3.5 s, and some messages ended as unknown | ba4a195 keeps old paths as spares and refills sooner. Still open: a cut 5 s after the change, while a core's replicas were all dead (seed 2011) |
| Two or three links or routers at once take 1.0 to 4.1 s (seeds 2001, 2012, 3001, 3002, 4001, 5001, 5003) | Rarer now; see above. 86fe348 took one case from 2.10 to 1.51 s. For most of the late messages with a listing, some listed paths were whole (such as 8 of 50). The audit cannot see a host's cache, so it cannot say that promise 4 was out of play |
| Three paused routers parted a domain's cores, and a flow had no path for all 12 s, although its segments could have been combined into one (seed 2006, 86fe348) | Open. It took 2.9 s and 4.0 s on the other commits |
| A flow's only permitted link came back just as all of its sender's replicas died. The host could not learn of it, and sent nothing until they were back, 12 s later (seed 3001) | Open, and by design: a signed "down" does not time out |
| A flood from a member whose replicas were dead made `lab run` end without a report | Fixed in 73df3b2 |
| `lab run` reports a broken promise for a `lie` that `lab fault` started beside it | Gone: a run now hears of faults beside it |

### The first runs

Each seed is a new topology of 26 to 28 members in three domains. "Shared" is a 32-core machine on
which full-size labs and builds ran at the same time (load up to 830). "Quiet" is a 3-core virtual
machine. Messages include those that were refused because the policy forbids every path.

| Commit | Seed | Where | Minutes | Faults | Messages | Safety breaks | Timing breaks: outside / in a stall |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 836e823 | 2 | Shared | 30 | 432 | 243,110 | 0 | 34 / 5,900 |
| 43f8f04 | 12 | Three machines | 2.5 | 30 | 17,777 | 0 | 0 / not measured |
| 43f8f04 | 114 | Quiet | 7 | 96 | 58,696 | 0 | 0 / 0 |
| 43f8f04 | 115 | Quiet | 7 | 103 | 59,654 | 0 | 0 / 0 |
| 43f8f04 | 116 | Quiet | 7 | 108 | 57,833 | 0 | 0 / 0 |
| 5d27d3c | 1436 | Shared, at top priority | 30 | 454 | 248,492 | 0 | 1 / 165 |
| 8bd48fe | 1458 | Shared, at top priority | 5 | 75 | 42,026 | 0 | 0 / 0 |

Seeds 2 and 114 are as judged again after the corrections below. Three runs of 1 to 4 minutes, and
a rehearsal of the plan, served to debug the audit. The run on three machines tests only the rules
that the lab's history can feed: headers, majorities, segments in use, delivery, policy, failover.

Seed 1436 is the repeat of the whole check, and it exits with 1 for the one late message below. Its
165 breaks in stalls all fall in the first minute, when nodes waited up to 3.9 s for a core. It
checked 281,895 distinct headers, 627,031 served or used segments and 108,112 listed paths. Mean
resident MiB, of the processes that lived through it, in each five minutes:

| Process | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Replica | 16.8 | 17.3 | 17.5 | 17.6 | 17.7 | 17.9 |
| Router | 12.5 | 13.1 | 13.4 | 13.5 | 13.6 | 13.7 |
| Host | 14.6 | 15.0 | 15.2 | 15.3 | 15.5 | 15.6 |
| Tunnel | 12.5 | 12.7 | 12.8 | 12.9 | 13.0 | 13.0 |
| `lab run` itself (not judged) | 37.1 | 41.3 | 45.2 | 57.9 | 65.2 | 76.8 |

The product grows by 2 to 3% over the second half. That is nearly flat, but 30 minutes cannot rule
out a slow leak.

#### What they found

| Finding | What became of it |
| --- | --- |
| On a starved machine (836e823), a restarted host went 33 s without paths to three peers, although its replicas answered others in 0.1 s after 8 s. A new `tessa send` likewise failed for 15 to 20 s. This accounts for 7 of seed 2's 34 breaks | cf941d2 has a host rest only after a full round of lookups. The starvation was not reproduced on purpose afterwards |
| One message (seed 1436) waited 1.15 s. It was due 9.3 s after its receiver's domain had changed keys, while two of its sender's three replicas were paused, and it left as they resumed | A host asked for its own up segments again with every replacement, and those need a majority at home. Since c5660d0 it asks only for the sets that changed, and a simulator test covers it. A sender in the domain that changes its keys still needs its majority |
| The manual put a history at 350 bytes a message. It was 1,070 at 5,000 messages/s, and about 20,000 at 120/s, where every crossing is written | The manual now adds the sampled packets |
| Starved, a change of keys took up to 26 s to replace its segments, and meanwhile cores answered "no segment" without the partial mark | Such answers are now partial; see [no-path.md](no-path.md) |

Seed 2's other 27 breaks are late messages in the first minutes, among hundreds during recorded
stalls, while the audit still had only its first canary. They are probably starvation, but that is
not proven.

The commands of `joining.md`, of `lab.md` and its scenario, the tunnel, `doctor` and `lab check` ran
as shown. The built-in `lab run`, started at low priority on the starved machine, missed its time
limits, with messages up to 27 s late. The systemd commands and the changes under load were not tried.

#### Where the audit was wrong

- **A sleeping canary hardly sees starvation.** It reported 0.4 s at most, and nothing for seconds on
  end, while lookups timed out all over the network. Each node's own time in the run queue, from
  `/proc`, showed waits of up to 7 s. On the quiet machines it excused nothing.
- **A change of keys revokes for good.** The rule excused missing segments for 10 s after a
  rollover, and so reported 144 (seed 3) and 7 (seed 2) that only the old keys had signed. It now
  forgets those, and still demands every segment saved since.
- **A quiet flow learns of a restart late.** One message (seed 114), the first since its receiver had
  restarted 6.2 s before, ended as unknown. The manual says that it will. The rule now excuses just
  that: unknown, and the receiver killed since the flow's last acknowledged message.

### Can it fail?

Unit tests feed each rule a record that breaks it. On a live network it happened by accident: a
record judged while a `lie` was still under way, and so not yet listed, was refused for its forged
signatures. It has not been run against a product broken on purpose.
