# After a hidden stop, a replica with leases answered without the newest segment

- **Found by** a model that reviewed [the leases](../standing-facts.md). It was then written down as an assumption, which weakened promise 2 for speed.
- **Showed as** an answer that is called whole and lacks a saved segment, for up to 2.4 s after a stop that both clocks hide. [QEMU's `stop` is one](as-3-delivery-after-suspend.md#a-real-hypervisor).
- **Cause.** A lease ends by its holder's clock. The grantor saves without the holder once it has ended by its own.
- **Fix.** The leases are gone. A whole set rests on a round with a majority that began after the question came, so no clock is involved. A bounded set may rest on one from the last 0.3 s, or 2 s for a retry, as in 0.4.
  One rule is left for siblings on b8d33ca1, which may hold a lease from a replica's run before its upgrade.
- **Test.** `after_a_stop_that_both_clocks_hide_no_whole_answer_lacks_a_saved_segment`. The tests of leases went with them, and the bound on the store's messages in `spreading.rs` now grows with the lookups.

| Option | Verdict |
| --- | --- |
| Keep them, and notice the stop | No clock need show it |
| Have the grantor wait until the holder's clock must be over 2 s wrong | Not built. It hides behind another assumption, and a dead sibling would delay saving by over 4 s |
| Have the grantor wait for the holder for ever | Not built. One dead replica would stop all saving |
| Ask a majority | Chosen |

**Cost.** A lookup waits for one round trip to a sibling. Each round is four messages, and a replica starts at most ten a second.

| In the simulator | With leases | Without |
| --- | --- | --- |
| 9 hosts, 450 lookups in 8.6 s: the store's messages | 156 | 2,016 |
| The same: messages of lookups, since the up set now comes apart from the others | 527 | 1,052 |
| 420 members, the store's messages a second at 200 and 1,000 lookups, as measured when leases came | 1,033 and 911 | 2,374 and 5,434 |

Processor time at full size was not measured. **Gain:** a silent sibling no longer delays saving by 2.45 s.
