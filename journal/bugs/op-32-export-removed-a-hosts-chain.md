# OP-32: `export router` removed the chain of a host in the same folder

- **Found by** an independent model tester of the fix for [OP-17](op-17-four-faults-of-export.md), which caused it.
- **Showed as** a host that no longer started.
- **Cause and fix.** The chain went with the signing key. It now stays if the folder has a host's key.
- **Test.** `a_host_in_a_routers_folder_keeps_its_chain`.
