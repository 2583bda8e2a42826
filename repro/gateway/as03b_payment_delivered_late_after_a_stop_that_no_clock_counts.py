"""As as03, but every clock leaves the 10 s out, as under a hypervisor that hides a stop. Control: a plain stop."""

from harness import main
from suspend import pay_during_suspend

main(lambda: pay_during_suspend("1"))
