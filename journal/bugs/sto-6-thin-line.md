# STO-6: A large answer never arrived over a thin line

- **Found by** an independent model tester.
- **Showed as** a lookup that was still busy after 40 s, in which its 19 KB had crossed the line a dozen times.
- **Cause.** A member was given up after 1.8 s without a whole reply. The answer was dropped when it came, and asked for
  again.
- **Fix.** The connection reports each further 512 bytes of an unfinished message, and that counts as being heard.
  Retries meanwhile join the open question. A host had the same fault with its replica, and has the same fix.
- **Test.** `tests/system/lookups/test_large_answer_crosses_a_thin_line.py`, and `a_long_message_shows_progress_until_it_is_whole` for the connection.
  `a_replica_is_waited_for_while_its_answer_keeps_arriving` for the host.

## The second fix: throw away nothing that has crossed the line

The system test still failed 3 runs of 400, and 29 more took over 10 s in place of 5. A build that logged each answer, time-out and hang-up showed two causes.

- **A late answer was dropped.** A lost packet stops the message for 1.8 s, and the question is given up. Its answer then came whole, was dropped, and had held up the next copy meanwhile.
  A replica now takes such a set, dated from its own question. Hosts do not, since they trust a replica's verdict on links only while it is fresh.
- **Registration hung up.** Its reply waited behind the long message for 5 s, so it closed the connection, and the message was lost with it.
  The new handshakes then filled the line: one run lost ten connections in 32 s. Registration now waits while a long message arrives, for up to 60 s.
- **Wrong guess.** We took the first for the whole cause. With it alone mended, one run of 324 failed, and all but two of those over 10 s had lost their connection.
- **Measured.** With both, none of 600 runs failed, at a load of 50 on 32 cores. Five took over 10 s, and the longest 12.3 s.
- **Left.** Rival handshakes are not paced by what a line carries, so a connection that is lost on a full thin line is slow to return.
- **Tests.** `a_set_that_comes_late_is_taken_once_and_dated_from_its_own_question`, `a_core_is_not_left_for_an_unanswered_registration_while_a_long_message_arrives`.
