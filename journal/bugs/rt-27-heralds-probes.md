# RT-27: A receiver's probes kept crossing a network that the payer forbids

- **Found by** an independent model tester.
- **Showed as** a probe and its receipt there every 2.2 s, at 200 payments a second.
- **Cause.** A busy host renews the lease of every quiet session. That of its herald, which states policies, obeyed only its own.
- **Fix.** A far end's policy steers the herald too. It cannot bind it, since a statement must get through where no shared path does.
- **Test.** `tests/system/policy/test_probes_obey_the_payer.py`.
- **The tester's script** starts a second gateway on the first one's log, which is now refused. With `--state` for the first it holds, and that is all that ours changes.
