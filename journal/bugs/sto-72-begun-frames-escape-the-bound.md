# STO-72: Two bytes of a next frame escape the bound on half-sent frames (open)

- **Found by** an independent model tester.
- **Shows as** 406 MB more in a replica, with no alarm, when 800 hosts each send a frame of 500 KB and two bytes of the next. 0.2 does the same.
- **Cause.** The decoder counts the bytes that it holds, and keeps its whole buffer until that is empty.
- **Fix.** None tried. A small rest could be copied into a new buffer.
- **Test.** `repro/store/sto72_*` is expected to fail.
