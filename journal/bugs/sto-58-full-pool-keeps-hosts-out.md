# STO-58: With the pool of connections full, one address kept every new host out

- **Found by** an independent model tester.
- **Showed as** "no path server replies" at every new host, while one address held 9,000 connections and made them again when closed. 0.2 did the same.
- **Cause.** Choosing who gives way regrouped all 8,192 seats for each of 16 address bytes, which took 4 ms. The replica accepted 200 connections a second, and a
  host's patience ended in the kernel's queue.
- **First fix.** One pass over the seats, in the order of their addresses. A connection still cost 0.6 to 1 ms, and the script failed once on a full machine.
  The product was at fault: with the replica held to half a core or less, new hosts failed in 3 runs of 3.
- **Fix.** The seats are kept by address, quietest first, and the choice goes through the addresses. It chooses as before. A connection costs 0.1 ms,
  and hosts get in with the replica on a quarter of a core.
- **Left.** A party with thousands of addresses in the member's own network still costs a pass over them all for each connection.
- **Tests.** `tests/system/replicas/test_connections_past_the_limit_keep_no_host_out.py`, which also judges the processor time for a connection, and fails with the first fix alone. `the_address_with_most_seats_loses_its_quietest`.
