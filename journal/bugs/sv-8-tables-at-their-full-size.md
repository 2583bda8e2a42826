# SV-8 to SV-10: What is left with 24,576 BICs and 100,000 revocations (open)

- **Found by** the model that fixed SV-1 to SV-7, with `test_tables_work_at_their_full_size` (`--full`, expected to fail). Its 24 replicas, 8 routers and hosts shared four cores of a busy machine, and each column is one run.

| With 24,576 BICs, and round trips of 150 ms | No earlier revocations | 100,000 |
| --- | --- | --- |
| `name show`, `publish`, `withdraw`, `pki pull` | 2.9 to 5.1 s | 2.9 to 4.7 s |
| `host grant`, `paths` | 0.1 and 0.6 s | 0.1 and 0.8 s |
| `send` by address, and by name | 0.6 and 3.2 s | **Both miss their 5 s** (SV-8) |
| Payments refused for a new root, of 120 | 0 | **15**, and 0 after one more change (SV-10) |
| Payments refused without replicas | 0 | 0 |
| A revocation binds a host without replicas | In time | In time |

## Fixed on the way

- Each `/metrics` and `/health` hashed every revoked key for `/status`, on the replica's own thread. Requests piled up, and one took 30 s. That list is now made only for `/status`, on the thread that serves it, and `/metrics` took 0.04 to 0.8 s.
- Each start or end of any certificate went through every revocation. A member's are now reviewed only when its keys have changed.
- `paths` and `ping` verified all revocations, and need none. A store that forgoes them accepts no grant.

## Open

- **SV-8: a host's start verifies every revocation,** at about 0.1 ms each. It answers nothing wrongly meanwhile, but a short `tessa send` runs out of time from about 35,000 on.
  Holding them unverified until a grant matches was thought through and not built: a forged copy would keep the real one out under the same id. Asking for one member's revocations when its first grant is seen would do, and changes the handshake.
- **SV-9: a replica took 16,384 pieces from a neighbour in each round.** It now [takes all at once](sv-9-many-revocations-came-in-rounds.md), but its hosts do not wait for that.
  Comparing again at once would spend the link's budget on lists, which have 1.6 MB each. The flood needs the spans of [SV-1](sv-1-revocations-among-many.md). Not tried. `known_issue_a_replica_asks_at_once_for_all_of_20_000_pieces_that_it_lacks` shows the limit.
- **SV-10: a new root stopped payments by name for about 7 s** in one run with 100,000 revocations. The first tick after they had come reviewed them all, in every process at once.
  A revocation that has just been verified no longer calls for a review, and the one run since refused nothing. One run each does not prove that this was the cause, so it stays listed.
- The digests of spans are XORs, like the flood's. A member that signs about 130 chosen revocations in the moment when a host loses its replicas could make them cancel another's. That was only reasoned.
