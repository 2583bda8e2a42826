# MSG-88: A receiver's goodbyes and renewals take a path that is forbidden by now (open)

- **Found by** decoding every packet of two gateways on every link, through reloads, restarts and new keys.
- **Showed as** a renewal 3 s, and goodbyes 15 s, after a quiet sender had forbidden their network. By their size, the goodbyes repeated the last reply, which had
  crossed that network while it was allowed. Release 0.3 does the same, with verdicts alone.
- **Cause.** A receiver knows only the path of a session's latest packet, and nothing tells it of the new policy. The session of a killed sender keeps its path too.
- **Next step.** On a new policy, send a probe in each session whose latest path it forbids.
- **Test.** `repro/run MSG-88`, expected to fail.
- **Not a fault.** An earlier check counted a sender's packets by its IP address, and saw some on forbidden networks just as keys changed. That came again in one run, and the
  packet was a renewal to an earlier sender at another port, on a path which that one allowed.
