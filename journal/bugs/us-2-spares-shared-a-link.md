# US-2: A spare was reported where one cut stopped all payments

- **Found by** a model that tried the product as an operator.
- **Showed as** `tessa_spare_paths` 1 for a member with one link, so `TessaNoSparePath` missed the case that it describes.
- **Cause.** The gauge was the number of usable paths less one, whatever they shared.
- **Fix.** It is their number less those that cross the link which most of them cross.
- **Not counted.** Routers and networks that all paths share. A member with one router would always read 0, and learn nothing of its links.
- **Tests.** `tests/system/health/test_no_spare_is_reported_behind_one_link.py`, which failed before, and `spares_are_the_paths_that_the_worst_cut_leaves`.
