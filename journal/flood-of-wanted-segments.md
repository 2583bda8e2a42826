# 50,000 segments a second that a core has to check

## The problem

The workload `flood` shows that one member's 50,000 segments a second are turned away unchecked: each member has 200 a second at a core. It does not show what a core can check.
For 50,000, 280 members must all use their budgets. A registrar verified on its one worker, so at 50 to 94 µs a check it could not pass 20,000.

## The rule

Cheap checks still come first, request by request. The signatures of all that has been admitted in one turn are then verified together, on the threads that a catch-up uses (six at most).
A member's second request ends the batch, since its quota must count the first.

## The measurement

`cargo run --release -p tessa-lab --example flood` has 280 members register 16 segments each, eleven times a second, every one with a new signature. A host makes 200 lookups a second at that core.
The replicas are real, and the network is simulated. Only the core's turns are timed; QUIC, the disk and siblings are not counted. Each sibling would check as much again.

| Six cores with AVX-512, shared with other work | Checked; saved, a second | Cores | Of those, the first thread | The turns took, of the time | Lookups answered |
| --- | --- | --- | --- | --- | --- |
| 280 members, three runs | 52,100; 51,800 to 51,900 | 4.5 to 4.7 | 1.41 to 1.46 | 207%; 311%; 401% | All but the last 3 or 4 |
| 140 members | 26,000; 26,000 | 2.0 | 0.76 | 172% | 999 of 1,002 |

The other lookups were under way at the end. **So 50,000 a second cost 4.5 cores, and these runs did not keep up.** Their threads mostly waited for a processor,
but the first thread's own time would have allowed only 36,000. No quiet machine has run it.

## Wrong guesses

- **"Let each step last as long as the last one took."** That is the truer model, but on a shared machine one long step made members call their core lost, and their search for other ways filled the profile.
  So steps are fixed, and lookups' delays are the simulator's: they show that lookups are not crowded out of a turn, and not how long a turn takes.

## What stands in the way

About 0.7 s of each second is on one thread alone: decoding each segment twice (a third of that), sealing and encoding the log (a third), and the table. The other threads are idle meanwhile.
