# STO-65, STO-67: Short pauses kept lookups busy for ever

- **Found by** an independent tester of the fix for [KN-4](kn-4-late-replies.md).
- **Showed as** fresh lookups from a distant core that were never answered (STO-65), and as new hosts without paths while one core lacked its majority (STO-67).
  Both took only a replica that paused for 60 to 200 ms now and then.
- **Cause.** After any such wait, busy was said so soon that no question got old enough for a partial answer, or for a distant source's. Each retry starts at zero.
- **Fix.** That wider margin is undone.
- **Cost.** A full-size start has late replies again.
- **Tests.** `repro/store/sto65`, `repro/store/sto67`.
- **Left.** By reading, a replica that is run over 100 ms late again and again still says busy before a partial answer is due. The tester saw the release fail in that way too.
