# TR-35: A host whose save hung said nothing, and could not be closed

- **Found by** an independent model tester, by reading.
- **Showed as** no alarm while another process held the lock on a host's folder, although a ban was not saved. Each further piece of news left a thread waiting,
  and closing the host waited for all.
- **Cause.** Only a write that had ended could fail.
- **Fix.** One that has taken 5 s counts as failed, so the usual alarm stands. No other starts until it ends, and closing waits no longer than that.
- **Cost.** A host that is closed on a disk that slow may not have saved its last news.
- **Test.** `a_host_says_so_while_saving_a_ban_hangs_and_can_still_be_closed`.
