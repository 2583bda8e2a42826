# AD-19: A second CA enrolled other keys for a member without `--replace`

- **Found by** an independent model tester.
- **Showed as** a newcomer that paid as the bank.
- **Cause.** `approve` looked only at its own register.
- **Fix.** It asks for `--replace` if the member's newest trusted chain is for a key outside the request. Off line it cannot know, so [its replica holds that chain back](ad-4-retired-keys-came-back.md), and raises the alarm of a register that is out of date.
- **Then.** The chain that an offline `approve` wrote was still valid, and a newcomer with a link and a replica of its own could spread it. A folder that cannot know now writes a chain that has already ended.
  A member can start with that, as after a long absence, and the CA's replica, which does know, issues the real one. `test_offline_approval_counts_only_for_a_new_member.py` failed before.
- **Not chosen.** To ask for `--replace` off line: an offline CA's operator would give it every time.
- **Left.** While a domain is being founded, before the CA's first export, there is no network to ask.
- **Cost.** Such a member cannot pay until the CA's replicas have the export. The last release's `accept` refuses that chain; `approve --replace` writes a valid one.
- **Test.** `tests/system/certificates/test_second_ca_enrols_no_stranger_as_a_member.py`.
