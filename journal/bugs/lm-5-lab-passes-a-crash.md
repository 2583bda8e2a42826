# LM-5: `lab run` passes a run in which a node crashed (open)

- **Found by** a model tester.
- **Showed as** exit 0 and "Every promise held", after SIGABRT to a host or a router. The tester sent that signal, and found no real crash.
- **Cause.** By reading: a death is only a remark. A host that died counts as killed, so its messages become unknown with no check.
- **Untried fix.** Write a node's death into the history, and fail the run if no event explains it.
- **Test.** `workloads/test_lab_passes_no_run_in_which_a_node_crashed.py` is expected to fail.
