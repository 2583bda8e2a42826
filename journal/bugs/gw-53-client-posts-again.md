# GW-53: curl and Go's client paid twice when a kept connection died

- **Found by** the project's own reading of those clients. The manual had only a warning.
- **Shows as** two deliveries and one 200, when the connection dies between a payment and its reply.
- **Cause.** They take a kept connection that ends before any reply for one that was closed while idle, and POST again. Go does so if there is an `Idempotency-Key`.
- **Tried,** against a server that drops the connection after the request:

  | | curl 7.88 | Go 1.26 | Java 17's `HttpURLConnection` | Node 20's `fetch` |
  | --- | --- | --- | --- | --- |
  | Nothing | twice | twice | twice | once |
  | The reply's first byte, early | twice | once | twice | once |
  | An unsolicited `100 Continue` | once | once | twice | once, but any request that gets one fails |
  | `Connection: close` on every reply | once | once | twice | once |

  Java's `HttpClient` never repeated. An early byte can also be lost with the connection. Dropping repeats by their key would break "two POSTs are two messages",
  on which sending again after `unknown` rests.
- **Fix.** Every reply to a `User-Agent` of curl or Go has `Connection: close`. Closing for all would take keep-alive and pipelining from clients that are safe.
- **Cost.** A handshake for each of their payments. 16 Go senders made about 2,200 a second, against 3,900, in one run on a busy machine.
- **Left.** Those libraries under another name or none, `HttpURLConnection`, and proxies. See also [GW-61](gw-61-go-repeats-on-a-spare-connection.md).
- **Test.** `no_connection_is_kept_on_which_its_client_would_post_again_in_silence`. `tests/system/outcomes/test_silent_repeat_pays_once.py` is expected to fail; its control is curl under its own name, which 0.2 paid twice.
- **Since 0.3.** Closed for every client, since a repeat joins its key: see [GW-90](gw-90-repeat-told-not-sent.md). The rules on `User-Agent` and their tests are gone. `tests/system/outcomes/test_silent_repeat_pays_once.py` holds.
