# Huge pages do not make a wake-up cheaper

## The problem

On the 32-core virtual machine, one wake-up of an idle router costs about 75 µs and one of an idle
replica about 100 µs. The design had assumed 15 µs. A profile of an idle 420-member lab is flat, and
its top entries are trivial functions that happen to be the first touched on their page:
`epoll_wait`, `clock_gettime`, a one-line closure. That looks like TLB misses under nested paging.

## What we tried

Two idle 140-member labs side by side, twice 5 s each, with the binary linked at 2 MiB alignment and
its code collapsed into huge pages (`MADV_COLLAPSE`; `FilePmdMapped` confirmed it):

| | µs per router wake-up | µs per replica wake-up | Private memory |
| --- | --- | --- | --- |
| Ordinary pages (420 members, a few minutes earlier) | 74, 76 | 97, 113 | |
| Code in huge pages | 77, 85 | 106, 110 | 1.2 GB |
| Code and heap in huge pages | 78, 84 | 103, 106 | 6.3 GB |

The ordinary lab of the same size failed to start through a mistake in the script, so the first row
is not a like-for-like control. No gain of the size that we needed could hide in that difference.

## The choice

Nothing was kept. Our guess is that the host backs the guest with small pages, so the guest's page
size cannot widen a TLB entry. The only lever left is to wake less often.
