# AD-4, AD-4b, AD-4c: A retired key was certified again

- **Found by** an independent model tester.
- **Showed as** a scrapped machine's folder that paid again: after `unenrol` and the member's first request (AD-4), after a backup CA approved that request off line (AD-4b), and after `catch-up` had filed a retired key as the next one (AD-4c).
- **Cause.** `approve` told retired keys by their place in the request, and took them out of `former_keys`. A CA's replica spread `issued/` as it found it. `catch-up` numbered keys in the order of its arguments.
- **Fix.** Every request is filtered by all keys that any entry in the chain of acts has left behind, which needs no new format. A replica adds approved chains only when it may issue, after it has heard a neighbour, and only if it would issue them itself. `catch-up` keeps each key's file name, and `accept` refuses a chain for a key that the member has passed.
- **Left.** A CA that was never told, and that starts cut off with an empty disk: [TR-46](tr-46-thief-certifies-a-next-key.md).
- **Cost.** Keys that a mistaken `--replace` has displaced cannot be enrolled again; the member makes further ones.
- **Test.** `no_request_enrols_a_retired_key_again`, `catching_up_keeps_signing_keys_in_their_order`, `a_member_accepts_no_chain_for_a_key_that_it_has_passed` and `tests/system/certificates/test_backup_ca_spreads_no_chain_for_a_retired_key.py`. `a_folder_reads_back_also_when_saved_on_windows` now adds the approved chains itself, and asserts the same.
