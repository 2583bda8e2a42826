# GW-100: A void gave a paid key a second verdict in the receiver's audit record

- **Found by** an independent model tester, whose senders lost their logs and then deleted keys that had been paid through a ledger.
- **Showed as** a second `acknowledged` line, with no digest, for each of 3,106 keys. Each was booked once, and every reply was true.
- **Cause.** Such a void names no message, so the gateway asks the ledger. It then took the answer for known only if the deadlines matched, and a void of every try has its own.
- **Fix.** A request that names no message is about any verdict that the key has.
- **Test.** `a_void_of_a_paid_key_is_told_so_and_adds_no_record`, which failed before. The tester's run was not repeated.
- **Left.** Another instance of the same ledger, or one that has forgotten the key, has no record to compare with, and writes a line.
  It cannot know whether the first instance lived to write one, so leaving its own out could leave a verdict with none. `known_issue_two_instances_of_a_ledger_have_one_line_between_them` shows it.
- **Closed** by [following the log](../following-the-log.md). That line stays, and says `second_hand`. `of_the_instances_of_a_ledger_only_the_first_has_the_verdict_at_first_hand` replaces the expected failure.
