# PX-12: The package lowers a higher limit on socket buffers (open)

- **Found by** a model tester.
- **Showed as** `net.core.rmem_max` falling from the operator's 128 MiB to 4 MiB at an upgrade. Plain files stood in for the kernel's.
- **Cause.** `postinst` applies the package's file alone, so no file of the operator's counts.
- **Untried fix.** Have `systemd-sysctl` read all files for the two keys, or write a key only if it is lower.
- **Test.** The second in `examples/test_package_works_with_systemd.py` is expected to fail.
