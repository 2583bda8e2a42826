# CLI-32: What a server wrote before it reset at once could be lost

- **Found by** an independent model tester.
- **Showed as** 59 of 400 clients of a tunnel getting the reset without the line before it.
- **Cause.** Tokio's `connect` takes any error that the socket has once it is writable, and drops the socket with its data.
- **Fix.** A connection has failed only if it is closed and nothing came on it. Otherwise the error stays on the socket, behind the data.
- **Test.** `a_server_that_resets_as_it_accepts_was_reached_and_is_heard`.
