# LG-15: A stored message that needed over 60 s of its line never arrived

- **Found by** a model tester.
- **Showed as** 40 MB carried in 170 s, for a body of 16 MiB at 2 Mbit/s.
- **Cause.** Each round ended after 60 s, and the next began the body again.
- **Fix.** A round has a second for each 32 KiB, so 512 s at most. It now arrives in 81 s.
- **Test.** `a_body_that_takes_minutes_to_cross_its_line_arrives`.
- **That left lines under 32 KiB/s,** since a round had to end within the 10 minutes that a receiver remembers at least. But only a second offer of one round needs that. A longer round now makes none to a log that may have the first,
  and each round that runs out with no reply doubles the next, down to 1 KiB/s. The test is `so_does_one_on_a_line_that_its_first_rounds_are_too_short_for`.
- **Cost.** Such a body is carried up to three times over in all, and a restart begins with a short round again. Resuming a body would avoid both, but needs the receiver to keep parts.
- **What it broke (VP-6).** A second model tester had stops take over 500 s. The application's time now counts from the hand-over, and a message to a peer without calls has 60 s as before. The test is `gateway_log/test_large_stored_message_does_not_prolong_a_stop.py`.
