# P-84: The tunnel kept a vanished client's connection for ever, and dropped urgent bytes

- **Found by** an independent model tester.
- **Showed as** a server's session that was still open 75 s after its client's machine had forgotten it. Without the tunnel, the server's keepalive ended it.
  And a byte sent with `MSG_OOB` was missing from a stream that ended in order.
- **Cause.** Both are TCP signals that end at the tunnel's socket. Its kernel answered the server's keepalives, and nobody asked the client. It also took the urgent byte out of the stream.
- **Fix.** Both ends probe their programs after 30 s of silence, four times in 40 s. Their sockets keep urgent data inline from their start.
- **Failed first.** Probing to the end broke [CLI-22](cli-22-late-half-close.md)'s script: a server that had closed was forgotten by its kernel after 60 s, and the probe
  reset 9 of 16 answers that waited for a stalled reader. Probes now stop once a program has sent its end, which the other program is told anyway.
- **Not chosen.** The system's keepalive times: by default a vanished client would hold one of 1,024 places for over two hours. To pass on the urgent mark: 0.3 would not, and RFC 6093 advises against relying on it.
- **Cost.** An idle program whose machine sleeps for over 70 s loses its connection.
- **Test.** `tests/system/tunnel/test_server_learns_of_a_vanished_client.py` and `an_urgent_byte_is_carried_in_its_place`.
