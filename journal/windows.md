# Windows that forget an overload

## The problem

On 101 machines at 2,000,000 messages a second, half idle, nearly every refusal came from about ten hosts. One hop that carried most
of their traffic had queued for a second. Pings were back at 10 ms after 1.1 s, and those hosts stayed throttled until 8 to 14 s.
The [controller](congestion.md) (de849a6) backed off to an eighth, judged whole rounds, and then grew slowly for 8 s, whatever the cause had been.

## The design (1f31d39)

FAST TCP's rule, for each answer: move towards what was in flight when its packet left, less the part that was queued, plus a fixed
allowance. It needs no rounds, and applying it twice changes nothing, so it cannot overshoot. Loss is handled as in CUBIC.

`a_queue_on_one_uplink_is_left_and_holds_nothing_back_afterwards` is the case above in the simulator.

## Options

Figures are from the simulator. Two senders offer 200 Mbit/s to a line that carries 4,600 messages a second; "shallow" is a
queue of 10 ms on a round trip of 130. These steps were not committed by themselves.

| Rule | Outcome |
| --- | --- |
| Loss scales the goal, like a queue | Compounds over the round trips that loss takes to show: 26 and 44 on the shallow line |
| Give up exactly what was lost (Relentless TCP) | A full queue drops one sender's packets only: 516 and 4,091 |
| 0.7 once in a round trip | Fair, but 71% of the shallow line |
| A tenth less than got through; growth by the square of the calm time | Over 80%, which the test asks |
| An allowance of 128 KiB for everyone | Ten senders on a link of 0.8 MB/s left half their outcomes unknown |
| 8 KiB under any long queue | A flow of 130 KB/s over a link that had grown 500 ms longer waited 700 ms |
| 32 KiB under a long queue, 8 only in one that overflows | Both pass |

**Telling a queue from noise is still the weak part.** With an allowance of A bytes, any delay d that is not ours limits a flow to A/d.

| Rule for "not a queue" | Failed on |
| --- | --- |
| The delay holds while the window falls by a quarter | True of each of many senders in a real overload: they came to tolerate 305 ms. And on a busy machine the delay never holds, so `heavy-flow.yaml` had 61% refused |
| The least delay of half a round trip (Copa) | Batching on four links has a least delay too |
| Small messages tolerate 100 ms; large ones twice what the first packets of a burst meet | Chosen. Bulk across routers that batch for 12 ms still takes 1.5 s where 0.5 would do |

Slowing payments for a queue under 100 ms only moves that queue to the sender, so the tight target is needed only where statements share the line.

The host's window was first fed every peer's samples. One slow receiver or one thin line then held back all payments, so it now needs eight peers.

## Not done

Routers that know their rate, queue fairly and mark ECN would remove the ambiguity for lines. That design has still not been built.
