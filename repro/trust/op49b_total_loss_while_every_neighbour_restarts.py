"""What is left of OP-49: the bank's only neighbour restarts while the bank is gone, and so forgets its deposit.

O9: restoring undoes no ban. But nothing refuses the backup from before the trust reset.
Control: the backup is from after the reset, and still from before the ban.
"""

from harness import run
from restoring import restore_after_a_trust_reset

run(lambda: restore_after_a_trust_reset(neighbour_restarts=True))
