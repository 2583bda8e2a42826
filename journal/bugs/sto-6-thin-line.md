# STO-6: A large answer never arrived over a thin line

- **Found by** an independent model tester.
- **Showed as** a lookup that was still busy after 40 s, in which its 19 KB had crossed the line a dozen times.
- **Cause.** A member was given up after 1.8 s without a whole reply. The answer was dropped when it came, and asked for
  again.
- **Fix.** The connection reports each further 512 bytes of an unfinished message, and that counts as being heard.
  Retries meanwhile join the open question. A host had the same fault with its replica, and has the same fix.
- **Test.** `tests/system/lookups/test_large_answer_crosses_a_thin_line.py`, and `a_long_message_shows_progress_until_it_is_whole` for the connection.
  `a_replica_is_waited_for_while_its_answer_keeps_arriving` for the host.
- **Left, not traced.** The first test failed 2 runs of about 195, and a few more took 9 to 20 s in place of 5. On 4f7809c1 none of 96 failed, but 7 took over 9 s. The link stays up.
  A guess: a lost packet stops the message's progress for 1.8 s, and the second copy then keeps the line full.
