# CLI-3: Tunnels and `recv` aborted when they could not write their log

- **Found by** an independent model tester.
- **Showed as** exit status 134 from a tunnel at its first logged reset, and from `recv --out 2>&1 | logger` after it
  had saved a file, whose sender heard "unknown".
- **Cause.** tracing-subscriber reports a failed write with `eprintln!`, which panics on the same stream, and a panic
  aborts. `recv` stopped on its failed line before it acknowledged, and then aborted while printing that error.
- **Fix.** The log writer of [RT-2](rt-2-unwritable-log.md). `recv --out` acknowledges a saved file whatever becomes of
  its line.
- **Test.** `tests/system/tunnel/test_carries_on_with_an_unwritable_log.py` and `cli03b*`.
