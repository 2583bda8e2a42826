# MSG-15: A restart with many sessions stopped all delivery for 4 s

- **Found by** an independent model tester.
- **Showed as** no delivery for 4 s, in open sessions too, after a host with 12,000 sessions had restarted.
- **Cause.** Each session had to draw a refusal of its own. Those are rationed, and the resends of the rest passed all
  new messages.
- **Fix.** One welcome with another host key retires all sessions that are older than its hello. Younger ones are
  spared, since a welcome that was held up may be from the earlier run.
- **Later,** the script's control began to fail: 12,000 sessions' hellos overflowed the receiver's socket, and
  [the intake](fo-3-full-line.md) took that for a full line. A peer is now sent 2,500 hellos a second at most.
- **Tests.** `hellos_do_not_come_much_faster_than_a_host_takes_them`,
  `once_a_restart_is_known_nothing_is_sent_in_any_older_session`.
