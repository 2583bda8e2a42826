# TE-1: the original of a moved log pays what a group on its copy has called `not_sent` (open)

**Found by** a model tester who tried TB-3's fix. It repeated in 3 runs of 3, and 9b4edb0d has it too.

**How it showed.** A lone gateway stores a key. Its log is moved to other addresses with `--new-id`, and a group is founded on the copy. The operator settles the key there as `not_sent`. The original is started again, with all replicas up, and the key is booked. Without the founding, the original is refused.

**Cause.** `Log::take_over` needs the links to the replicas, which only a lone log has. A group's seats make links of their own, and those end only the log's present id. It is TB-3's cause at a second place.

**Not tried.** The seats could also end the last former id. A copy that is founded on would then never count as only tried out, which the manual would have to say. Or `take_over` could be given the seats' links.

**Test.** `tests/system/groups/test_group_on_a_moved_log_ends_its_original.py`, an expected failure.
