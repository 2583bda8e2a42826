# EP-2, EP-5: `tessa send` gave up on a name early

- **Found by** a model tester.
- **Showed as** "not sent" for 16 sound instances 340 ms away, and for an instance that paused for 1.5 s beside a standby that was off.
- **Cause.** The library went through the list once. Each instance got an equal share of the time, which could be less than a handshake, and the last got all the rest.
- **Fix.** It goes round until the deadline. An instance has a second, or half the timeout if that is less, and twice as long each time. One that fails outright is left out.
- **Tests.** `test_distant_name_with_many_instances_is_reached.py` and `test_short_pause_loses_no_named_message.py`, in `tests/system/names`.
- **Cost.** A timeout of 5 s now reaches only the first five of a name's silent instances. Later messages of the same sender try those last.
