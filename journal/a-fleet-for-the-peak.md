# A fleet that carries the peak

**The question.** Which set of at most 256 cores carries `peak-cut` at 2,000,000 messages a second, and what tips the others over?
[51 machines of 5 cores refused 1 to 12%, and 32 of 8 a third](the-release-on-many-machines.md). One machine cannot say: the costs in question are those of real machines' lines.

All machines are virtual (AMD EPYC, with AVX-512), and their lines are tunnels on their own cores. Every run is at 2,000,000 a second, with `--underlay-mtu 9000`.

## What binds, in the order in which it showed

1. **The slowest machine's line.** On 36 machines of 7 cores, taken as they came, three runs collapsed in their first half second. The median line carried 1.7 Gbit/s, which took about 2 cores.
   Six machines were 25 to 65% slower at that than the rest, and they were the same in each run. So the machines were afterwards chosen by a test.
2. **A member's hosts on one machine.** Hosts that have timeouts compute about three times as much, and a member's hosts have them together. The placement put five or six beside their router, to spare the line.
   Those machines ran out of processor time at the cut or at its repair, while the median one had a quarter to a half idle. **A member's hosts now go on different machines,** as its routers and replicas do.
3. **The cost of waking.** A wait of 20 ms in place of 12 saves an eighth of our cores and two thirds of the false timeouts. **`batch_wait_ms` may now be 24,** where the most was 12.
4. **Other tenants.** In most runs some machine loses half of its cores for seconds.
