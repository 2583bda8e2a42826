# DS-3: `--keep` shrank with no alarm

- **Found by** a model that reviewed the design, by reading.
- **Showed as** a key that was forgotten after 11 minutes of a `--keep` of 100, in a log with small limits. With the real ones that began at 93 payments a second. A repeat of such a key is a new payment.
- **Cause.** Past 40 million keys, the log made room by forgetting its largest members' keys early.
- **Fix.** Only time lets a key go. A full log refuses new keys, first of the member that has most, by the rule that it already had at 72 million.
  `tessa_gateway_log_fill_ratio` is 1 just when that begins. An alarm stands from 0.75, and the alert `TessaLogFilling` looks a day ahead.
- **Deleted.** The second retention, the spared members, the pause between keys that are written again, and adding to `ahead`. The head of a 0.4 log may have such minutes, so they are still read.
- **Why 0.75.** An alarm fails `/health`, so it must not stand in a log that 0.4 kept whole: those are under 0.59. At 4,760 a second it comes an hour before the refusal, and the alert over three hours before.
- **Not chosen.**

  | Option | Against it |
  | --- | --- |
  | Go on forgetting, with an alarm | An alarm does not make a second booking right |
  | An index on disk | The real cure, but a new format and a read for every new key |
  | A smaller share than 16/17 for one member | Most gateways pay one clearing house, and would be refused sooner |

- **Cost.** A gateway with over 155 payments a second must be given a shorter `--keep`, and so states what it really had. One member that gets 67 million keys into a log is refused for up to `--keep`,
  and leaves 4 million for the others; before, only keys with far deadlines could do that. A key from a wrong clock stays until its time has come.
- **Tests.** `a_full_log_refuses_its_largest_member_and_forgets_no_key_before_keep`, `a_log_raises_an_alarm_while_a_quarter_of_its_room_for_keys_is_left` and
  `a_full_log_keeps_a_key_whose_time_is_from_a_wrong_clock` failed before. They replace three that demanded the early forgetting. The settlement trials have no crowded receivers any more.
