# STO-6: A large answer never arrived over a thin line

- **Found by** an independent model tester.
- **Showed as** a lookup that was still busy after 40 s, in which its 19 KB had crossed the line a dozen times.
- **Cause.** A member was given up after 1.8 s without a whole reply. The answer was dropped when it came, and asked for
  again.
- **Fix.** The connection reports each further 512 bytes of an unfinished message, and that counts as being heard.
  Retries meanwhile join the open question. A host had the same fault with its replica, and has the same fix.
- **Test.** `tests/system/lookups/test_large_answer_crosses_a_thin_line.py`, and `a_long_message_shows_progress_until_it_is_whole` for the connection.
  `a_replica_is_waited_for_while_its_answer_keeps_arriving` for the host.
