# CLI-18: A file that `recv` could not save was left in doubt

- **Found by** an independent model tester.
- **Showed as** "unknown" for a file that was certainly not there, and a receiver that had exited.
- **Cause.** Any error ended the command and dropped the message.
- **Fix.** An error before the link declines the message, and `recv` goes on. Only a failed sync of the folder is unknown.
  The folder is tried at the start.
- **Test.** `a_file_that_cannot_be_saved_is_not_sent_and_the_receiver_goes_on`.
