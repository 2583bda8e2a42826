# Naming the link that senders keep avoiding

## The problem

A link that dropped every packet over 400 bytes for 40 s showed nowhere: its keepalives passed, and senders
moved off it in silence. Only senders know, so gateways and tunnels must raise the alarm, and it must name the
link's owners. A wrong name sends an operator to an innocent member.

## First try: report the scores

The sender keeps a score for each link, to order its candidates. Reporting those over one half named three
links for one fault, on six members with one payment every 50 ms. A loss counts against every avoidable link of its path, and
the sender retries only paths that are faster than its own, so it had no reason ever to tell the three apart.

Two more faults follow from the rules, and were not run. A score halves in 10 s while retries back off to 32 s,
so the alarm would come and go. And a lost path that is not faster is never retried, so it would raise none.

## Options

| | Why not |
| --- | --- |
| Name all suspects | Two of three were innocent, and a longer path has more |
| Combine many senders' reports | Members share no database, and would have to believe each other |
| Traceroute with large packets | A link can spare SCMP, as the lab's hostile ones do |
| **Use the sender's trials while they are idle** | Chosen: no new packet or budget, and the probes look like messages |

After a path's second loss, the peer puts on trial the path that crosses the fewest of its suspects but some, and
so on until none is left that would tell them apart. Then it retries the lost path. A link is reported once its
path has lost a third time and it has not been cleared since the first. The test has one link named from the first
alarm on, whether the spare is 20 ms slower or about as fast.

## What it costs

A trial is about 70 probes, so this is on only for hosts whose status somebody can read: `Host`, and not a bare
`Driver` or `Engine`. With it forced on, one of the simulated sender's 65 tests failed: after a second of overload,
the worst delay once the backlog should have gone was 43 ms in place of 15. Congestion's losses were being diagnosed
through the queue that was being worked off. Pausing while the peer's own window is congested did not help (53 ms).
Pausing for 8 s after the peer's or the host's was does, and all 65 pass. So a host that is always congested may
name innocent links.
