# PX-3: Behind a cache, a GET said `not_sent` of an acknowledged payment

- **Found by** a model tester, behind Varnish with no settings.
- **Cause.** No reply had `Cache-Control`, and RFC 9111 lets a cache keep a 200 or a 404.
- **Fix.** `no-store`, at the one place that every reply of a gateway or a seat passes, and on all daemons' pages. It costs 25 bytes a reply.
- **Test.** `outcomes/test_cache_gives_no_old_outcome.py`.
