# Twice the capacity, then half

## The problem
Past its capacity the network must push back on senders, lose nothing silently, and recover with no
help. A scenario could only offer one rate, so `load.steps` was added: from `at_s` on, the rate is
multiplied by `factor`. A factor keeps `--rate` meaningful, where absolute rates would not.

## The run
The built-in topology (21 networks, 210 endpoints), with the whole lab pinned to two virtual cores of
a machine that others were using, and the peak workload's sizes.

Capacity, from single runs of 6 s: 70,000 and 110,000 messages a second were all delivered, within
152 and 163 ms. 130,000 and above were not. Nor was 90,000: its delay grew from time 0, it refused
13% of the messages, and it had recovered by its fourth second. So 110,000 is the best case.

Then 220,000 a second for 8 s, and 55,000 for 14 s more:

```yaml
duration_s: 22
load: {messages_per_s: 220000, steps: [{at_s: 8, factor: 0.25}], peers_per_endpoint: 4, …}
```

| Seed | Offered | Refused | Lost, unknown, duplicated | Longest delay | No refusal, and delays under 170 ms, from |
| --- | --- | --- | --- | --- | --- |
| 1 | 2,532,330 | 1,068,925 | 0 | 4.9 s | 10.5 s |
| 2 | 2,530,356 | 839,548 | 0 | 4.0 s | 10.5 s |
| 3 | 2,527,766 | 984,890 | 0 | 3.4 s | 10.5 s |

Every refusal was "too much is waiting to be sent". The network recovers 2.5 s after the rate drops;
after that one half-second of seed 3 reached 173 ms.

## What it showed was still wrong
Refusals begin only after 2 s, so the first messages of an overload wait up to 5 s before senders
hear of it. And delivery under overload is below capacity on the worst seed: about 87,000 a second,
counting the backlog. Every one of the 114,000 to 143,000 timeouts in a run was a false alarm.
[slowness.md](slowness.md) has what was done about it.

## Again, after the [sudden peak](sudden-peak.md)
The same scenario at `c2d5900`, eight labs at once on two cores each of a quiet machine, seeds 1, 2, 3 and 1.
In half of the labs a local patch pointed the idle gauge at the lab's own cores. Each row is eight runs.

| Scheduling | Refused | Outcome unknown (median) | No failure, and delays under 400 ms, from |
| --- | --- | --- | --- |
| Routers well ahead of hosts, as now | 24,000 to 530,000 | 5,400 to 117,000 (23,000) | 12.2 to 13.4 s |
| As before | 112,000 to 591,000 | 0 to 24,000 (2,100) | 10.0 to 12.4 s |
| As before, and senders not told of the wait | 122,000 to 717,000 | 150 to 68,000 (15,000) | 10.4 to 13.2 s |

Every promise held and nothing was lost. But the new order recovers about a second later, and all three leave
outcomes unknown, which the first runs did not. The release before did so too, in two of three runs on a busy
machine. Our reading, not confirmed: a host that lacks CPU falls behind its own schedule, where the endpoint cannot
see the queue, and then submits messages with almost none of their 5 s left.
