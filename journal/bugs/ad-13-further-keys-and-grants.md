# AD-13: A move to a further key cut off the member's hosts

- **Found by** an independent model tester.
- **Showed as** a gateway that could not pay after the runbook, which says that hosts need nothing.
- **Cause.** A grant has only the keys of its day, the manual lacked the step, and nothing recorded which keys had signed.
- **Fix.** The manual has the step. The member's folder keeps each host's last grants, and `keys`, `export` and `doctor` name the hosts that a key has not signed for until they are granted again.
- **Not chosen.** To refuse `export --next`: that would stop the answer to a theft. Nothing can sign for the operator, since grants travel by the operator's own tools.
- **Left.** Grants by an earlier release are not on record.
- **Cost.** One more file for each host.
- **Test.** `hosts_that_a_further_key_would_cut_off_are_named_until_they_are_granted_again`.
