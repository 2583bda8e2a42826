# TR-28: Two replicas of a CA replaced each other's roster for ever

- **Found by** profiling a starved lab that stayed busy after a rollover, with nothing left to do.
- **Showed as** cores' replicas using four times their usual processor time to the end of the run. The number of trust pieces stood
  still, while every replica in the network went on checking 7 to 14 trust signatures a second. It is one cause of [KN-2](kn-2-new-keys-collapse.md).
- **Cause.** Since [OP-8](op-8-ca-on-a-standby.md) a standby issues too, if the speaker's chains have not come in a second. Two
  replicas that issue in the same second make the same certificates with different signatures, and each keeps its own. A roster lists
  the signatures too. So each replica found the other's roster wanting and signed anew, and each roster went to every replica
  and host, which judged their segments again. It takes no starvation where only the standbys have the CA's key.
- **Fix.** A roster is replaced for unlisted chains only by a replica that has just issued some.
- **Cost.** Chains that the surviving roster does not list are checked one by one.
- **Test.** `two_replicas_that_issue_in_one_second_do_not_replace_each_others_roster_for_ever`.
