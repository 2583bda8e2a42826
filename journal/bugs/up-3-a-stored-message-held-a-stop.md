# UP-3: One stored message made a planned restart an outage of a minute

- **Found by** a model tester.
- **Showed as** stops of 60 s, while a round waited for a crashed receiver or a client waited for a stored key.
- **Cause.** The stop waited for both, though the next start takes the message up.
- **Fix.** They get 2 s. The client is then told that the message is stored, and calls that are still under way are withdrawn.
- **A wrong guess.** Without that last step the trial passed and the real stop still took 58 s: closing an endpoint waits for its sends.
- **Test.** `outcomes/test_stored_message_does_not_hold_up_a_stop.py`.
