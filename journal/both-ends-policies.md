# Both ends' policies bind both directions

## Problem

A policy bound only what its own end sent. So a bank that forbade a carrier fetched its statements through that carrier: 20 of 20 answers in
[CLI-91](bugs/cli-91-download-crosses-what-its-fetcher-forbids.md). The manual said so, and nobody who writes a policy expects it. Receipts had the same gap the other
way round, since they return on the path that the other end chose.

## Options

| Option | For | Against |
| --- | --- | --- |
| Answer on the reversed path of the request | No new message, and it is how a call's reply returns | A SCION header does not name its networks, so the answerer cannot check its own policy. It cannot fail over either, while the other end is silent |
| The receiver checks the networks that each frame names | Works against 0.3 | It finds out after the data has crossed |
| The policy travels in the session's handshake | Binds every user of the library with no code of theirs | A hello is one packet, and a policy has up to 4,096 entries. A reload would need new sessions. It would bind payments between gateways unasked |
| The policy travels in every request to open | One message | Up to 148 KiB a connection, and the serving end's policy still needs a way back |
| **Each end states its policy once; a request to open names both by a mark** | Costs nothing once known, or where nobody has a policy | A first connection takes three more round trips |

Only the last was built. The others fail on the task, not on a number.

## Design

- `Policy::statement` is bounded text, and `PeerPolicy::parse` turns it round: predicates swap their interfaces, and the sequence's automaton is
  transposed. `Policy::and` joins it to the own policy. Routes are keyed by policy already, so the directory, detours and the last check before a packet leaves needed no change.
  The sender changed in one line. A property test compares 4,096 paths, forwards under the policy and backwards under its statement.
- Cost is bounded three times. A statement skips the search for denials that are in vain, which is quadratic. A long access list is
  indexed, so an interface takes eight look-ups in place of 4,096 comparisons. And each different policy costs a route, so a member gets 64 a minute.
- An end whose statement is not taken is bound by "deny all". Keeping its earlier policy would have undone a denial in silence.
- A request to open is a call. An end on 0.3 answers no calls and says so in its handshake, so it is told apart with no message of ours.

## What I got wrong at first

- I meant every frame, statements too, to obey both policies. Then two policies that share no path can never be mended: the reload that would end it cannot be
  told, and neither end can even say why. A second endpoint, bound by the own policy alone, carries statements when the first has failed.
- I meant to drop a peer's policy with its last connection. A frame can be resent for 40 s after its connection has gone, and would then be unbound.
- A connecting end that keeps the policy of a serving end which has restarted may be left with no path for its request. So any failed request has the two state their policies again.

## Ends on 0.3

Such an end cannot obey. To go on in silence would keep the bug, and to refuse always would leave an operator with one way out, to drop the policy. So an
end with a policy refuses by default, and `--allow-unbound` gives 0.3's behaviour for those far ends alone.

## Measured

Four members on one busy machine, a debug build against 0.3's release build, one run each. The time is from connecting to the end of an echo, in ms.

| Serving end | Connecting end | First connection | Later ones |
| --- | --- | --- | --- |
| 0.3 | 0.3 | 24 | 11, 10 |
| New | New | 25 | 11, 11 |
| 0.3 | New | 31 | 11, 12 |
| New | 0.3 | 27 | 11, 11 |
| New, avoids the fast core | New, the same | 135 | 43, 43 |
| New, no policy | 0.3, avoids the fast core | 67 | 36, 36 |

With 4,092 entries at both ends, in a release build, it was 154 ms and then 43 and 48.
The way round the fast core has a round trip of 20 ms. The last row is faster partly because its answers take the forbidden way.

## Left

- A reload cannot bind the far end before it has been told. An independent model tester showed that a policy which leaves no working path means never: a server's stream
  crossed the forbidden network for 40 s more, 800 KB in all. Holding its frames unanswered would only have them sent again. So a far end that sends data during a failed
  try has its connections reset, which it learns from the refusal of its next frame. A silent one is waited for, as in any outage.
- Each direction looks up its own segments. Where one end finds a path that both allow and the other does not, a connection opens and is reset after 40 s.

[Answers](answers.md) have since been built on the same exchange, which moved to the library's `policies` for that.
