# AS-3: After a suspend, a payment was delivered past `ask_after`

- **Found by** an independent model reviewer of what the code assumes of the system.
- **Showed as** a delivery 7 s after `ask_after`, with a Tessa-Deadline still ahead, in a simulated suspend.
- **Cause.** `Instant` reads CLOCK_MONOTONIC, which leaves a suspend out.
- **Fix.** Sessions, limits and the gateway's deadlines are on CLOCK_BOOTTIME. Timers only wake; the gate and `recv` ask the
  message's `Permit`.
- **What is left has no fix.** Take any run in which a payment is handed over in time, and put a hidden stop just before the system call that
  writes it. Memory and every clock are then the same as without the stop, and nothing more is read. So any gateway that delivers the first run's
  payment delivers the second's, late.
- **Considered, and not built.** Asking the sender or a time server before each hand-over would pass the test, whose stop comes earlier. It would cost
  every payment a round trip, and fail for a stop that follows the answer. Only a party outside the stopped machine can refuse the late
  payment: an application on another machine, by `Tessa-Deadline`.
- **Test.** The script as03, which hides ten seconds from a real process's CLOCK_MONOTONIC.
  The script as03b hides them from every clock, and is expected to fail.
- **Since 0.3.** The payment can still be late, but its outcome is no longer inferred from time. The script as03c shows that.
