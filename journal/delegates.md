# Cores ask one delegate in each domain for reports

## The problem

A core with lookups to answer needs a recent report of every member. It asked its own domain's cores, and one core of
each other domain, a different one each round. Where any report was over 1.6 s old, it asked all cores of that domain.

On paper that is linear. With 78 cores, on a starved machine, the counter showed 1.9 million questions in 200 s, about 10,000 a
second where we expected 1,550, and the cores' speakers took 2 cores. Two things made it quadratic:

- The fallback fed itself. A slow machine makes reports old, old reports make every core ask every core, and that slows the machine.
  One dead member did the same to its domain for 1.7 s.
- The rotation opened a connection to every core, and kept it: 6,006 of them for 78 cores, and 39,800 for 200.

## Options

| Option | Verdict |
| --- | --- |
| Cap the fallback at a few more cores | Not built. A core knows only the members that report to it unless it has lookups of its own, so a quiet domain would stay unvouched |
| Ask one core, which asks the rest of its domain on demand | Chosen |

Each asker has its own fixed order of a domain's cores, so the load spreads and the connections stay. A second is asked after 0.4 s
of silence. A core that the delegates have no news of, as when a domain is parted, is asked directly. Old reports now double
the rate of questions, and no longer multiply it by the number of cores. With six domains of 13 cores, a core dials 17 others in place of 77.
That is counted from the rule; we did not measure the change by itself at full size.

## A test that passed by luck

The extra hop made "no healthy link drops out when every speaker dies at once" fail. We first guessed that the hop had used up the margin of
the 3.3 s, and made cores ask faster. It failed worse. A trace showed that the two designs differed in one question, asked
before the deaths. So we moved the deaths through the rounds of reports, in 17 steps of 100 ms:

| | Steps with an unvouched link | Answers that lacked a healthy segment |
| --- | --- | --- |
| Rotation | 12 | 74 |
| Delegates | 8 | 16 |
| Delegates, and the rule below | 0 | 0 |

The test had been sitting on one of the five good steps. A server whose cores are all silent went on answering for as long as any one
report was fresh, and left out the links whose reports had lapsed. But those lapse because the source is silent, which says nothing about the
links. It now answers busy from the first lapse. The test runs all 17 steps.
