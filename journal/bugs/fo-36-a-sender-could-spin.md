# FO-36: A sender could spin until its next timeout

- **Found by** a simulated run that never ended, during the work on [FO-34](fo-34-few-flows-behind-a-deep-queue.md).
- **Cause.** Pieces of settled messages stayed behind a full window, and asked for a path. A peer with no message plans each time that it is asked. The plan began
  a trial at once, which had no budget, and its timer served the peer again.
- **Fix.** A peer with no message drops its backlog.
- **Test.** `a_peer_whose_messages_have_ended_asks_for_no_path` shows the cause. The spin itself took rules that were not kept.
