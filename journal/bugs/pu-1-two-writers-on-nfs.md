# PU-1: Two gateways ran on one log over NFS

- **Found by** a model that compared the code with public reports, on real NFS 4.2 and 3.
- **Showed as** `not_sent` at the second gateway for a key that the first had paid, and as an acknowledged payment that the log lacked afterwards.
- **Cause.** The lock was an `flock` of the folder, which Linux's NFS client keeps to itself. The store and `tessa pki` did the same, each in its own lines.
- **Fix.** `tessa_disk::Lock` serves all three. It locks a file that is open for writing, and still the folder, since that is what a 0.4 process looks at. And it refuses the file systems that are known to be shared.
- **Why both.** A file's lock alone mends the case that was seen. But a mount option switches it off, and a server gives it away once its holder has been silent for a lease, while that holder goes on. No check at the start sees either.
  The list alone would miss cluster file systems that it does not name, and those pass a file's lock on.
- **Not chosen.** A list of allowed file systems would refuse each new local one. Telling local FUSE from remote by its name is a guess, so an encrypted FUSE folder is refused too, though it would have been safe.
- **Left.** A folder that is read-only or full, and has no `.lock` yet, is held by the folder's lock alone. A stack such as eCryptfs on NFS shows only its top. One block device that two machines mount is destroyed by that anyway.
- **Tests.** `gateway_log/test_gateway_on_another_machine_waits_for_a_shared_log.py` and `test_network_file_system_is_refused.py`. Both fail on 7ac72b3e. Both stand in for NFS; the fix has not been run on a real one.
