# MSG-8: A new policy dropped all paths while the replicas were down

- **Found by** an independent model tester.
- **Showed as** "not sent" for every message after a policy that still allowed the path in use.
- **Cause.** A new policy makes a new route, which used held segments only if they were recent and whole.
- **Fix.** A new route starts with the paths that the held, unexpired and trusted segments make, and its first answer
  replaces them.
- **Test.** `a_new_policy_has_paths_from_old_segments_with_every_server_dead`.
