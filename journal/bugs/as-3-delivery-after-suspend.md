# AS-3: After a suspend, a payment was delivered past `ask_after`

- **Found by** an independent model reviewer of what the code assumes of the system.
- **Showed as** a delivery 7 s after `ask_after`, with a Tessa-Deadline still ahead, in a simulated suspend.
- **Cause.** `Instant` reads CLOCK_MONOTONIC, which leaves a suspend out.
- **Fix.** Sessions, limits and the gateway's deadlines are on CLOCK_BOOTTIME. Timers only wake; the gate and `recv` ask the
  message's `Permit`.
- **What is left.** A hypervisor that hides a stop from every clock cannot be seen from inside. The wall clock jumps only
  once it is corrected, which is after the delivery. Asking the sender first would not help, since the stop can come after
  its answer. The manual names this.
- **Test.** The script as03, which hides ten seconds from a real process's CLOCK_MONOTONIC.
  The script as03b hides them from every clock, and is expected to fail.
- **Since 0.3.** The payment can still be late, but its outcome is no longer inferred from time. The script as03c shows that.
