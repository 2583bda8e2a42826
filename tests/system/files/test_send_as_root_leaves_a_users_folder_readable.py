"""`tessa send` by root, with umask 077, leaves a host's folder readable to the user who owns it.

The host is stopped while its domain decides something. Root's test payment saves that decision in the folder. Control:
umask 022.
"""

from files.as_root import pay_as_user_after_root


def test_send_as_root_leaves_a_users_folder_readable() -> None:
    pay_as_user_after_root(owned=".")
