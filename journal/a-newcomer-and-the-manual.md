# A newcomer, and a shorter manual

The tester was a model that had written none of the product. It had read the manual, and then typed what that said, as a plain user in an empty folder.
It had the Debian package, unpacked, and then the tarball, both made by `packaging/package` from 8829f26e. It did not install either as root, and started no unit.
The machine was shared with eight compilers, so no delay here is a measure of the product.

## Install, pay, grow a group, cut a link

| Job | What happened | Now |
| --- | --- | --- |
| Install | Both packaged ways needed root, although the first payment needs none | `install.md` unpacks the tarball anywhere |
| Pay, and repeat | As the page says, at the first try | |
| Cut a link | Acknowledged. The reply listed four paths, two over the cut link, where the page promised "the other carrier" | The page says that `paths` lists all that were tried |
| Grow a group | **Failed.** The page had one command, with made-up addresses. Translated to the lab, seat 1 refused to start: seats 2 and 3 had made the folder know of other logs, so it needed `--state`. The refusal said so | `groups.md` has "Try it", which goes on from the first payment and kills a seat. A test runs it; 20 of 20 passed |

The group's command also named a `--state` that a gateway started by the manual does not have. It names none now.

## The operator's and planner's jobs

On 66 members, twice, with 2% loss one way on an idle link of a bank:

| Job | Result |
| --- | --- |
| `doctor` | Named the link and its direction after 17 and 18 s, as 1.4% and 3.7%. The page warns that ten packets give a rough rate |
| `TessaLinkLossy` | Fired after 25 and 24 s. The page said only to "have Prometheus scrape" the lab. The obvious configuration also scraped 66 hosts that run only under load, each a pending `TessaDown`. The page has the commands now |
| `paths --probe` | 14 s for 50 paths or more. "The bad link is the one that the lossy paths share" meant comparing 28 lines by eye. **The command now names those links,** and named just the right one |
| A host's log | Both lines across a cut. "A to B" looked like a direction, but the ends are sorted. The page says so |
| The map, in Chromium | Drawn in 1.9 and 3.4 s. Chose two members, cut a link, saw the move; 60 frames a second |
| `what-if` | As the page says, in 0.1 s |
| `compare` | The page's recipe, five runs of each on the built-in scenario: nothing marked. Under that load the longer batching wait was within the scatter |

On 420 members and 5,250 links, once, by a script of the manual's commands, on 32 cores with no compiler running:

| Job | Result |
| --- | --- |
| `lab up peak-cut --ui` | Ready in 28 s |
| `doctor` | Named the link and its direction after 12 s, as 1.3% |
| `TessaLinkLossy` | Fired at both ends after 23 s, with Prometheus scraping all routers and replicas. No other link had one |
| `paths --probe` | 14 s. 12 of the 13 paths over the link lost requests, and none of the other 37. It named two links: the right one, and the next, which all 13 cross too |
| A host's log | Both lines across a cut of 5 s, and all 58 payments were acknowledged. **It also named a sound link,** two hops past the lossy one on the fastest path. That is not traced and has no test; the page and the known issues say so |
| The map | Drawn in 1.9 s, at 60 frames a second. A cut from the page moved the traffic, with 199 ms at worst and no failure |
| `what-if` | 0.7 s, with one member failed |
| `compare` | Only one run against one, at 1.4 and 2 million a second, where it said `UNEQUAL LOADS`. It refused a report of another scenario. Sets of three were not at hand |

**`compare` set runs of different rates side by side in silence.** A report does not record its rate.

| Option | Against |
| --- | --- |
| Record the rate, and refuse as for another scenario | Earlier releases' reports lack it, and they are what one compares with |
| Refuse if `messages.offered` differs | A killed sender offers less, so runs of one scenario could be refused. And two rates can be what the user means to compare |
| Say so in the last lines, and in the JSON (chosen) | The exit code ignores it |

It says `UNEQUAL LOADS` if the counts differ by 2% and by four standard deviations.

## The manual's length

It had 71,800 words by `wc -w`, and this pass left 58,600, before the release's last features added theirs. The aim was two thirds of 59,000, which is 39,300, with no fact lost that a user needs. **That aim is missed.**

An earlier pass had shortened it by compressing sentences, which made it hard to read. This one asked of each passage who would act on it.

| Cut | Example | Where it is now |
| --- | --- | --- |
| What a process decides by itself, and no peer relies on | When a replica "limps"; which hub is dialled after how long; how the gateway counts an application's workers | The code, and its entry in this journal |
| Tuning values | The probe's pauses, a tunnel's window | The code |
| What an error message says when it happens | The table of who refuses which restored folder | The message, which names the steps |
| Earlier releases' entries in the changelog | 7,500 words | `git show 7ac72b3e:CHANGELOG.md` |

`git show 8829f26e:docs/reference/protocol/PAGE.md` has each page before the cut. No test checks that a needed fact was kept; that is one model's reading.

Two ways to reach the figure were rejected. Moving the wire and stored formats beside the code would only have moved 15,000 words out of the count. Cutting the
gateway's rules on restarts and snapshots, or the known issues, would have hidden when an outcome can be wrong.
