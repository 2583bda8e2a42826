# NM-2: A BIC's former owner was paid as a partition ended

- **Found by** an independent model tester.
- **Showed as** 7 payments in 0.4 s to the former owner, from a payer that had been cut off together with one of its cores.
- **Cause.** Names lapsed only while all of the payer's own links were down, and payments cross a returned link sooner than names.
- **Fix.** A name is used only while its owner and half of that domain's cores have been in reach for 5 s. See [Names across partitions](../names-across-partitions.md).
- **Test.** `tests/system/names/test_former_owner_is_not_paid_as_links_return.py`, `tests/system/names/test_former_owner_is_not_paid_as_a_partition_ends.py`, `tests/system/names/test_former_owner_is_not_paid_by_a_host_without_replicas.py` and `tests/system/names/test_former_owner_is_not_paid_from_behind_dead_replicas.py`, and `directory/tests/reach.rs` in the endpoint.
