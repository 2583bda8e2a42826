# CN-3: A gateway behind NAT with `--bind IP:0` changed its address at each start

- **Found by** a model tester.
- **Showed as** three ports in three starts, with no warning, in 2 runs of 2. With no `--bind` the address stays.
- **Cause.** `station` compared the bind's IP with that of the log's last address, which is the alias.
- **Fix.** It compares the IP of its own Tessa address with that, and opens the last port at the bind's IP.
- **Test.** `nat/test_gateway_keeps_its_port_when_it_binds_an_interface.py`.
