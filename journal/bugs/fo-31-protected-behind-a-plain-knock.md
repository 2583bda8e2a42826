# FO-31: A protected message waited for a knock that was not protected

- **Found by** a developer, from reading.
- **Showed as** a timeout's delay for a protected message that followed a plain one, in a quiet flow whose path had failed.
- **Cause.** A session had one knock, which was that of its first message.
- **Fix.** A protected message replaces a plain knock with its own.
- **Test.** `a_protected_message_does_not_wait_for_the_knock_of_one_that_is_not`.
