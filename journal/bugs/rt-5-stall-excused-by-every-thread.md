# RT-5: Every thread excused the same stall

- **Found by** an independent model tester.
- **Showed as** a cut link that was still up after 24 s, on a router with four threads that ran half of the time.
- **Cause.** Each thread added its own lateness to the silence allowed to all links.
- **Fix.** A thread excuses only its own links, and a link no stretch of time twice. An overdue link shows in /status
  and raises an alarm.
- **Test.** `a_stall_is_excused_once_however_many_threads_it_held_up`.
