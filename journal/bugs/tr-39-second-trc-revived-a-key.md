# TR-39: A second TRC gave a replaced key its 6 s again

- **Found by** an independent model tester, trying [TR-37](tr-37-late-news-gave-sessions-longer.md).
- **Showed as** payments under a root that had ended 21 s before, at a host that had slept through two updates.
- **Cause.** The 6 s counted from the latest TRC, whichever had ended the key.
- **Fix.** They count from the key's own end, as for paths. Paths were also judged up to 1 s later if only the earlier TRC was overdue; that has no test.
- **Cost.** None known.
- **Test.** `a_later_trc_gives_a_replaced_key_no_more_time`. The script held with and without its trigger, and is gone.
