# AS-1: A failed sync of the audit file was retried, and its log then dropped

- **Found by** an independent model reviewer of what the code assumes of the system.
- **Showed as** 98 of 100 acknowledged payments without a line after a remount, on a thin volume whose pool had filled
  briefly.
- **Cause.** Linux reports a failed write-back once. The second sync succeeded without writing, and the checkpoint replaced
  the only durable copy.
- **Fix.** No sync is tried twice. Lines stay in memory until the audit file's sync has succeeded; after a failure the file
  is cut back to its mark and written again, and a log that failed is replaced. A start writes again whatever follows the
  mark.
- **Cost.** The audit file is synced after every batch, though after the batch's replies. The log has version 2: version 1
  is read, but release 0.2 refuses a log of version 2, which is left only by a crash or a failed stop.
- **Tried.** Marks at first said only "all above is taken". The simulated power cut lost one such mark and kept a later one,
  which doubled a line. Now each mark says how far the log is taken.
- **Test.** The three tests of orders in `audit/tests/orders.rs` run the files on a simulated disk that fails as Linux's do:
  every order of five of 14 events, each of six faults at each system call of every order of four, and 50,000 long
  histories. The script now keeps paying while the pool is full, since an idle gateway has nothing left to sync.
