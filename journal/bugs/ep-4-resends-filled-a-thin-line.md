# EP-4, WS-6: A sender filled thin lines with its own bursts and resends

- **Found by** independent model testers.
- **Showed as** 9 of 56 files of 150 kB failing on idle lines of 1 Mbit/s, and two full lines carrying less than one.
- **Causes.** Three rules fed each other. A turn was 50 ms of the limit, which is such a line's whole queue. Small messages' resends passed a reported limit.
  And each report multiplied the limit by a share that, on a thin line, speaks of the last burst alone.
- **Fix.** A line's limit does not fall below 92% of what arrives. A turn under a reported limit is the 10 ms from which routers report. Resends wait for that limit, ahead of new messages.

  Each alone, in the simulator, on two lines of 1 Mbit/s that can carry 84 payments a second:

  | Rule | Slowest of 96 files of 150 kB | Of 60 kB | Payments a second, of 125 offered |
  | --- | --- | --- | --- |
  | None | 4.1 s | 3.8 s | 24 |
  | The floor | 2.1 s | 2.7 s | 29 |
  | The turn | 2.6 s | 3.2 s | 69 |
  | Resends wait | 4.1 s | 1.9 s | 40 |
  | All three | 2.1 s | 2.0 s | 75 |

- **Two fixes met.** CO-3's had a loss at a reported queue end a path's trial, so a full line that was once barred stayed so, and two carried 44 a second again. That now holds only for a peer that no limit holds back.
- **Tried, for no gain.** A shallower bucket, and a ceiling of 125% of what arrives.
- **Cost.** Under a reported limit a resend can wait for tokens, and below 560 kB/s fewer packets share a receipt.
- **Left.** The first burst on a line is still mostly lost, which costs the first large message up to a second. A loss before a queue is reported still bars its line for a while, so two carry 60 to 82 a second, and WS-6's system test can still fail.
- **Tests.** `a_message_does_not_fill_a_thin_line_with_its_own_resends`, `two_full_lines_carry_more_than_one`, `test_lone_file_crosses_an_idle_thin_line.py` and `test_two_full_lines_share_the_load.py`.
