"""A restore after a total loss undoes no trust reset.

The bank loses its machines and its own folder, and is restored from a backup that is from before a trust reset. O9:
restoring undoes no ban. A replica that trusts the abandoned base again does not take the ban that the new root has
signed. The restore must be refused, and the operator does nothing but take the step that a refusal names. Control: the
backup is from after the reset, and still from before the ban.
"""

from restores.restoring import restore_after_a_trust_reset


def test_total_loss_undoes_no_trust_reset() -> None:
    restore_after_a_trust_reset(neighbour_restarts=False)
