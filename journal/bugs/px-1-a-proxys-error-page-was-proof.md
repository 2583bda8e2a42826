# PX-1, DV-1, DR-3c: A status was taken for proof that nothing was done

- **Found by** two model testers, behind Varnish 7.1 with no settings and behind nginx. A third had an application book and then answer 301.
- **Showed** without a ledger, when the application booked and died before it answered. The proxy's page was 503 with `Retry-After`, or 405 for a static file. The key was booked up to four times, and called `not_sent`.
- **Cause.** Ten statuses counted as "not taken", because an application that gives them has usually done nothing. But the gateway cannot see who gave one.
- **Fix.** Only 421 and 429 count, since HTTP defines them so. The two other lists in `http/meaning.rs` are gone. All else is `unknown`, and the probes hold further payments back. Batches use the same function. Before a ledger, `Retry-After` is obeyed on any reply that decides nothing.
- **Tests.** `outcomes/test_proxys_error_page_hides_no_booking.py`, `test_proxys_maintenance_page_books_nothing_twice.py` and `test_status_after_a_booking_proves_nothing.py`. The last replaces a test that demanded `not_sent` after a redirect.
- **Cost.** A wrong URL that is redirected, or an application that says 503 when it is busy, now costs an outcome for each pause. The example receivers answered 408 for a late payment, and now answer 429.

| Option | Why not |
| --- | --- |
| Count a 301 only if it adds a slash or `https` | One more guess about who answered |
| Ask for a header that only the application sets | It is the ledger's contract without its benefit, and every application that answers 429 would have to change |

## PX-9: No alarm while the application was down behind such a page

The same cause: a reply that puts a payment off raises no alarm. That 503 now decides nothing, which does. A 429 still raises none, since it is how a healthy application sheds load.
The test is `health/test_application_that_is_down_behind_retry_after_raises_an_alarm.py`.
