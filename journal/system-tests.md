# One harness for the system tests, and a shorter CI

## The problem

`repro/` had 227 scripts, named by bug id and described by the fault that each once showed. Nobody could find the tests of a feature.
Six `harness.py` files gave the same helpers different names: `run` was a command in one folder and the script's entry in another,
and `wait`, `within` and `sleep_until` each had two meanings. The runner was our own. A cold CI took 1,475 s of its 1,500.

## Options

| Option | Why not, or why |
| --- | --- |
| Rename the scripts, and have pytest collect whole files | Marks would have to be parsed from comments, which is our own runner again |
| Plain pytest functions with a namespace fixture | A process cannot enter a new pid namespace itself. Tests also fork, change their group and leave threads running |
| **pytest functions, each played in a process of its own** | One hook does it. Selection, marks, reports and workers are pytest's, and the isolation is as before. The cost: no fixtures, and a verdict in place of `assert` |

A program made the move from the scripts' syntax trees, so that no limit, timing or workload was typed again. Where a folder had
its own default, such as the gap between two polls, each call now states it. [bugs/system-tests.md](bugs/system-tests.md) maps each id to its test.

## What changed in substance

- **No script was dropped.** Only `clients/recorder.rs` went, which nothing used.
- A known issue excuses only FAULT. The old list excused UNSURE too, and so hid that OP-18 never ran in CI, for want of release 0.1. It is now skipped, and says why.
- The marks are not strict, since some known issues show only now and then (OP-41 took 0.25, 0.82 and 4.1 s against its limit of 1).
- Four scripts could be run only by their path. They are now collected: two need release 0.3, and two need `--full`.
- Each test has its own `/dev/shm`. A killed `faketime` left a semaphore there, named by a pid that a later test's namespace used again.
- Merged: the application with four workers, the relay that loses a reply, the thin volume, protobuf and HTTP/2 framing, entering a
  namespace, the limit on files, a trust reset, the watch on a revoked host, root's test payment, and two small networks that 15 tests built.
- Three known issues got their first test: a recent backup without extended attributes, an answer sent as a message (CLI-91), and a CA that loses its disk (TR-46).
- The six kinds of network stay apart. They differ in what can be cut or exported, and one builder would have changed every test's set-up.

## The checkers

| Checker | Decision |
| --- | --- |
| `tessa-check` | Stays: the judge of the lab and the simulators |
| `audit/` | Stays: the outside one. It shares no code with the harness, on purpose |
| `record/check.py` | Now the test in `soak/`. We had expected to delete it, but neither of the two covers `Host` and `Driver` under kills, policies that change every few milliseconds, or packets counted in the kernel on their way to a forbidden network |
| `bank.py` | Now part of the harness. Its 12 lines hold outcomes against a ledger's books, which the audit does not check |
| `sim/check.rs` | Not folded. It reads the simulated disks and links |

## Can they still fail?

All on a machine with a load of 100 to 180 from other work, four at a time.

| Run | Result |
| --- | --- |
| The product at 7cf3bdcb | All as before the move, but for GW-97. It failed 3 of 7 runs, and its old script 1 of 6, each with 86 or 87 of 100 unknown |
| Each of 228 tests as its control, with its deciding condition inverted | 222 gave FAULT. Four reached `fault` and failed on its words, which describe a fault that was not there. Two controls end before that condition; each gave a real FAULT in another run |
| Release 0.3, on the 66 tests that it lacked or was expected to fail | 42 FAULT, 16 UNSURE (mostly for want of a feature), 7 HELD, 1 skipped |

Six of those seven guard against faults that came after 0.3. **The seventh was a hole in GW-91b.** It counted the replies of "the last 10 s"
with no end to that window. On 0.3 its client fell four minutes behind, and gathered enough. With the end, 0.3 fails and this release holds.

The soak broke one rule once in its only run: a reply was 26 ms past its limit, at a load of 150. The old script held in its only run.

## CI

Cold, the steps ran one after another: about 35 s of linters, 110 s of clippy, 200 s to build the tests, 600 s of tests, and 550 s for the release build and the scripts.

- All linters and builds now run at once, each build in a folder of its own, since cargo locks it. So do the two builds of `prepare`.
- The system tests add up to 5,000 s, on 17 workers. Those of 30 s and more start first; one of 85 s used to start last.
- Not done: building beside the tests, or more than four labs at once. A run on a busy machine had 11 network tests fail.
