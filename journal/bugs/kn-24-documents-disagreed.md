# KN-24: The documents contradicted each other

- **Found by** an independent model reader, in 14 places. No test can show these.

| | They disagreed on | Now |
| --- | --- | --- |
| D1, D2, D3, D13 | Overload, the second, and which code the figures are from | The README's known issues name each promise that breaks, and each figure names its code |
| D4 | Whether an upgrade can be rolled | From 0.2 it can. From 0.1 it cannot ([OP-18](op-18-upgrade-from-0-1.md)) |
| D5 | Whether routers need a restart for `control_service` | A slip: only replicas do |
| D6 | How long paths outlive a root | 6 s after the host knows, and not at all after a ban or revocation ([KN-11](kn-11-paths-outlived-their-trust.md)) |
| D7 | Whether an ended grant stops open sessions | It does |
| D8 | When busy leaves | Within 1 s, or 1.3 s for a whole set from other members. The promise had left that out. Such a set may be read anew for each try, so a shorter wait could starve it |
| D9 | Which messages a crash leaves unknown | [MSG-10](msg-10-unknown-after-the-successor-opened.md) removed the common case. A host that has forgotten a session cannot vouch for it, and the manual says so |
| D10 | Whether `close` leaves unknowns | Only for a message that the application keeps for 5 s more. Waiting for its deadline would let a sender decide how long a stop takes. The gateway ends its deliveries before it closes |
| D11 | 96 or 256 down segments | Two limits, in two layers |
| D12 | "20 to 50" or "up to 50" paths | Up to 50, and a host asks for more under 20 |
| D14 | The reasons for "not sent", and whose the key is | Slips: the list has "closed", and the key is the host's |
