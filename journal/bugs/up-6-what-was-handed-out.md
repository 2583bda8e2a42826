# UP-6, AD-8, OP-92: Commands guessed what the machines had been given

- **Found by** an independent model tester.
- **Showed as** a member with no path after one export was left lying (UP-6), and a repeated `retire` that skipped the key which the replicas had (AD-8, and off line OP-92).
- **Cause.** `keys --replace` inferred the key in use from the exports at hand. `retire` did not ask at all.
- **Fix.** `export` and `catch-up` note the last act in `crypto/handed-out.txt` before anything else is written. Both commands go by the latest of that note, the machines at hand and the running replicas. Until an export, a repeated replacement keeps the key in use, and a repeated `retire` changes nothing. That also ends what was left of [OP-51](op-51-repeated-replacement-of-keys.md).
- **Not chosen.** To retire no key that has had no chain: an offline CA sees none.
- **Left.** A backup from between a replacement and its export, restored with no machine at hand and no replica in reach, takes that key for unused.
- **Cost.** Retiring two keys takes an export between them. A folder with acts since its last export must be writable to export.
- **Test.** `the_forwarding_key_that_was_last_exported_is_kept_whichever_exports_are_at_hand` and `retiring_again_before_an_export_skips_no_key`.
