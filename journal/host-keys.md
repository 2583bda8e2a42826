# Which key a host holds

## The problem

A host signed its endpoints' keys with the member's signing key, so that key and its successors
stood on every machine that runs an application. Whoever took one could sign the member's beacons,
link states and withdrawals, and speak for it to its neighbours. No bank would accept that.

## The options

None was measured: they differ in what they expose, not in speed.

| | Needs | Why not |
| --- | --- | --- |
| A replica signs each endpoint's key | A replica to be up when an endpoint opens, and every day after | Messages must flow with every replica down. Hosts would also need a secret to log in with |
| An X.509 certificate below the member's | A third level in SCION's chains | SCION's member certificates may not issue |
| **The member grants the host's key one IP address** (76d56db) | Two commands a host, and one of them again each week | Chosen |

The grant travels in a header field that SCION already has, so the handshake is unchanged for hosts
without one, and an older peer refuses a host with one. It costs the peer a second signature check
for each session.

Each of the member's next keys signs a grant too. Otherwise a rollover with new keys would stop every
host until an operator came. The price is that replacing the member's key does not end a grant.

## Not solved

A grant could not be taken back at first; [revocation.md](revocation.md) adds that.
The lab's own hosts still use the member's
folder, so no run at full size has had grants.
