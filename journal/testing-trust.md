# Trust and policies, tried from the manual

## The question

The holes in restores, revocations and policies had just been closed ([chained-acts.md](chained-acts.md),
[lasting-revocations.md](lasting-revocations.md), [both-ends-policies.md](both-ends-policies.md),
[news-from-other-members.md](news-from-other-members.md)). Does that hold for an operator who has only the manual, and do the new refusals
lock anybody out? This check was made apart from that work, at commit 92f7ef6e, on real processes in network namespaces, beside release 0.3's
binary. The steps are the manual's. The code was read to choose orders that its tests lack.

## What was run

| What | Count | Result |
| --- | --- | --- |
| The commands of joining.md and runbooks.md, with machines' folders apart from the exports, and a payment after each section | 13 runs: today's text; 0.3's text on today's binary; folders that 0.3 wrote, in the given order and in 6 shuffled ones; and with 0.3 for the house, the bank, all machines, or the `pki` tool | All ran |
| Two copies of a CA's folder that each act, and are then joined | 49 pairs of 7 acts | 45 held. The 4 with two new CA keys are U4 |
| A command is killed, or its disk is full, at each rename, and it is then repeated | 122 interruptions of 9 commands | All recover, 4 by the step that the refusal names. In 2 a repeated `retire` retires twice (U7) |
| One file of the own folder is missing, cut or another member's while commands run, and then comes back | 24, and 2 with a TRC | The 24 recover. Where a wrong secret had been exported, it stays. The TRC is U5 |
| A host's revocation against a cut-off member, a ban, paused payees, paused replicas, a reset, three changes of key, and one that 0.3 signed; most with a restore and wiped stores | 7 orders, with three replicas a member | The host never paid again |
| Three replicas: a stale folder on one, a dead machine replaced, one back on 0.3 and up again, a reset and two restores | 1 run | Held |
| Two CAs: two changes of every member's key, with both CAs and a member restored in between | 1 run | Held |
| An administrator who is not root, beside another user's `data/` | 10 commands | Held |
| A gateway whose replicas are killed, paused or cut off; at a leaf, a core, and in another domain; under a parent on 0.3; with a link cut, a policy, or a paused informant | 14 runs | A revoked or banned payer's last payment was 1.0 s after the command at most. In the 8 runs with a steady honest payer, none of its payments failed unless the gateway was restarted |
| Policy files, with `extends`, merges, aliases, duplicates, `options` and sequences, on both releases | 40 | None lifts a denial. 0.3 took 10 that did. One that only added a denial to a merged rule is refused too, as the changelog says |
| Both ends' policies in a tunnel, by counters on the five links: sequences, interfaces, reloads, restarts, a cut, a pause, 0.3 at either end | 26 steps, and 4 runs with a server that pushes | Held, but for U8 |
| 60 MiB through a tunnel, with 2,000 entries in each end's policy, in turn on a busy machine | 4 each | 0.3: 102 to 108 MB/s. Now: 87 to 112 MB/s, with the same CPU time. The first byte comes about 25 ms later, for the statements |
| `paths --fresh`, `doctor` with a router that has no pages, six wrong clocks at a host | 3 runs | Right, but for U9 |

## What was found

| Id | What happened | Now |
| --- | --- | --- |
| U1 | With folders of 0.3, the restore runbook put stolen secrets and an unenrolled member back, with exit 0. `catch-up` found no export, and no chain guarded them | Mended in ac9250d0 |
| U2 | A machine's backup with no chain was unpacked over its folder. The replica ran on the stolen keys beside a chain that knew better, and said `ok` | Mended there for replicas. For routers later, [as far as can be](bugs/op-94-router-on-replaced-secrets.md) |
| U3 | "A member's own folder", begun from a backup: the `catch-up` that `export` asked for put the stolen forwarding key into the fresh folder | Mended in ac9250d0 |
| U4 | After two copies had each made a CA key, `export` asked for `catch-up` for ever | The same |
| U5 | One failed command, while the base TRC's file was damaged, made an update the base. With the file back, no step that the refusal named let the folder be exported | The same |
| U6 | `catch-up` took a stale machine of 0.3 for the newest, and brought its replaced secrets back | The same, and e6f1f38d where `master1.key` had been dropped |
| U7 | `retire` failed on a full disk after it had taken effect, so a repeat retired a second key. `pull` called a whole backup of 0.3 behind | Mended in ac9250d0. A `retire` that is killed just then has still taken effect |
| U8 | A tunnel's end reloaded a policy that left no working path. Its far end could not be told, and pushed data through the forbidden network for 40 s, with no word in a log | Mended in 2bd4d9df: the connection is reset |
| U9 | For the first seconds after a router with no pages has hung or stopped, `doctor` finds no fault. From 5 s on it names the router | [Mended later](bugs/op-95-doctor-missed-a-hung-router.md) |
| U10 | From the fix of U6: an operator who obeyed one refusal at a time could not export the CA, since `catch-up` passed over its folder once the router's had a chain | Mended in e6f1f38d |
| U11 | From the fix of U1: "A member's own folder" stopped at `export replica` on folders of 0.3, with all keys already revoked. One of the six shuffled orders showed it | The same |

Each find's script was run again after its fix. The 13 runs of the manual and the 49 pairs held at e6f1f38d. The interruptions and the tunnel's steps were last run at ac9250d0, and the other rows only before the fixes.

What broke the chain came mostly from outside: folders with no chain, files that change under one, and a
runbook that starts a new folder from an old one.

## Seen, and not counted as faults

- A gateway that restarts while its replicas are down has no paths, so it asks no other member. It takes no payment from another member, revoked or not, and raises an alarm.
- A ban and a key's revocation were lost when an off-line folder from a backup replaced the root, and then every store but the banned member's was wiped at once. 0.3 does the same.
  With 6 s between the wipes both stayed.
- The first connection was reset when it came within a second of its far end's upgrade from 0.3. After 10 s none was.
- A host whose clock is 600 s behind raises the right alarm, but its payments ask whether the domain is admitted.
- A restore brings back the backup's `topology.json` without a word, even a dead replica's address. The runbook says to back up after each change.
- `options` and duplicate keys are refused in the YAML library's words, which name the line but not the cure.

## Wrong guesses

- That a restored folder, on replacing a root, would sign its old `--lift` again and so undo a later ban. It does not.
- That a stated policy would be read in the wrong direction for interfaces or sequences. All seven pairs took a path that both allow.
- Two first results were the scripts' own faults: one looked for a saved ban under the wrong name, and one counted the paths that `tessa paths` lists as rejected.
- That 3 packets on forbidden links, once, after a restart were a leak. Control traffic has that size too, and 30 more restarts showed none. It was not proved.

## Not tried

The theft of a root's or a CA's key with a thief at work (only TR-46 and TR-48 do that); anything that takes hours, such as expiry, or a host whose ways end
while its replicas are down; more than six members; lying informants; power loss, as opposed to a kill; and speed on a quiet machine.
