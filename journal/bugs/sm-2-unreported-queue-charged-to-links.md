# SM-2: A queue that nobody reports is charged to links (open)

- **Found by** a model's study of slow machines.
- **Shows as** hosts that get 13 to 19% of their messages through a line that could carry 60%. Where routers share the line, other flows wait up to 4.4 s, and some are refused ([the runs](../emulated-machines.md)).
- **Cause,** confirmed by switching rules off in groups. The window ignores loss and delay, so the queue stays full. A guess then limits every link of the path, and with it sound peers.
- **Test.** `test_slow_machine_harms_only_its_own_flows.py` expects the failure in `slow/slow-line` and `slow/narrow-hosts`, with `--full`. Each showed it on three seeds of three.
- **Partly mended.** [Prompt acks clear their links](../among-queues.md#two-faults-of-the-guess-sm-2). The hosts now get 20 to 30% through, and a few other messages still wait seconds.
