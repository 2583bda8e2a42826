# OP-23: `--out FILE` replaced a private key, a device or a link

- **Found by** an independent model tester.
- **Showed as** a root's only key overwritten by a slip, and a plain file in the place of a null device.
- **Cause.** The draft was renamed over the name unseen.
- **Fix.** `--out` follows links, writes to devices and pipes, and refuses a secret key, a register or a folder before the
  command changes anything.
- **Test.** `out_replaces_no_secret_and_no_link`.
