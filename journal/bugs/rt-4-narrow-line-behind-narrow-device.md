# RT-4: A narrow line behind a small local MTU was never adapted to

- **Found by** an independent model tester.
- **Showed as** no large packet crossing a line of 1,300 bytes behind a device of 1,400, with an alarm that advised the
  wrong size.
- **Cause.** Each round of probes begins with two of the declared size. The kernel's refusal of those began a new round,
  which voided the answers to the shorter probes.
- **Fix.** A refusal voids only the answers above the kernel's limit, and lowers the size only if that was above it.
- **Test.** `a_line_that_is_narrower_than_its_narrow_device_is_measured_too`.
