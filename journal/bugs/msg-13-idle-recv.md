# MSG-13: `close` hung while a `recv` was idle

- **Found by** an independent model tester.
- **Showed as** a `close` that never returned while a pinned `recv` future, which nobody polled, was in scope.
- **Cause.** `recv` held an async mutex across its wait, and `close` and every other `recv` needed it.
- **Fix.** Deliveries wait under a plain mutex, which is never held across a wait, and every waiter is woken. Nearby, a
  second `close` returned at once while the first was under way; each now waits until the endpoint is gone.
- **Tests.** `a_recv_that_nobody_polls_holds_up_neither_another_nor_close`, `a_second_close_waits_for_the_first`.
