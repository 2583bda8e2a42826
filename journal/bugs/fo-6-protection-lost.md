# FO-6: A protected message silently went on one path only

- **Found by** an independent model tester.
- **Showed as** all 300 messages from 5 to 20 s after a spare's outage of 0.5 s leaving on one path.
- **Cause.** The spare was barred, and only faster paths were ever put on trial.
- **Fix.** A protected peer keeps a barred path on trial, a second after each failure, if it would be a better spare
  than the one that it has.
- **Test.** `a_protected_flow_gets_its_second_path_back`.
