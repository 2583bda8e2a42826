# EP-1: A reload on a full line reset a tunnel's connections

- **Found by** an independent model tester.
- **Showed as** "the far end cannot be told of the new policy", at one reload in three on a full line of 1 Mbit/s.
- **Cause.** One try of 2 s decided, and it waited behind data that the reload had just queued again.
- **Fix.** A far end that acknowledges frames can be told, so the statement is tried again.
- **Not built.** Control frames that pass data in the sender. On such a line the far end can so keep the old policy for some seconds more.
- **Test.** `tests/system/tunnel/test_reload_on_a_full_line_resets_nothing.py`.
