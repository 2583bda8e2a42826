# MSG-25: A host whose clock was days ahead for a moment stayed dead

- **Found by** an independent tester who tried the fix of [MSG-23](msg-23-renewals-by-the-wrong-clock.md).
- **Showed as** a host that could neither pay nor be paid, with no alarm, after its wall clock had been five days ahead for 2 s.
- **Cause.** It dropped every chain as ended, and a replica sends each piece once on a connection. The first release needed a longer
  step for it; MSG-23's fix made the host act on any step at once.
- **Fix.** After a step in either direction the host judges its trust again and subscribes afresh, which also brings what it refused by the wrong
  time. For ten minutes it deletes nothing that has ended. A credential that is dated in the future is signed again.
- **Test.** `a_host_whose_clock_was_days_ahead_recovers_when_it_is_right_again`, which failed without the fix.
- **Cost.** A step of over 1 s makes a host connect to its replicas again.
