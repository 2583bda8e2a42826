# PB-5: Deferred stored messages kept a sound one from being offered

- **Found by** a model tester.
- **Showed as** `not_sent` after 62 s, never offered, behind 200 that got 429.
- **Cause.** One pause for the whole line, of up to 5 s for each deferral.
- **Fix.** After a deferral the line's pause is shared among all who wait, down to 100 ms each, and a message that has had no turn has none. One that failed with its receiver keeps its place, so the oldest go first after an outage; while the line fails, those go round.
- **Test.** `messages_that_the_application_puts_off…` and `after_an_outage_of_the_application_the_oldest_go_first`, in `settle/trials/outbox.rs`.
- **A wrong guess (VP-2).** At first each deferred message rested outside the line, for an eighth of its age. A second model tester showed that nothing woke them: a backlog took 90 s in place of 15. A pause that belongs to the line ends with its first answer.
