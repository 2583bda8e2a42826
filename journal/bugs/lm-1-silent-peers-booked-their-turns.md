# LM-1: After an outage, a host paid its peers again at 12 a second

- **Found by** an independent model tester.
- **Showed as** refusals for 24 s after a cut of 2.5 s, at a host with 300 peers. 0.4 had it too. The fix of [FO-26](fo-26-the-same-silent-peers-took-every-probe.md) had caused it.
- **Cause.** Each silent peer booked the time of its next probe by the budget's floor of 12 a second. Acks refilled the budget, but no booking moved forward.
- **Fix.** A silent peer books nothing. It stands in one queue (`recovery/silent.rs`), which each flush serves as far as the budget stands. A probe's ack pays for the next
  peer, and so does each ack of the backlog that follows it. The budget is no longer overdrawn, so a peer that falls silent among many has no first probe on credit.
- **Tests.** `ten_times_the_silent_peers_get_no_more_probes_and_are_paid_again_as_soon` counts the probes for 30 and for 300 peers.
  [The tester's case](../../tests/system/failover/test_many_peers_are_paid_again_after_an_outage.py) takes 140 s of CPU, so it runs with `--full`.
- **Cost.** One comparison in each flush. The pinned runs kept their hashes, so none of them had used that budget up.

| Case | Last payment that failed or took over 1 s, before | After |
| --- | --- | --- |
| 240 hosts in the lab, 2.5 s of outage | Due 18.3 s after the repair | Due 0.1 s before it |
| 2,000 library hosts with 2 payments a second each, 10 s of outage | About 165 s, by the tester's estimate | Began 0.38 s after. All were paid again within 1.39 s |

Each was one run, on four cores of a busy machine.

## Options

These were weighed by reading, and not built.

| Option | Why not |
| --- | --- |
| A higher floor | The probes of many hosts that hear nothing keep a queue full (KN-4), and the time would still grow with the peers |
| First come, first served | A sparse peer runs out of messages while it waits. It would either spend a turn on nothing, or lose its place and starve. So the queue goes by the time of each peer's last stage |
| A signed "up", or a packet from the peer, moves it to the front | One ack starts the chain anyway, and the floor sends a probe every 83 ms |
