# GW-62: A batch that its client's kernel paces is paid late (open)

- **Found by** an independent model tester, who tried a sentence that the manual had gained with GW-57's fix. 0.2 does the same.
- **Shows as** about 44 of 75 payments with a timeout of 1 s delivered up to 7.5 s after a local client wrote them. It was paced to 200 KB/s, and gave no `deadline`.
- **Cause.** The client's kernel is asked what it holds only after the gateway's socket was crowded, and this one never is. It is a case of [GW-24](gw-24-request-held-up.md):
  a request that is held up on its way while its connection stays open. The sentence claimed too much, and was corrected.
- **Not tried.** Nothing at the gateway's socket tells this client from one that writes slowly, so every connection would have to be asked about, several times a second.
  That would help only local clients.
- **Test.** `repro/run GW-62` is expected to fail.
