# LG-19: One flipped bit in `owner` hid a log

- **Found by** an independent model tester.
- **Showed as** a start on an empty log, and 404 for a stored message.
- **Cause.** The file had no checksum, and a log that fitted nobody was passed over.
- **Fix.** It has one, inside the JSON so that the earlier release still reads it. While any log in the host's folder has records and no sound `owner`, a gateway starts only with `--state`. `copied` has a checksum too.
- **Test.** `no_damage_to_its_owner_hides_a_log`, which flips every bit.
- **Since** `owner` no longer picks the log, it has no checksum, and that test is gone. By reading, a damaged digit now changes the gateway's address, as a damaged file does.
