# STO-58: With the pool of connections full, one address kept every new host out

- **Found by** an independent model tester.
- **Showed as** "no path server replies" at every new host, while one address held 9,000 connections and made them again when closed. 0.2 did the same.
- **Cause.** Choosing who gives way regrouped all 8,192 seats for each of 16 address bytes, which took 4 ms. The replica accepted 200 connections a second, and a
  host's patience ended in the kernel's queue.
- **Fix.** The seats are kept in the order of their addresses, and the choice makes one pass at each byte where they differ. It chooses as before.
- **Test.** `repro/store/sto58_*`.
