# PU-2: A restore was not noticed where files have no birth time

- **Found by** a model that compared the code with public reports.
- **Showed as** `not_sent` for a paid key, after the log had been deleted and copied back: 35 of 36 times on ext4 with inodes of 128 bytes, and 2 of 5 on NFS.
- **Cause.** A copy is told from its original by inode and birth time. With no birth time the inode decided alone, and ext4 hands those out again.
- **Fix.** A gateway refuses a folder that has no birth time. `gateway audit` still reads one.
- **Not chosen.** The inode's generation, from `name_to_handle_at`, would serve those disks. But it is a second kind of stamp in the stored format, for file systems that `mkfs` no longer makes by default.
- **Tests.** `gateway_log/test_restore_is_noticed_without_birth_times.py`, in which 7ac72b3e says `not_sent` after 6 of 12 restores. The test of a recent backup moved from ramfs, which is now refused, to tmpfs.
