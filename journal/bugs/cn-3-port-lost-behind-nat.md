# CN-3: A gateway behind NAT with `--bind IP:0` changes its address at each start (open)

- **Found by** a model tester.
- **Showed as** three ports in three starts, with no warning, in 2 runs of 2. With no `--bind` the address stays.
- **Cause.** By reading: `station` compares the bind's IP with that of the log's last address, which is the alias.
- **Untried fix.** If the last address is an alias, allow any bind with port 0, and open the last port at the bind's IP.
- **Test.** `nat/test_gateway_keeps_its_port_when_it_binds_an_interface.py` is expected to fail.
