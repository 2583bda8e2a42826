# Sessions across new keys

## The problem

A session must carry nothing once its peer's key has lost trust. With no grace, that is 3 s after a rollover, and it concerns
a third of 200,000 flows at once. Ending those sessions at that moment made a full-size run collapse
([late-delivery.md](late-delivery.md)). The first answer (dba40fa) let them linger for 6 to 20 s, and spread the handshakes
over that time. So a replaced key could still pay for up to 20 s.

## Options

| Design | Work for a host | A flow waits | After trust ends |
| --- | --- | --- | --- |
| End every session at once | A handshake for each session: eight X25519 operations and two signature checks | 1 to 2 round trips | Nothing passes |
| Linger, and spread (dba40fa) | The same, over 14 s | The same | 6 to 20 s pass |
| Show the endpoint's new credential in each session (not built) | A check for each session. A host with 10,000 of them would stand still for over half a second | No | Nothing passes |
| **One key for the host, and one renewal for each peer host** | A check for each peer host | No | Nothing passes, unless the certificates are late |

Endpoints share a process, so their own keys protected nothing. With one key, the credential is the host's. A second handshake with the same
host checks no signature, and a host signs once and not once for each endpoint. The timetable went.

## What was easy to get wrong

- **The old record was kept by address and member's key.** Renewing that would have carried a thief who claims the same address.
  It is now kept by the host's X25519 key, which the new credential names.
- **Ending sessions is what feeds the collapse.** Certificates come latest when the machine is fullest, and each session that ends
  then adds a handshake. So a lapse only stops a session, and only one that is used meanwhile is closed. The first handshake
  between two hosts brings back all their other sessions. In a first version the sender's own housekeeping still ended idle ones:
  a lost renewal cost 40 handshakes for 40 sessions, and now costs one.
- **A renewal is faster than its certificate,** since it goes straight to the peer and the certificate is flooded. It is kept until the trust store changes.
- **The key was also the sign of a restart.** The welcome now has a number for that, drawn when the endpoint opens.

## When the certificates are late

The first version (8d16099) stopped every session at the loss of trust, whatever the cause. Small networks and tests were fine, and the full-size
rollover collapsed again. On the full machine the last hosts got their chains 2 to 2.5 s after the TRC, or 7 s on `transit.topo`,
and a TRC's start is cut to whole seconds, so trust can end after 2 s. Sessions lapsed, their hellos could not succeed, and those
counted as lost: 150,000 timeouts a second. A real ceremony is worse, since its TRC starts long before it is published.

| Option | A replaced key pays after the loss of trust |
| --- | --- |
| Hold the messages, and send no hello (not built) | Never, but all payments of the domain stand still meanwhile |
| Let every such session last as long as its paths | 6 s, always |
| **Wait only until the peer has had its chance** | Not at all if the certificates came 2 s before. Else until 2 s after them, and 6 s at most |

It holds only for sessions that are open, and a revocation, a ban or a grant's end never waits. A member that gets no new certificate has the full 6 s.
