"""A restore after a total loss undoes no trust reset, although every neighbour has restarted meanwhile (O9).

The bank's only neighbour restarts while the bank is gone. The backup is from before the reset, and a ban under the new
base must be kept. Control: the backup is from after the reset, and still from before the ban.
"""

from restores.restoring import restore_after_a_trust_reset


def test_total_loss_undoes_no_trust_reset_while_neighbours_restart() -> None:
    restore_after_a_trust_reset(neighbour_restarts=True)
