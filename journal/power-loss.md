# A group loses its power

**The question.** A killed process leaves its writes in the page cache, so no test on one machine shows that a group syncs all that it confirms. Does one that loses its unsynced writes, on one, two or all three machines, keep every outcome?
Four machines answer that: one for each seat, and one for the network, the clients and the application.

**It does.** Each seat's machine ran a seat of the paying group and one of the receiving group, so every loss hit both. The code is that of d8630276.
The application had no ledger and counted every hand-over, so that nothing could hide a second one. Sixteen clients asked any seat, and a quarter of them stored their messages.
At the end they asked for every key again, and repeated each one that had been acknowledged.

| | Keys; stored | Booked twice | Acknowledged and not booked | `not_sent` and booked | Changed or forgotten | `not_sent` | Still `unknown` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 24 losses in 160 s: 13 of one machine, 7 of two, 4 of all three | 29,582; 8,564 | 0 | 0 | 0 | 0 | 23, none stored | 26 |
| Control: `fsync` and `fdatasync` do nothing, and all three lose power once | 1,914; 645 | 5 | 0 | 1,095 | 1,548 | 1,095 | 0 |

The machines are virtual, and a loss drops what was written without a sync; it tears no block. They came back after 1 or 2 s.
All payments paused for 1.4 to 2.0 s ten times, about once for each loss of two or three, and otherwise for at most 0.9 s.

Of the 26 unknown keys 10 had been booked, and 7 were stored. Without a ledger, that is what becomes of a hand-over that is open when its seat dies; I did not trace each one.
