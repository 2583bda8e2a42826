# Many machines from one command, each with a witness

**Problem.** A run on many machines took a plan, a copy, a guessed start time, a fetch and a merge, all by hand. [Three runs were spoiled](many-machines.md#wrong-turns) by a start that was too near,
and [one](the-peak-on-many-machines.md#on-102-machines) by parts that were never fetched. And when a promise broke, only a script beside the run could say whether a machine had stalled.

All options here were weighed on paper. Only the chosen ones were built.

| When is time 0? | |
| --- | --- |
| A time that the user guesses | Too near spoils the run, and too far wastes every machine. It stays, for a run that must go on without a machine |
| The command that holds the ssh sessions tells each machine | Machines that are reached in another way would gain nothing |
| **The machines meet at the first one** | The census of the busiest link already did that, so it became one use of a meeting. They meet four times: joined, links up, paths ready, flows connected |

With meetings a plan also waits for its links before it starts replicas, as a lab on one machine always did.

| Who cleans up? | |
| --- | --- |
| The command, by a second session | Not after SIGKILL, or over a lost connection |
| **Each machine, when its session's input ends** | One rule for Ctrl-C, a killed command and a failed start. If the end never arrives, the run ends by itself, and the same trap removes the files |

A machine's name travels on that input, so no text of the user's is part of a remote command.

| Whose flows did a harmed machine excuse? | |
| --- | --- |
| The machines tell each other of their stalls, and each classes its own messages | They would disagree about one that is cut off, which is the case that matters |
| **Each part counts by pair of machines, and the merge classes the pairs** | Six numbers for each peer. It cannot tell a flow that crosses a harmed machine from a bystander, since only the sender knows the path and only the receiver the delay. Both must keep the same promise |

A long echo does not harm a machine: our own traffic can fill its line.

| How are many failed messages compared one by one? | |
| --- | --- |
| The sketch alone | It reads back 450 runs. And a part lists only 64 runs of refusals, so **a false "not sent" beyond those was never looked for,** though every message counted as checked |
| The machines exchange their sides at the end | It fails for a machine that is cut off, and a thousand would each call hundreds |
| **Each side is written whole, beside the part** | The flow is then judged by the same function as on one machine. A part must stay under 50 KB, so the sketch stays for parts that come alone |
