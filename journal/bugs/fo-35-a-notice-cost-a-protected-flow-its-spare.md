# FO-35: A notice cost a protected flow its separate spare for 10 s

- **Found by** an independent model tester.
- **Showed as** both copies of each message on one core link for 11 to 12 s, after a blip of 0.5 s on the spare.
- **Cause.** A notice with no link state stands for 10 s unless a packet crosses the link, and only barred spares were put on trial.
- **Fix.** A better spare that has had a notice is probed once a second.
- **Test.** `a_protected_flow_soon_has_two_separate_paths_again_after_a_blip`.
