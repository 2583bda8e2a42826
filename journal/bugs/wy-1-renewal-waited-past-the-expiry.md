# WY-1: A route waited to renew its paths until they had expired

- **Found by** a test of the simulator, whose timing the fix of CP-10 shifted.
- **Showed as** a route with no path, after three requests had each met a replica's death or restart.
- **Cause.** The wait for a grant doubled with each failure, whatever was left of the paths' life: 8 s, with 8 s left. I first took it for a fault of that fix.
- **Fix.** A wait is a quarter of that life at most.
- **Test.** `requested_paths_are_renewed_while_replicas_restart`, unchanged.
