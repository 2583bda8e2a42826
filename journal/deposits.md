# Neighbours keep what a member has given up

## The problem

The [chain of acts](chained-acts.md) lives in a member's own folders. With all of them lost, a backup brought back stolen secrets and unenrolled members in silence.
After a trust reset it brought back the abandoned roots, and so undid every ban since ([OP-49](bugs/op-49-restore-undid-a-trust-reset.md)).

## The options

None was measured; they differ in whom they believe.

| | Why, or why not |
| --- | --- |
| Take a new base on the neighbours' word | A member with one parent would trust whatever that parent says |
| The old voters sign the new base | That is sound, and the script would hold. But a domain resets its trust because it has lost them |
| Follow the member's own signed "I trust this base" | The thief of a key could replace the member's roots from afar |
| Neighbours keep the id of the last act | It shows that something is lost, and not what. Nothing could end the refusal but a switch that says "never mind" |
| Neighbours keep the whole chain, and `catch-up` takes it | The thief of a replica could enrol keys at the CA. It is also half a MB for each CA |
| Flood it as trust material | Neighbours on 0.3 would never reach equal digests. And a restored replica verifies nothing under the new base |
| **Neighbours keep the member's signed word on what it has given up** | Chosen |

Our wrong guess was that the member's own signature is no use since a thief may have made it. That holds only for a word that *grants*. One that only takes away gives the thief
nothing new: with the same key he can declare all the member's links down. So the restored member stops trusting the old base on its own word, and the operator still fetches the new one from a voter.

## Design

A *deposit* has the base's number, a mark for each replaced secret and each unenrolled member, and the last act's id and time. It is held against the folder's files, not its acts.
So the refusal names each step, and ends when those are taken, though the lost acts never come back.

| The backup has | The replica | `pull`, `export`, `catch-up` |
| --- | --- | --- |
| An abandoned base | Alarm. It gives hosts no more trust material and says `unsure` | Refuse, and name `trc publish --reset` |
| An unenrolled member | Alarm. Its CA issues nothing for it | Refuse, and name `unenrol` |
| A replaced secret | Alarm | Refuse, and name `keys --replace` |

- The replica does not exit, as it does for its own `data/`. It must run to learn that the deposit's key has been revoked, and to tell the commands.
- Commands verify the deposits themselves. After a change of key, only the own folder has the key that signed.
- A neighbour keeps the last four, since the restored member deposits too before it has read the answer. Only the latest that the folder is behind is heeded. An earlier one would
  call a member unenrolled that had been enrolled again.
- A member that has given up nothing sends nothing. Otherwise it is one signature for each reload, and a message of some 200 bytes plus 16 for each mark on each connection over a link.

## What cannot be known

- Deposits are on the neighbours' disks, and made again on each connection. None is left if all neighbours' replicas that had one lose their disks while the member is gone, or if they all run 0.3.
  Then no running process knows the lost acts. A trust reset still shows as a conflicting TRC, with an alarm: that is just what a lying neighbour would show, so it must not stop the member.
- A key that was made after the backup has no root that the backup trusts, if trust was also reset. Its word cannot be told from a neighbour's forgery.
- Until a neighbour is heard, which takes a link, the restored machines run on what they have. Replaced secrets stay in use until the operator has taken the step.
- What a lost act *granted* is not told: an `approve` must be repeated from memory, and so must an edit of the configuration.
