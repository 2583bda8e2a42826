# WS-4: Slight loss on a long path ended the steering (open in part)

- **Found by** a model tester, in trying the fix of PAY-9.
- **Showed as** 7 to 163 of 1,200 payments astray, at 1% loss and a round trip of 220 ms.
- **Causes.** Three rules took chance for failure. Four losses counted as heavy however far apart, unless 31 answers came between two. A message that was lost twice ended the steering,
  though its path answered all else. And a path counted as silent while it answered every shrunk packet.
- **Fix.** The first two go by the path's debt. A silence counts from the latest packet that was answered.
- **Measured** in simulation, before and after. Strays are for ten minutes at 1% loss each way. Late runs have a message over 1 s, of 100 in which every shared path turns to 25% or 60% loss.

  | Round trip, ms | Payments a second | Strays | Late at 25% | Late at 60% |
  | --- | --- | --- | --- | --- |
  | 160 | 50 or 20 | 0; 0 | 0; 0 | 0; 0 |
  | 160 | 5 | 3; 3 | 0; 0 | 0; 1 |
  | 230 | 50 | 2,236; 91 | 0; 0 | 0; 0 |
  | 230 | 20 | 149; 0 | 0; 0 | 0; 0 |
  | 230 | 5 | 3; 0 | 0; 0 | 5; 8 |
  | 270 | 50 | 1,235; 47 | 0; 2 | 1; 1 |
  | 270 | 20 | 386; 0 | 0; 4 | 0; 0 |
  | 330 | 20 | 154; 0 | 0; 18 | 0; 7 |
  | 330 | 5 | 821; 821 | 0; 0 | 0; 0 |

- **Left.** On such a path a second holds three round trips. So few packets cannot always tell 2% from 25%, and any rule trades strays for lateness.
  The same runs show that a steered flow often takes over 1 s to leave a loss of 25%: in 3 to 45 runs of 100 at 160 ms, with or without this change.
- **Tests.** `slight_loss_is_no_reason_to_leave_the_last_preferred_path`. `known_issue_slight_loss_sends_no_sparse_flow_astray_on_a_long_path` is expected to fail, and `test_slight_loss_on_a_long_path_sends_no_payment_astray` now and then.
