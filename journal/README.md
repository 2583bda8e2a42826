# Journal

One file for each design decision: the problem, what was tried, the numbers, and the wrong guesses.
Figures are those of the commits that an entry names. Current ones are in [performance.md](../docs/performance.md).
[Every run of release 0.4](release-0.4-figures.md) and [the figures from before it](earlier-figures.md) are here.
[bugs/](bugs/) has one file for each bug: who found it, its cause, its fix, its test and what is left.

## Entries that describe the product

- [Where the time goes in the main job](where-the-time-goes.md), and [after cheaper hosts and replicas](the-peak-after-cheaper-hosts.md)
- [Full batches grow with the wait](growing-batches.md)
- [False warnings of dead links fed the collapse](routers-under-delay.md)
- [Counting a path's routers](counting-routers.md)
- [The release build](the-release-build.md)
- [A fleet that carries the peak](a-fleet-for-the-peak.md)
- [Release 0.5 on many machines](the-release-on-many-machines.md)
- [The full peak on many machines, with witnesses](the-peak-with-witnesses.md)
- [Many machines from one command, each with a witness](one-command.md)
- [Three gateways, one log](three-gateways.md)
- [Paying through a group](paying-through-a-group.md)
- [A group of real gateways](a-group-of-daemons.md)
- [A group loses its power](power-loss.md)
- [A record of groups under faults](a-record-of-groups.md)
- [A second reading of the tests that the plain rules changed](second-reading.md)
- [A second reading, from the rollback rules to signatures](reading-after-the-plain-rules.md)
- [An application's outage costs time, not outcomes](an-applications-outage.md)
- [One gateway for many applications](many-applications.md)
- [Receipts that are made on request](receipts-on-request.md)
- [Running without root, and in a container](as-a-bank-runs-it.md)
- [Measuring a link's loss](measuring-links.md)
- [Telling a regression from scatter](comparing-runs.md)
- [Every failure for every pair, in seconds](what-if.md)
- [A live map](live-map.md)
- [Hosts behind NAT: an alias, not STUN](nat.md)
- [A newcomer's tools, and a second reading of NAT](reading-nat-and-the-tools.md)
- [A newcomer, and a shorter manual](a-newcomer-and-the-manual.md)
- [Every request names its log](naming-the-log.md)
- [Splitting the sender's state, with no change of behaviour](splitting-the-sender.md)
- [A disk that went back](a-disk-that-went-back.md)
- [A witness for a log](a-witness-for-a-log.md)
- [A record with snapshots, restores and two payers](a-record-with-snapshots.md)
- [One default place for a log, and no guessing](one-place-for-a-log.md)
- [CI in half the time](quick-ci.md)
- [What a release keeps of earlier ones, and how CI shows it](upgrades.md)
- [A revocation list is enforced, or its file is refused](revocation-lists.md)
- [The last check of 0.5](checking-0.5.md)
- [The last check of 0.4](the-last-check.md)
- [The peak on many machines, with the new sender](the-peak-on-many-machines.md)
- [Circles of imports, and what stays hand-written](the-tree.md)
- [Keys that settle](keys-that-settle.md)
- [The log is the only audit record](following-the-log.md)
- [A key's name, and a request's terms](terms.md)
- [What `not_sent` rests on, and how long a reply holds](proofs-of-not-sent.md)
- [Names and instances](names.md)
- [Names across partitions](names-across-partitions.md)
- [Speaking for a root holder whose replicas are silent](standing-in.md)
- [One limit for each queue, in place of windows](limits.md)
- [Where the limits were worse than windows](loss-without-delay.md)
- [A host that is past its capacity](overloaded-hosts.md)
- [One loss estimate, with the blame shared out in hindsight](link-health.md)
- [TLS towards applications](tls.md)
- [Metrics by member, alerts and a dashboard](monitoring.md)
- [The gateway's log, and its front](gateway-log.md)
- [Handing over only what can be answered in time](handing-over-in-time.md)
- [Calls: an acknowledgement that carries a reply](calls.md)
- [Accepting the gateway's keys, against an application's books](accepting-keys.md)
- [An independent test of the gateway's keys](testing-keys.md)
- [A map of links, and ways that are signed on request](ways-on-request.md)
- [Answers: sent back, not fetched](answers.md)
- [Outbox, order and priority](outbox.md)
- [Both ends' policies bind both directions](both-ends-policies.md)
- [A host's revocation lasts as long as its grant](lasting-revocations.md)
- [Only what the operator said is signed again](the-operators-word.md)
- [Administrative acts form a chain](chained-acts.md)
- [A host without replicas takes trust news from other members](news-from-other-members.md)
- [Neighbours keep what a member has given up](deposits.md)
- [A lone replica answers](lone-replicas.md)
- [The door: busy always gets out](the-door.md)
- [What the door costs](cost-of-the-door.md)
- [What grows with the square of the members](capping-ways.md)
- [One link on several cores](lanes.md)
- [A host on several cores](host-lanes.md)
- [A payment stays on its thread](gateway-speed.md)
- [Many payments in one request](payments-in-batches.md)
- [An excess of batches, and a lone payment's syncs](an-excess-of-batches.md)
- [Older keys' index is on the disk](index-on-disk.md)
- [What wakes an idle router](idle-routers.md)
- [Flattening a message's path](flat-hosts.md)
- [Hosts toward the floor, and under overload](hosts-toward-the-floor.md)
- [The last percents of a message's cost](the-last-percents.md)
- [What comparing paths costs, and why senders do it](comparing-paths.md)
- [A calm message in hosts, and the lab's collector](a-calm-message.md)
- [What makes an overloaded host's messages dearer](shedding.md)
- [Evidence on links, for the whole host](shared-evidence.md)
- [Trust and policies, tried from the manual](testing-trust.md)
- [Trials that fail as the lab does](trials.md)
- [Machines in the seeded trials](machines-in-the-trials.md)
- [The sender's second reading: five rules mended, three deleted](sender-second-reading.md)
- [Moves in vain: why a tipped network stayed collapsed](moves-in-vain.md)
- [Where the peak's worst delay goes, and keeping leases](keeping-leases.md)
- [Which leases to keep, and how long to wait for a probe](which-leases-to-keep.md)
- [The work that follows a link state, and what is left of the peak's delay](link-news.md)
- [The slowest messages across a cut](the-tail.md)
- [The slowest messages across a cut, traced again](rescues-first.md)
- [Measuring waits](measuring-waits.md)
- [Busy notices](busy-notices.md)
- [Timers that count in reported waits](reported-waits.md)
- [The next sender, and the study's model on the real code](next-sender.md)
- [Where the manual promised less than the brief](exceptions.md)
- [Which domains a member trusts](admission.md)
- [Whether a test fails without its fix](tests-that-fail.md)
- [Tests that changed since 0.2](replaced-tests.md)
- [Memory over a long run](memory.md)
- [Sessions across new keys](renewing-sessions.md)
- [The independent audit](audit.md)
- [Lookup answers of a fixed size, and work by need](bounded-answers.md)
- [New keys, counted by cause](new-keys-by-cause.md)
- [The storms, counted by cause](storms-by-cause.md)
- [What to remove from the storms, in order](storms-cures.md)
- [Freshness and the majority as standing facts](standing-facts.md)
- [A restart of every replica, with less to do](restart-by-cause.md)
- [50,000 segments a second that a core has to check](flood-of-wanted-segments.md)
- [What a link state costs a host, and the route that never settled](routes-left-short.md)
- [What a new root's 165,000 messages are](a-new-roots-messages.md)
- [New keys: asking once, and for nothing that is not there yet](asking-once.md)
- [New keys: how many first paths to ask for, and the storms at release 0.5](first-paths-window.md)
- [A planned rollover signs nothing at once](planned-rollover.md)
- [An emergency rollover within 10 s](emergency-rollover.md)
- [Every chain everywhere, or only those that a member needs](chains-on-need.md)
- [A checker that can fail](checker.md)
- [What CI costs, and what the fuzzers ran](ci-and-fuzzing.md)
- [One harness for the system tests, and a shorter CI](system-tests.md)
- [Control traffic: one-way messages on QUIC over SCION](control-transport.md)
- [Cores ask one delegate in each domain for reports](delegates.md)
- [Rates, queues and noise on emulated links](emulated-lines.md)
- [Emulated machines in the lab](emulated-machines.md)
- [Other people's faults, as our tests](fault-tests.md)
- [Packets that run on across datagrams](full-datagrams.md)
- [Which key a host holds](host-keys.md)
- [What wakes an idle replica](idle-replicas.md)
- [What replicas do under the peak, and the ways that came too late](calm-by-cause.md)
- [Replicas compare only what may differ](comparing-on-cause.md)
- [Starting 2,700 processes, and leaving none behind](lab-processes.md)
- [Measuring two million messages a second, exactly](measuring.md)
- [A report without one machine](missing-machines.md)
- [One sender: its round trip and its rate](one-sender.md)
- [Placing a lab on many machines](placement.md)
- [Shipping the workloads, and guessing their memory](shipped-workloads.md)
- [The re-signing storm: spreading refreshes](refresh-spread.md)
- [A million a second on one machine: what the cores buy](spending-the-wait.md)
- [Replacing a replica, and a link that flapped](replacing-a-replica.md)
- [Revoking a key, and what each machine holds](revocation.md)
- [What a router costs, and what is left to save](router-roofline.md)
- [A router that wakes lets the host finish its round](taking-turns.md)
- [The router's checks change nothing until all have passed](routing-checks.md)
- [One order over a peer's paths](one-order.md)
- [Windows that forget an overload](windows.md)
- [Sharing a receiver among members that distrust each other](sharing-a-receiver.md)
- [Who gives way when a replica's connections are full](sharing-connections.md)
- [Vouching for a link on our own terms](slow-neighbours.md)
- [What turns one slow hop into refusals](scattering.md)
- [Where the peak is late on virtual machines](stolen-machines.md)
- [A checksummed log, not a database](store-disk-format.md)
- [Quorums without a leader](store-quorums.md)
- [How a tunnel slows a writer, and how it ends](tunnel-credit.md)
- [Beaconing by need, within one budget](work-by-need.md)
- [Beaconing on a starved machine](starved-beaconing.md)
- [What a cold start costs](cost-of-a-start.md)

## Entries that describe it in part

| Entry | What has changed |
| --- | --- |
| [Among queues: what a host may add for trouble](among-queues.md) | The share holds, but [for each peer](moves-in-vain.md) |
| [The HTTP gateway](gateway.md) | Its threads and its socket that refuses to write late hold; the rest is in [keys-that-settle](keys-that-settle.md) |
| [When it is safe to ask the receiver](late-delivery.md) | It holds for the library. A gateway's clients void their key |
| [How long to wait for a batch](batching.md) | Only crowded labs wait |
| [Offer first, sign on request](beacon-protocol.md) | The budget is in [work-by-need](work-by-need.md) |
| [Beacon explosion: which beacons, and how often](beacon-selection.md) | The budget is in [work-by-need](work-by-need.md) |
| [Cold caches: what a message costs when 2,700 processes share a machine](cold-caches.md) | Its sender is gone |
| [What link states and freshness cost, and how it fell](cost-of-freshness.md) | See [delegates](delegates.md) |
| [Telling a queue from a longer path](congestion.md) | The problem holds; the controller is in [windows](windows.md) |
| [A sender whose delay has a bound](sender.md) | The ladder holds; the choice of paths is in [one-order](one-order.md) |
| [Naming the link that senders keep avoiding](naming-a-bad-link.md) | Trials sift from the first loss, and a link is named once two fail that narrow the suspects no further |
| [What a message costs its two hosts](cost-of-a-host.md) | See [spending-the-wait](spending-the-wait.md) and [one-sender](one-sender.md) |
| [Datagrams: one packet each, offload, or bundles](datagrams.md) | The format is in [full-datagrams](full-datagrams.md) |
| [Keepalives: quick warnings, slow verdicts](keepalives.md) | See [slow-neighbours](slow-neighbours.md) |
| [Link states, and why a server may trust them](link-states.md) | See [replacing-a-replica](replacing-a-replica.md) for the hold |
| [Messages on QUIC, or on a light layer of our own](messages-on-quic.md) | The choice holds; the format is at version 2 |
| [When "no path" may be said](no-path.md) | See [bounded-answers](bounded-answers.md) |
| [Which segments a lookup returns, and which paths a host keeps](path-selection.md) | See [bounded-answers](bounded-answers.md) |
| [Rollover without a re-signing storm](rollover.md) | See [work-by-need](work-by-need.md) for new keys |
| [The simulator](simulator.md) | Its seeds play differently now |
| [The fastest path for all, or spreading](spreading.md) | The rule is kept; its sender is gone |
| [A million messages a second from a standing start](sudden-peak.md) | Only crowded labs wait |

## Designs that were replaced

| Entry | By |
| --- | --- |
| [The bad day: what broke at full size](bad-day.md) | [A sender whose delay has a bound](sender.md) |
| [The baseline](baseline.md) | Later measurements |
| [Sharing out the blame for lost packets](blame.md) | [A sender whose delay has a bound](sender.md) |
| [Finding the bad link from receipts alone](failover.md) | [A sender whose delay has a bound](sender.md) |
| [The failover stampede](lookup-stampede.md) | [Lookup answers of a fixed size, and work by need](bounded-answers.md) |
| [The peak on many small machines](many-machines.md) | [Where the peak is late on virtual machines](stolen-machines.md) |
| [Twice the capacity, then half](overload.md) | [Telling a queue from a longer path](congestion.md) |
| [What is left of the peak on one machine](peak-ceiling.md) | [What a message costs its two hosts](cost-of-a-host.md) |
| [Idle cores beside waiting hosts](idle-cores-and-waiting-hosts.md) | [The figures of 0.5, and what tips the peak](release-0.5-figures.md) |
| [A domain replaces all its keys](rekeying.md) | [Beaconing by need, within one budget](work-by-need.md) |
| [Restarting every replica at once](restart.md) | [Beaconing by need, within one budget](work-by-need.md) |
| [When more than one thing fails](several-failures.md) | [A sender whose delay has a bound](sender.md) |
| [Telling a slow network from a broken one](slowness.md) | [Telling a queue from a longer path](congestion.md) |
| [When failures take every path of a route](stranded-routes.md) | [Lookup answers of a fixed size, and work by need](bounded-answers.md) |

## Built, and set aside

- [One carrier for each machine](one-carrier.md), which costs more than it saves
- [Moving waits to where they hurt least](short-paths-wait.md): none for recovery, and longer ones for short paths
- [A member waits once](a-member-waits-once.md), which lowers the mean delay and not the tail
- [What an unprivileged router can still save](a-routers-wake-up.md): 3%
- [A budget for trouble](a-budget-for-trouble.md), which froze on late acks, and led to [among-queues](among-queues.md)

For these, [the recovery of 0.4](recovering-0.4.md) says why, and names the patches:

- [Receipts that are signed with the payment](receipts.md), which gave way to [those made on request](receipts-on-request.md)
- [Keeping to shared paths through stalls](keeping-to-shared-paths.md)
- [A thousand replicas that yield](yielding.md)
