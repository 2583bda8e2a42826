# TLS towards applications

**Problem.** A bank needed a proxy on each side of its gateway. The one before the application also hid what the gateway relies on: that no byte is written
after a deadline, and whether a request has reached the application's machine.

## Where the encryption sits

| Option | Why or why not |
| --- | --- |
| `tokio-rustls` above the gate that keeps the deadline | The gate would count ciphertext against a request's length, and would have to be open for handshakes. Not built |
| **rustls inside the gate** | Plaintext is counted as it is encrypted, and each write of ciphertext passes the same cutoff as before. A request has arrived once neither rustls nor the kernel holds any of it |

Towards clients there is no such rule, so `tokio-rustls` wraps the socket.

## A refused certificate must not look like a lost payment

In TLS 1.3 the client's handshake ends before the server has judged its certificate. So a gateway with an expired one would write each payment, get no answer, and leave every key for the operator.

| Server, given a certificate of another authority | What it does | What makes that `not_sent` |
| --- | --- | --- |
| Python's `ssl`, TLS 1.2 | Fails the handshake | Nothing was written |
| Python's `ssl`, and rustls, TLS 1.3 | Sends an alert after our request has left | A certificate alert before any reply proves that nothing was read |
| Node.js | Completes the handshake, and hangs up with no alert | Until the server has answered under these files, a new connection first waits 50 ms and one handshake's time |

A probe with `OPTIONS *` would prove more than that wait. It was not built, since it puts requests in the application's log that nobody asked for.
What is left: if such a server begins to refuse in mid-run, the payments of that moment are `unknown`, which is true.

## Reloads bind open connections

A pooled connection can live for days, so a check at the handshake alone would let a revoked client go on paying. Each request looks at one flag and the clock,
and the chain is verified again after a reload or a minute. Connections to the application are not used again after a reload.

## Cost

Medians through two gateways to a Node.js server, one payment at a time, three times in turn. It was an unoptimised build on a crowded machine, so this shows only that TLS is lost in the noise there.

| Body | Plain | Mutual TLS on both sides |
| --- | --- | --- |
| 2,425 bytes | 26.7, 24.6, 29.2 ms | 28.1, 28.4, 26.8 ms |
| 8 MiB | 253, 247, 228 ms | 270, 206, 247 ms |

**A wrong guess:** that a self-signed certificate, given as its own authority, would just work. `openssl req -x509` marks it as an authority, and webpki refuses that at an end.
Taking it would need a verifier of our own, so the error says how to make one that works.

**An independent test had a revoked certificate pay in three ways,** all by files as people make them. The library reads only an authority's first revocation list, so two are now refused.
It skips a section that does not begin its line, as after `cat` of a file with no last newline. And it trusts a revoked intermediate that is listed as an authority, which is now left out.
