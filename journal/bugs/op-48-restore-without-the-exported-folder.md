# OP-48: A restore still overwrote the CA's working key if the exported folder was lost too

- **Found by** an independent model tester of the fix for [OP-42](op-42-export-overwrote-the-cas-key.md).
- **Showed as** "the CA cannot issue", after the runbook's `restart` had copied a new export over the machines' folders.
- **Cause.** `export` sees only `--out`, and the runbook had the operator's own tools copy that blindly.
- **Fix.** The runbook starts by fetching a surviving machine's folder, so that the refusal of OP-42 applies.
- **Not chosen.** Refusing by the CA keys in the network's chains: the replicas may be stopped, and a root's thief could block the export that replaces it.
- **Cost.** That step.
- **Test.** That of OP-42, from there on. The copying is the operator's.
