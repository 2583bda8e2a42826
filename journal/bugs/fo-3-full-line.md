# FO-3: With several senders on one full line, nearly all messages ended unknown

- **Found by** an independent model tester.
- **Showed as** 4,603 unknown and 220 acknowledged in 10 s, from 96 flows that offered twice what 5 Mbit/s carry.
- **Cause.** Nothing held a message at the sender. A window stays above 8 KiB, or 128 KiB if it sees no queue, and a
  search sets it aside.
- **Fix.** The intake paces new messages at less than gets through, once loss is heavy and lasts. Resends go on. In the
  simulator that case went from 417 acknowledged and 4,373 unknown to 1,475 and none. Letting the rate grow by a quarter
  for each clean answer failed: four busy flows on a short queue lifted their limits within a round.
- **Cost.** Flows on a link that loses over 55% at random, with no way round, are mostly refused. After an overload,
  sparse flows meet some refusals for about 10 s.
- **Not covered.** 360 flows on that line, or 96 with three paths over it, leave 10 to 14% unknown in the first 10 s and
  up to 2% later, and get a quarter to a half of its capacity. Starting sooner was tried, and held messages back for
  over a second in simulated failovers among lossy links.
- **Test.** `many_flows_on_one_full_line_are_told_not_sent_and_recover`.
