# Calls: an acknowledgement that carries a reply

**Problem.** A gateway that settles keys must learn what the other side has recorded. An acknowledgement said only "taken". A second
message in the other direction needs a second session, the answerer's own paths and policy, and an outcome of its own.
And "describe" or "void" must never reach an application that would book it as a payment.

No option was timed against another: each choice below follows from what can go wrong.

## Who may get a call

| Option | Why not, or why |
| --- | --- |
| Every message may get a reply; the label says what it is | `tessa recv` and library applications acknowledge any label, so a void would be a payment there |
| The host announces calls | The same, for such applications on the new release |
| The gateway reads the flag, then sends | The peer can be replaced in between, and a message follows its address into a new session |
| **The endpoint opts in, and a call is a frame of its own** | The check is made in the session in which the call would leave. 0.3 cannot even parse the frame |

The check comes after the knock. Before it, a session with a crashed predecessor would have refused calls for its 10 idle minutes, since a
refused call sends no packet that could find the successor.

## Getting a lost reply back

`below` and "acknowledged" cover runs of messages, and a reply cannot be covered so. Two designs:

- **A verdict of its own** for each call, in the inbox's list of failed messages. One open call holds the floor, so the list grows by one entry a call: at
  31,000 calls a second the session is crowded after 1 s and refuses after 2.
- **Chosen: the inbox does not know of calls.** They are acknowledged there as any message. The replies are kept beside it (`receive/kept.rs`), and the sender
  takes a bare acknowledgement of a call as the news that its reply was lost.

The sender asks about 16 overdue messages in 50 ms, which is enough where one answer covers the rest. For 2,000 lost replies it would be 6 s. So a call that is known
to be answered is asked for besides, and all 2,000 come within 1 s. The caller asks, so longer replies can later be fetched in pieces the same way.

## When replies fill their room

Refusing new calls would let one slow call stop a member's payments, because the sender's floor is all that frees replies. Forgetting is safe: the call ends unknown
and is made again, and only if the reply was also lost. So the member that holds most loses its oldest.

## Costs and limits

- A reply crosses the caller's path, which the answerer's policy may forbid. It is the one exception to "a reply is under the replier's policy", and the manual says so.
- Behind more than 47 hop fields, a reply of 512 bytes exceeds the smallest MTU.
- Replies are handled after the notes on packets. In a first draft they came before, and a call that arrived and was answered in one receipt would never have opened its session's turnstile.

## Measured

Two hosts on one heavily loaded machine, 256 tasks, bodies of 256 bytes and replies of 20, alternately: 163,000, 101,000 and 147,000 calls a second, against 152,000, 173,000 and 186,000 plain
messages. The noise is as large as the difference, and a gateway needs 31,000. Against release 0.3's `tessa recv`, a call ended as `NoCalls` and only the plain message was printed; 0.3's `tessa send` reached an endpoint that answers calls.

## Tests

`tests/sessions/calls.rs`; `every_outcome_and_reply_is_true_among_calls` (loss, replays, restarts into endpoints with and without calls); and one on real processes in `sessions.rs`.
