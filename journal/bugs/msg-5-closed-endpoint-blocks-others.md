# MSG-5: A closed endpoint blocked messages to its host's other endpoints

- **Found by** an independent model tester.
- **Showed as** "no answer" for every message to an open endpoint, while a message to a closed one was unsettled.
- **Cause.** A refusal was ignored for a retired session, so its questions counted as loss and the whole host as silent.
  The receiver also forgot the session before it had said "dropped".
- **Fix.** A refusal disowns a retired session too, and a handshake of its own finds out. A host keeps a removed
  endpoint's sessions, closed, until they are idle, and answers for them.
- **Cost.** Those sessions count against the host's 100,000 for up to 12 minutes.
- **Test.** `a_closed_endpoint_answers_for_what_it_dropped_and_blocks_no_other`,
  `a_retired_session_that_its_peer_has_forgotten_blocks_no_other`.
