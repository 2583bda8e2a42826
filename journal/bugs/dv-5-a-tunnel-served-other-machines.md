# DV-5: A tunnel on 0.0.0.0 served anybody as the member

- **Found by** a model's review of the design, and shown on real processes.
- **Cause.** Only the gateway checked its listening address.
- **Fix.** Both call `check_reach`. A tunnel's clients cannot prove who they are, so its operator must say `--behind-firewall`. The address is checked as it was bound, since a host's name may lead anywhere. No other listener acts as the member without proof: `--metrics` only reads.
- **Test.** `tunnel/test_tunnel_serves_only_local_programs.py`.
