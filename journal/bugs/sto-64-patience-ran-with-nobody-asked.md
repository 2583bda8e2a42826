# STO-64: A standby served a dead peering link without having asked for a copy

- **Found by** an independent model tester, in the fix of [STO-55](sto-55-stalled-speaker-and-grpc.md).
- **Showed as** up and down segments over gRPC that both listed the link, with all replicas sound.
- **Cause.** A sibling's request, which a standby cannot serve, started that standby's patience. It had run out when its own client came.
- **The same mistake elsewhere.** A client that gave up before the copy came left the patience running, at its replica and at each one above.
- **Fix.** A request that cannot be served leaves no trace. After a break of 1.5 s in the asking, the next client waits its 0.8 s anew.
- **Cost.** While a signer is away, a client that asks rarely waits 0.8 s each time.
- **Test.** `a_question_that_was_given_up_uses_up_no_replicas_patience`, which failed without the fix.
