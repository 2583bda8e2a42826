# AS-3: After a suspend, a payment was delivered past `ask_after`

- **Found by** an independent model reviewer of what the code assumes of the system.
- **Showed as** a delivery 7 s after `ask_after`, with a Tessa-Deadline still ahead, in a simulated suspend.
- **Cause.** `Instant` reads CLOCK_MONOTONIC, which leaves a suspend out.
- **Fix.** Sessions, limits and the gateway's deadlines are on CLOCK_BOOTTIME. Timers only wake; the gate and `recv` ask the
  message's `Permit`.
- **Test.** The script as03, which hides ten seconds from a real process's CLOCK_MONOTONIC.
  The script as03b hides them from every clock, and is expected to fail.
- **Since 0.3.** The payment can still be late, but its outcome is no longer inferred from time. The script as03c shows that.

## Why no fix can exist

What is left is **not fixed**. It is among [the promises' assumptions](../../docs/promises.md#they-assume).

**Claim.** If a machine can be stopped so that none of its clocks counts the stop, then every gateway that hands payments over can be made to hand one over late.

**Premises.**

1. A hidden stop can come between any two instructions, and last any time. Afterwards memory, registers, clocks and timers are as they were.
2. The application takes a POST without checking a clock outside that machine. Gateways serve such applications today, and one on the same machine has no such clock.
3. A hand-over ends with one instruction of the gateway or its kernel, which makes the request's last byte readable or sends it.

**Argument.** Take a run in which a payment is handed over in time. Repeat it, with a stop of an hour just before that instruction. Up to there both runs are the same, so every check has passed in both,
and every reply that was waited for has come. By 1 the instruction then runs, and by 2 the application takes the payment, an hour late.

| Objection | Reply |
| --- | --- |
| Ask the sender, a replica or a time server first | The stop comes after the reply. This would catch the test's stop, which begins earlier, and those of payments that wait in a queue. It costs every payment a round trip, and a busy gateway always has payments between reply and write |
| Compare the wall clock, which is set right after the stop | That takes a packet from outside, and the instruction runs first |
| Let a timer spoil the descriptor, as `cutoff.rs` does | The timer is on one of those clocks |
| Send the last byte from another machine | That machine is then the receiver, and can be stopped |
| Have the application check `Tessa-Act-By`, or a ledger take the void first | Both help on another machine, and neither is the gateway's doing: they give up premise 2 |

**What still holds.** The outcome is true, and nothing is booked twice, since `not_sent` needs the receiver's record and no clock. A pause, a frozen cgroup and a suspend are counted by `CLOCK_BOOTTIME`, and stay within the promise.

**To refute this,** describe a gateway and a run in which it hands over, such that no place for the stop makes it late.

## A second reading: it stands

A model that had written none of this tried to refute it, by argument only.

- **Its best try** was to have the application's own kernel hold the timer: send half of an IP datagram, ask an outside clock, and send the rest, which is dropped if it comes too late.
  That timer is 30 s on Linux and not the gateway's to set, and on one machine it stops too.
- **The assumption is hardly new.** A machine whose clocks all miss a stop of over 2 s has already broken the first one, that clocks differ by at most 2 s.
- No code changed with it, so nothing that works on 0.4 is lost.

## A real hypervisor

The proof covers a stop just before the last instruction. The assumption also excuses a payment that waits in a socket or a queue. A model looked for a clock that would cover those. **It is still open, and no change to the gateway was built.**

QEMU 7.2 ran Debian's kernel 6.1 by software emulation, and was stopped three times for 10 s. A process without privileges read each clock:

| Clock | Counted the stops |
| --- | --- |
| `CLOCK_BOOTTIME`, `CLOCK_REALTIME` and the TSC | None. So a check of the wall clock at the gate would miss them |
| The RTC, in `/sys/class/rtc/rtc0/since_epoch`, with QEMU's default `clock=host` | All three, to the second. A reading took 140 µs |
| The same with `clock=vm` | None |
| A PTP device | Not tried. Neither that guest nor the Firecracker machine of the tests had one, and the latter has no RTC. The units hide such devices with `PrivateDevices` |

So the RTC could narrow the assumption on some hypervisors, and no clock can remove it. What stands in the way:

- **It must be read before each write.** A reading that is kept for a while is just what a stop hides behind. At that price one reader allows 7,000 a second; under hardware virtualisation it was not measured.
- **It cannot go into `Deadline::now`.** An RTC is also set, as at the first synchronisation. A sender would then take the receiver's clock to be further on than it is, and allow a late hand-over itself.

**The next try** is at receivers alone: `Stops` on the RTC, which moves back each session's `born` and each permit's `hand_over_by`. By reading, that would mend more: a sender keeps its best bound on the session clock, so after a hidden stop all that session's messages may wait longer by its length.
