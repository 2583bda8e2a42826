# MSG-88: A receiver's goodbyes and renewals take a path that is forbidden by now

- **Found by** decoding every packet of two gateways on every link, through reloads, restarts and new keys.
- **Showed as** a renewal 3 s, and goodbyes 15 s, after a quiet sender had forbidden their network. By their size, the goodbyes repeated the last reply, which had
  crossed that network while it was allowed. Release 0.3 does the same, with verdicts alone.
- **Cause.** A receiver knows only the path of a session's latest packet, and nothing tells it of the new policy. The session of a killed sender keeps its path too.
- **Fix.** A sender keeps the way back current for as long as it holds a session, and a receiver volunteers nothing in any other. The wire is unchanged.

  | The sender | Now |
  | --- | --- |
  | Is quiet, and takes a new policy | A probe in each session, until one is answered. Its loss blames no link, since the peer may have gone long ago |
  | Had packets under way, which may arrive after that probe | Only a packet counts that leaves 1 s later |
  | Stops after a quiet time | It says farewell then too, and renewals heed that |
  | Has dropped the session as idle | The receiver keeps it for 2 minutes more, but only answers |
  | Was killed, and its successor has a session | The older run's sessions get nothing, unless they are heard again |

- **Tests.** `tests/system/policy/test_goodbyes_obey_a_new_policy.py`, and the four `goodbyes_…` in `forbidden.rs` that failed before.
- **Left.** A receiver that nothing reaches cannot know: the new policy leaves no working path, the one farewell is lost, or a killed sender's successor has not called from the same address.
  Nor does a host's thread know of a successor's session on another. `goodbyes_spare_a_killed_sender_whose_successor_is_silent` is expected to fail.
  After 4.5 s such goodbyes carry no replies.
- **Not built:** sending nothing at all to a session that has been quiet for 4.5 s. That would close the rest. But from round trips of 190 ms a quiet sender does not knock, so each planned stop
  would leave a payment unknown, and new keys would cost every quiet session a handshake.
- **Not a fault.** An earlier check counted a sender's packets by its IP address, and saw some on forbidden networks just as keys changed. That came again in one run, and the
  packet was a renewal to an earlier sender at another port, on a path which that one allowed.
- **No full fix exists.** A receiver sees the same packets whether its sender is quiet, or was killed and has a silent successor. Only never speaking unasked spares the second, and the first needs its goodbye ([FO-22](fo-22-knocks-took-the-second.md)).
