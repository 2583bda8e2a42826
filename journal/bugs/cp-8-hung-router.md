# CP-8: Names did not lapse behind a hung router

- **Found by** a model tester.
- **Showed as** up to 10 of 10 payments to the former owner.
- **Cause.** Being cut off was read from a link state, which nobody signs then.
- **Fix.** [A name counts only on fresh word](../names-across-partitions.md#fresh-word-in-place-of-a-list-of-outages).
- **Test.** `tests/system/names/test_former_owner_is_not_paid_after_a_router_hung.py`. It tries four times where the tester tried ten, but also demands the lapse itself, which needs no race. Ten tries ended unsure until WL-6 was fixed, and then held.

## The test failed once in 31 runs

- **Showed as** a name that still counted 9 s into the pause. That run did not record whether the router was still paused, so its cause is inferred.
- **Cause,** as far as we can reproduce it: the harness. A test shared the process group of whoever started pytest. When a shell exits after `nohup pytest &`, the kernel sends that group SIGCONT, so the router runs again and the name rightly counts. Done on purpose, that gave the same failure at the first try.
- **Fix.** Each test has a session of its own. This concerned every test that pauses a process.
- **Test.** `tests/system/harness/test_pause_outlasts_the_callers_shell.py`.
- **A wrong guess** was that word gets younger as it circles among stalled replicas. In 24 hangs at a load of up to 190 the name last counted after 4.5 to 4.9 s. In 48 more, with the gateway and its replicas paused at random for half the time, after 3.5 to 4.9 s.
