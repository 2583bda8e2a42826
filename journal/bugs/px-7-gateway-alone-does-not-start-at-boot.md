# PX-7: A gateway alone on its machine does not start at boot (open)

- **Found by** a model tester.
- **Showed as** a unit that only `tessa.target` wants, while nothing wants that target. It was shown with the real package and `systemctl enable`. No machine was booted.
- **Cause.** Only the manual's step for routers enables the target.
- **Untried fix.** `Also=tessa.target` in all three units.
- **Test.** The first in `examples/test_package_works_with_systemd.py` is expected to fail.
