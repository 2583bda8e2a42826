# PB-5: Deferred stored messages kept a sound one from being offered

- **Found by** a model tester.
- **Showed as** `not_sent` after 62 s, never offered, behind 200 that got 429.
- **Cause.** One pause for the whole line, of up to 5 s for each deferral.
- **Fix.** A deferred message rests outside the line for an eighth of its age. The line pauses for 100 ms, and not at all for a message that has had no turn. One that failed with its receiver keeps its place, so the oldest go first after an outage; while the line fails, those go round.
- **Test.** `messages_that_the_application_puts_off…` and `after_an_outage_of_the_application_the_oldest_go_first`, in `settle/trials/outbox.rs`.
- **Cost.** If an application defers many for long, they come back up to an eighth of that time late.
