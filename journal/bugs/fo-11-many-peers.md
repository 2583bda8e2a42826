# FO-11: With many peers, flows used a hostile link for many seconds

- **Found by** an independent model tester.
- **Showed as** 21 to 28 of 48 flows using a second hostile link for up to 9.8 s after a loss on it.
- **Cause.** Each peer judged links by its own two or three packets, and had to clear its suspects with probes of its
  own, for which the host had no budget. So after a second fault it chose nearly blind among barred paths.
- **Fix.** The host keeps evidence on each link from every peer's answers and losses (`evidence.rs`): a Bayesian filter
  over three kinds of hostility, which orders the paths, and a proof by counting, which clears links and needs no
  estimate. The peer's own tomography, the host's score and two of nine standings went.
- **Cost.** A peer on a barred path compares its paths every 30 ms. Where all links lose 1%, flows wander more: the
  median of a run's worst delay rose from 360 to 460 ms.
- **Test.** `a_host_with_many_quiet_flows_leaves_one_hostile_link_after_another`, on the new `Crowd` trials. Of 600
  seeds, 50 broke before. [shared-evidence.md](../shared-evidence.md) has the figures and what failed.
