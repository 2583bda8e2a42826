# KN-2: New keys collapse a starved network (open, and worse than in 0.2)

- **Found by** the project's own records.
- **Showed as** `transit-rollover.yaml` getting worse to its end. Replicas kept 16 of 32 cores busy while half of all
  messages were refused, and checked only 10 to 60 signatures a second each.
- **Cause.** The first paths need more processor time than the messages leave. These rules add to it,
  since they take waiting for failure. That they are what keeps the machine full is a guess, which the runs below do not bear out:
  - Once reports were 2 s old, each core dialled and asked all 60 cores of the other domains, and members hedged from core to core.
    That aged the reports further, and a link without a fresh report is left out of answers.
  - Hosts and replicas left servers that were only slow, for others with cold caches. Standbys took over from speakers that were only late.
  - The budget never slowed the refill: its least turn, 16 segments in 250 ms, is twice the rate that the refill is meant to have.
- **Tried.** A process knows its strain, which is how late it has lately been run. Those rules now [go by it](../../docs/protocol/new-keys.md#on-a-starved-machine).
  In 10 s of overload a core's speaker had dialled 53 times; with the rule for reports, 10 times in 12 s (one run each).
- **Cost.** On a starved machine a server that is really dead is left up to 4 s later, cores that have lost each other give partial
  answers for longer, and the usual sets return later.
- **Test.** `the_refill_yields_on_a_starved_machine_and_ends_after_it` pauses the simulator's replicas in turns, and fails without the strain.
  So do `a_starved_asker_is_more_patient_but_not_after_one_stall` and `a_starved_dialler_takes_a_late_answer_for_no_silent_route`.
  The rules for reports have no such test. Pauses cost no processor time, so they
  start no such loop: a test of the questions between cores passed either way, and was dropped.

## At full size

`transit-rollover.yaml`, seed 1, on 32 quiet cores, the two commits in turn. 5e9e27d has these rules and many other changes, and a stricter checker.

| | Refused | Unknown | `failover_1s` broken | `busy_when_overloaded` broken | Failed in the last 3.5 s |
| --- | --- | --- | --- | --- | --- |
| 93bb1d1 | 92,669; 13,225; 10,752 | 19,336; 2,758; 9 | 10,870; 41; 5 | 1,002; 332; 278 | 0; 0; 0 |
| 5e9e27d | 676,069; 582,055; 656,260 | 114,226; 45,067; 43,100 | 87,413; 65,747; 67,678 | 72,720; 43,392; 35,336 | 123,742; 108,072; 127,561 |

**So payments flow again by the end on 93bb1d1, and not on 5e9e27d.** The cause is not isolated. The new code is worse before any key is replaced:
in the first 16 s its hosts use 8.2 cores for 6.8, and the mean delay is 184 to 222 ms for 70 to 84. Over a run they send 2.9 to 3.2 million
probes, for 1.2 to 1.7. Without these rules a138049 refused 721,203 and 136,444, on another machine. Whether the rules help or harm at this size is not known.

## A small form

72 members on 6 cores collapsed in the same way on a busy machine, and barely on a calmer one, so it is no test. Take
`tessa lab topology --networks 72 --domains 4 --neighbours 25 --cores 36 --endpoints 3000` for the topology of
`transit-rollover.yaml`, with 8,000 messages and 40 lookups a second, and run it under `taskset -c 0-5`.

## What failed

- **Patience and a yielding refill alone** did not end the collapse: 1,015,249 refused in one run.
- **A rest after each batch of signature checks,** in proportion to the strain, changed nothing that one run shows (694,835 refused).
  Signatures are under a tenth of a starved speaker's time.
