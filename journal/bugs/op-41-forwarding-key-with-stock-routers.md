# OP-41: A new forwarding key is an outage for a member with only stock routers (open)

- **Found by** an independent model tester, with stock SCION 0.15.1.
- **Shows as** 3.1 s of delay if the replicas are reloaded 2 s after the last router. After 8 s, up to 189 of 1,595 messages were not sent and 50 unknown.
- **Cause.** A stock router accepts one key, so from its restart it drops every path that was made with the other.
- **Fix.** None tried. operating.md advises draining first, which has not been run.
- **Test.** None: it needs the stock program.
