# PX-2: Through nginx, a DELETE of a paid key said `not_sent`

- **Found by** a model tester. With a path in `proxy_pass`, nginx decodes `%2F`, merges slashes and removes dot segments.
- **Cause.** A POST has its key in a header, and a DELETE in the path. `a//b` arrived as `a/b`, which the log lacked, and so voided.
- **Fix.** A key in a path may have no bare slash, which shows that it was decoded. A new key is refused if tidying could leave it with none: `/a`, `a/` or `a/../b`. Such keys of earlier releases stay good, and a DELETE of `a` is refused if the log has only `/a`.
- **Tests.** `outcomes/test_void_through_a_proxy_is_of_the_paid_key.py`, and a property in `http/keys.rs`.
- **Cost.** About one key in 90 of 16 bytes in base64 begins with its only slash (computed), and gets 400. Behind such a proxy no key with a slash can be asked for.

| Option | Why not |
| --- | --- |
| Refuse only bare slashes | `/a` arrives as `a` |
| Look for `/a` at each DELETE of `a`, and refuse no key | The POST may still be on its way, or be in a log that is lost |
| Have a DELETE repeat its key in a header | Every client would have to change |

## TA-1: A proxy that passes the path on decoded

A model tester showed that my fix had missed that, with nginx and Caddy: `INV#17` voided `INV`, and `urn%3Apay` voided `urn:pay`. Nothing in the request shows it, and a client that does not encode its path does the same.
So a new key is also refused if it has `#` or `?`, or if decoding it gives another good key. The cost is that clients with such keys must change them. The test is `outcomes/test_void_through_a_decoding_proxy_is_of_the_paid_key.py`.
