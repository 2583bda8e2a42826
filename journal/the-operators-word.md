# Only what the operator said is signed again

## The problem

A replica's key can publish services and revoke hosts, and so can its thief. The rule was that what a folder holds outlasts the key's revocation, and what only the network
holds does not. But `pull` and `export` fill folders from the network, and the runbook runs both while the thief's key still counts
([AD-5](bugs/ad-5-runbook-signed-a-thiefs-word.md)).

## The options

| | Why not |
| --- | --- |
| Have the runbook revoke first | A backup's `pull` can run at any time before the theft is noticed |
| Save nothing that was fetched | A folder must keep revocations for a start with no neighbour, and a backup must have the names |
| Go by signatures alone: only what an unrevoked key has signed lasts | It suits revocations, which the next keys sign. Lists have one signature, and after the theft of a member's own folder every key is revoked, so the operator's revocations would end too |
| **Keep the two apart in the folder** | Chosen |

A fetched revocation is `host-….fetched.decision`, and counts as one in a host's folder always did: until its key is revoked, or longer by the signatures that it encloses.
`own-services.pem` stays the latest copy, and `own-services.said` is the operator's list. The names were picked so that the last release reads such a folder as it did before.

`name publish` starts from the network's list, and would so adopt a thief's other services. It therefore applies its one change to the operator's list too, and names each service in which the two differ.

Whether a revoked key has signed something is told by its signature. It was told by the key's identifier, which a CA, or a CA's thief, chooses
(`a_thiefs_revocation_ends_with_its_key_whatever_a_ca_has_called_that`).

## What is left

- What an earlier release has already pulled counts as said.
- Where several folders publish, a revocation brings back the list of the one that has published and exported last. The replicas' alarm says that it differs.
- A stolen key that is retired before anybody knows of the theft was first left open. [Copies now name the keys that they rest on](bugs/ad-5-key-retired-before-its-revocation.md).
- By reading: a thief with a CA's key and a member's could certify the stolen key under the next key's identifier. Stores would then go on heeding its revocations of hosts.
- What an earlier release publishes from a folder that this one has written does not count as said.
