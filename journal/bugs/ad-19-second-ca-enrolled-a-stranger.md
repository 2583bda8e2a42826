# AD-19: A second CA enrolled other keys for a member without `--replace`

- **Found by** an independent model tester.
- **Showed as** a newcomer that paid as the bank.
- **Cause.** `approve` looked only at its own register.
- **Fix.** It asks for `--replace` if the member's newest trusted chain is for a key outside the request. Off line it cannot know, so [its replica holds that chain back](ad-4-retired-keys-came-back.md), and raises the alarm of a register that is out of date.
- **Left.** The chain that an offline `approve` wrote is valid. A newcomer with a link and a replica of its own can spread it.
- **Cost.** None.
- **Test.** `tests/system/certificates/test_second_ca_enrols_no_stranger_as_a_member.py`.
