# What a release keeps of earlier ones, and how CI shows it

## The problem

The code served peers of 0.1, 0.3 and the build 4f7809c1, in some twenty places. The 14 tests for that all skipped in CI, since nothing built those releases. So no upgrade was tested at all.

## The rule

**Stored data opens for ever. Only the last release works beside this one.** That is now 0.4, 7ac72b3e.

| Option | Why not, or why |
| --- | --- |
| Keep every shim, and build every release in CI | Three more builds of about 10 CPU-minutes, and mixed pairs that nobody runs. 0.1 cannot be rolled in any case |
| Commit the last release's binary | 30 MB for each release, for one platform |
| **Build the last release from the history, and keep it in `~/.cache`** | One build for each machine. A shallow clone gets a warning and skips |

## The tests

`test_rolling_upgrade_loses_nothing` upgrades 15 routers and replicas, two hosts and four gateways in turn, under 160 payments a second and three open tunnels. A run books about 8,300 payments.
`test_all_that_the_last_release_stored_opens_whole` kills everything and starts this release on what is left. Of the 14 old tests, 13 now run against 0.4. That of 0.1 went, with OP-18.

- The rolling upgrade held in 9 runs of 9. A build that demands one field which 0.4 does not send failed it, with 711 payments `not_sent`.
- One of the old tests failed 2 runs of 12 on its even split, once with all 40 payments at one instance. Its set-up waited for the payer to know a name, but not for the instances, and one that has yet to hear it is passed over for a second. It now waits for all.
- XT-3's expected failure holds with 0.4, whose grants leave the note that 4f7809c1's did not.

## What went

| Shim | For |
| --- | --- |
| The tunnel's `--allow-unbound`, and opening by a plain message | Far ends on 0.3 |
| A call without `until`. It is now unreadable | Payers on 4f7809c1 |
| A core's answers to registrants that do not know `unsaved` | 0.3 |
| A standby CA that goes by its store beside a silent sibling | Earlier builds |
| Repeating missed TRCs on one connection every 3 s | 0.3, which dropped late answers |
| Ending a rollover's turns for a host that would not wait | Hosts on 0.3 |
| Taking a sibling that says nothing of its routers to miss them all | 0.2 |
| Two commands' second question, `pull`'s excuse for replicas without names, and the doctor's guess at a drain | Replicas on 0.3 |

## What looked like a shim, and stays

| What | Why |
| --- | --- |
| Sending `takes_unsaved`, `has_heard: false`, the mark on a host's list, and an empty `Have` to a command | 0.4 takes a peer without them for 0.3. They can go once 0.4 is no longer the last release |
| Ending the turns for a list without the mark | 0.4 leaves it out to pass a hurry on |
| Seven days for a key whose `until` is all ones | 0.4 sends that in a void for another log, and its logs hold such records |
| Taking "not taken" before a ledger for doubt | It costs no line. No call tells a receiver's build, so without it a forgotten 4f7809c1 would cause a false `not_sent` |
| Plain messages to a peer that takes no calls | The library is such a peer |
| Naming a peer on another version of a protocol | It serves later versions too |

## Readers of stored data

| Reader | Real fixture |
| --- | --- |
| Stores of version 1, and 0.1's folders | `control/tests/written-by-0.1` |
| Decisions of 0.2 | `control/tests/decided-in-0.2` |
| Audit files of 0.2 and 0.3 | `gateway/src/audit/tests` |
| Exports without a chain | `tessa/tests/written-by-0.3` |
| Logs of version 1, records of versions 1 and 2 | `gateway/src/log/tests/4f7809c1` and `7f9b182a` |
| All of 0.4 | Written anew by 0.4 in each run. **Commit a copy before the next release takes its place** |
| A version 1 log's tag | `4f7809c1/quoted`. Git keeps no extended attributes, so a file has its name |
| Keys in quotes | The same log |
| Revocations without an address | `control/tests/revoked-through-0.3` |
| A replica's names from before claims | `control/tests/names-of-4f7809c1` |

## A second reading

A model that had written none of this read what went against 0.4's source, and found no peer or stored file that relies on it.

- **Missed TRCs go once on a connection.** An answer from an unproven peer is held and not dropped, and a TRC is taken whatever the clock says. If a later piece is refused, the next question names other TRCs, and so is answered.
- **Four tests had lost their point,** since 0.4 does not write what they were about: those of WT-4, OR-1, KO-1 and XT-3. Their rules now have tests that make such data by hand, and those for WT-4 and KO-1 failed with their rules taken out.

## A race in the names test

`test_names_pass_members_on_the_last_release` failed in one CI run of three. It paid from a member for which it had not waited to hear of the name. With its opening alone, that showed in 1 of 192 runs:
the payment was `not_sent` 0.16 s after the name was published, and the member knew it at 0.17 s. A change may take 2 s to arrive. The test now waits for that member as it does for the others, and asserts what it did.
It then held 96 runs of 96. A model that had not written the change read it, and found it as strict, but that neither form checks the 2 s.
