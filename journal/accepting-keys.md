# Judging the gateway's keys from outside

**The problem.** The gateway's own trials share its idea of what happened. So each promise is also played on real processes, and judged only by
what clients were told and what an application booked (`tests/system/harness/bank.py`). The ledger there runs the SQL in the manual, so that is tested too.

## Results

The system tests with `--full`, on loopback, on 32 cores with a load of 40 to 60 from other work. In no run was an outcome false or a key booked twice.

| Script | Load and faults | Result, and those of earlier runs |
| --- | --- | --- |
| PAY-1 | 10,000 keys, each POSTed thrice at once | Each handed over once. All changed bodies got 422, and another gateway 421. 0.3 booked every key more than once |
| PAY-2 | 800 a second for 60 s, to an application that takes 500 ms | 505 a second booked, of 512 that 256 POSTs can; 500 and 487. None unknown |
| PAY-4a | 50 kills, half with a power cut, at 2,000 a second, with a ledger | None of 145,199 unknown 5 s after the last start; nor in two more runs |
| PAY-4b | The same with no ledger | 1,328 of 146,754 unknown, each a POST that the receiver's crash left unanswered; 1,739 and 1,981 |
| PAY-5 | Each log wiped, then restored, at 2,000 a second | All settled, the slowest in 0.2 s; 0.5 to 1.6 s, and **once 13.5 s**, of 10 allowed |
| PAY-6 | 10,000 voids race their POSTs, at a ledger that pauses 10 s, while three clocks step an hour | All settled. 1,375 were booked, and 1,996 POSTs found their void at the ledger |
| PAY-7 | A full disk at each end | 1,000 of 1,000 got 507, and then "not sent". Repeats of earlier keys got their outcome |
| `horizon.py` | `--keep 10m` | Forgotten after 706 s. 1,000 repeats got 404, and every audit line stayed |
| `earlier_release.py` | A gateway of 0.3 at either end | 200 payments each way. Its audit file is whole after a crash and an upgrade |

**The run of 13.5 s.** Its client offered 19,570 payments where 30,000 were due, so it had stalled. Each waiting payment tried to connect for itself, five times a
second. With the gateway held down for 2 s, that client began 8 payments a second in place of 2,000. They now share one attempt. The failure itself did not
come again, before or after that change, so this cause is likely and not proven.

## What it found

| Fault | Found by |
| --- | --- |
| A key that is not ASCII killed the receiving gateway | A test of 0.3 that sends `é€` |
| A try that was open at a kill lost its networks | The script of GW-37 |
| A stop refused a slow body before reading it, so its client got no reply | A test of 0.3 |
| From a cold start, an application that takes 3 s had 73% refused, where 0.3 refused none (GW-93) | Running loads that 0.3 carries on both releases. No acceptance test showed it: they all overload |
| The example payers could exit before replying to their last answer, which stayed unknown | A stray line in a receiver's log |

## Two choices in the contract

- **A try is named by its explicit `deadline`,** even where a timeout ends it sooner. Named by its real end, a silent repeat of the same request would have a later
  deadline than its own "not sent", and would pay.
- **A request that is too broken to compare with its key's record gets 500.** A 4xx is taken for "not sent", and the key's outcome may be another payment's.

## Wrong guesses

- That the examples could repeat the very same request across a restart. A restart voids the open try, so each repeat has a fresh deadline.
- That PAY-6 raced. At first 1 of 10,000 was booked, and nothing showed whether any POST had reached the ledger. It now needs both kinds of winner.
- That 8 s of PAY-2 would do. Release 0.3 passes those, since its queue is not yet 5 s long.
