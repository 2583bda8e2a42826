# CLI-25: A stalled reader of a finished answer was reset

- **Found by** an independent model tester.
- **Showed as** 127 KB of 1 MB and a reset, when both programs had half-closed and the reader stalled for 385 s.
- **Cause.** The tunnel closed its socket once all was written to it. Linux gives up a closed socket whose window stays shut.
- **Fix.** The tunnel keeps the socket until the reader's kernel has everything, or the connection has failed.
- **Cost.** Such a connection counts as open, and keeps one of the tunnel's 1,024 places.
- **Test.** The script cli25, which shortens the kernel's patience in its own namespace.
