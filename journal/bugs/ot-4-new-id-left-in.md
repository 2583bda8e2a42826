# OT-4: `--new-id`, left among the options, gave up the stored messages at each start

- **Found by** an independent model tester.
- **Showed as** a stored message that stayed `unknown` after a crash and a restart by systemd.
- **Cause.** The option was obeyed for any log.
- **Fix.** An untouched log whose last start had the option refuses it. A snapshot of that very run can still be rolled back, so `--new-id=OLD` names the id to replace, which works once.
- **Cost.** Such a gateway stays down until the option is taken out.
- **Not chosen.** Ignoring the option there, which would start a rolled-back snapshot under its old id.
- **Test.** `an_option_that_was_left_in_gives_no_second_new_id`, and `tests/system/gateway_log/test_new_id_left_in_the_options_ends_no_stored_message.py`.
