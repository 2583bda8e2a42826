# GW-61: Go's client still paid twice, on a connection that had carried nothing

- **Found by** an independent model tester. It is what the fix of [GW-53](gw-53-client-posts-again.md) left. 0.2 did the same.
- **Showed as** two deliveries and one 200, after an earlier request had timed out while connecting, and a reset.
- **Cause.** Go finishes such a connection, and counts it as kept. No reply had told it to close.
- **Fix.** These clients get the first byte of their reply before the message leaves. Go repeats no request whose reply has begun.
- **Cost.** One more packet for each of their payments.
- **What is left,** by reading: that byte can be lost with the connection. Waiting for its acknowledgement would cost each payment a delayed one, 40 ms.
- **Test.** `a_client_that_would_post_again_has_a_byte_of_its_reply_while_the_message_is_under_way`.
- **Since 0.3.** Closed for every client, since a repeat joins its key: see [GW-90](gw-90-repeat-told-not-sent.md). The rules on `User-Agent` and their tests are gone. `tests/system/outcomes/test_silent_repeat_pays_once.py` holds.
