# The lab's hosts took more memory than in 0.2

- **Found by** the project's own runs at full size, which took about 2 GiB more.
- **Cause.** The lab gives hosts their heaps in huge pages. A host now has a thread for its log, and at times one that saves, and each got a heap of its own: 2 MiB a thread.
  That is 0.8 GiB a thread at full size. Besides, a router takes 330 KB more and a replica 150 KB, which adds up to 0.45 GiB.
- **Fix.** A lab's host has one heap. The default lab went from 298 to 251 MiB, where 0.2 takes 228. Full size was not measured again, and no test checks it.
