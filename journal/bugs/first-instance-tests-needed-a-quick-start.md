# Two tests of a first instance failed on a busy machine

- **Found by** a run of the tests under load. With six at once on two cores, 11 of 12 failed. Those that were read had failed at the first payment, before any fault.
- **Cause,** as inferred. That payment needs a lookup and a handshake, and the first instance has only 1 s. So the second got it, or none did.
- **Fix.** Both `gateway::outcomes::*first_instance*` tests first pay that instance alone. Their assertions and timeouts stay, and the second instance is still cold.
