# EX-8: One paused receiver stopped all of its ledger

- **Found by** an independent model tester.
- **Showed as** `unknown` for every payment to the sound instance.
- **Cause.** One lock for the folder, held across four syncs and awaited without limit.
- **Fix.** Each key has a byte of `.lock` and a draft of its own. An older receiver locks the whole file, so the two still exclude each other. A request that waits for 1 s gets no reply: 408 would say that the key is not booked, which is not known.
- **Test.** `tests/system/examples/test_paused_receiver_holds_up_no_other_key.py`.
- **The tester's script** holds once it runs `init`. Ours gives each payment 20 s, and wants all three booked where that wants one.
