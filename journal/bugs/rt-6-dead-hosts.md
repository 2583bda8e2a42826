# RT-6: Packets for dead hosts blocked deliveries to live ones

- **Found by** an independent model tester.
- **Showed as** a live host getting 250 of 1,000 packets while a neighbour sent to 100 addresses that answered no ARP.
- **Cause.** A datagram that waits for ARP stays charged to its socket for 3 s, and all deliveries leave by one socket.
- **Fix.** While a quarter of that socket's buffer is taken, the router reads the kernel's neighbour table, and drops
  and counts what is for an address that is still being sought.
- **Not taken.** An allowance for hosts that have not been heard cannot tell a silent live host from a dead one. A
  second socket has the same question, and another source port.
- **Cost.** One more system call a round, and the systemd unit allows `AF_NETLINK`. A host that has just come up may
  lose packets while others are dead and flooded.
- **Test.** `tests/system/router/test_dead_hosts_block_no_delivery.py`. Its check that the load reached the router now
  counts those drops too.
