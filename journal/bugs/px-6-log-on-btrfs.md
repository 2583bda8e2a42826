# PX-6, PX-11: On btrfs a full disk lost verdicts, and a snapshot passed for the original

- **Found by** a model tester on real btrfs. Another had two gateways write one log on eCryptfs over NFS, which was the rest of [PU-1](pu-1-two-writers-on-nfs.md).
- **Cause.** The log assumes that room from `fallocate` holds for a second write to a block, and that a restored file is a new one. Neither holds where a file system copies on write. And the check listed what to refuse, so it passed whatever nobody had thought of.
- **Fix.** `tessa_disk::FileSystem` lists what is allowed. A log takes ext4, XFS, overlayfs and tmpfs. A store and `tessa pki` need only a lock that holds, and take 14 more local kinds.
- **Not chosen.** Padding each group to a block, or `FS_NOCOW_FL`: a snapshot undoes both, and the tag's rename needs room too. The subvolume's id in the stamp would be one more guess.
- **Cost.** A log on btrfs or ZFS must be moved, with `--new-id`. A new local file system needs a line.
- **Left.** An overlay hides what it lies on. XFS with reflinks copies on write after `cp --reflink` of a live segment; that was not tried.
- **Tests.** `test_log_on_btrfs_keeps_its_promises.py`, which needs btrfs-progs, and `test_only_known_file_systems_are_allowed.py`, which stands in for eight kinds.
