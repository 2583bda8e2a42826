# TR-40: A revoked host pays for a second after a lift that was signed off line (open)

- **Found by** an independent model tester, who tried the fix of TR-38.
- **Cause.** That fix's 3 s run from the lift's signing, and have passed when it arrives.
- **Not tried yet.** Count them from the issue of the member's new chain.
- **Test.** `repro/run TR-40`, expected to fail.
