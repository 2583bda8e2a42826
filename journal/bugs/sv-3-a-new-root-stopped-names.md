# SV-3: A new root stopped payments by name

- **Found by** a model tester, on b8d33ca1.
- **Showed as** 507 for 4 to 18 s after `trc publish`, with 1,400 to 4,060 BICs in the domain and 150 ms between cores.
- **Cause.** A new root signs every BIC again. A follower fetched 32 entries a round trip, and took no word until it had all that was offered before.
- **Fix.** An offer carries a digest of what its entry says, and word waits only for offers that say something new. Those are fetched first. Up to 64 `want`s are open, within the 1 MiB that one could bring before.
  A folder's files are written 64 at a time, since `trc publish` saves each BIC before it hands any over. A replica charges a command nothing for entries that it holds, so `trc publish` can be repeated.
- **Tests.** `word_waits_for_a_move_but_for_no_bic_that_is_only_signed_again` and `ten_times_as_many_bics_take_one_more_round_trip`: 4,000 BICs take 3 round trips, where they took 126.
  With `--full`, `test_many_names_outlast_a_new_root`.
- **Cost.** An offer has 51 bytes, where it had 35. A link to 0.4 is as slow as before.
- **Not chosen.** Going by the seal's digest of owners alone: a seal counts for 6 s and word for 5, and it says nothing of the lists of services.
  One digest of what a whole table says, as a host without replicas uses: a move amid a rollover would wait for every BIC.
