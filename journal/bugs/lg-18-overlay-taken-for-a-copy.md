# LG-18: An untouched log on an overlay was taken for a copy

- **Found by** an independent model tester.
- **Showed as** a demand for `--new-id` after a reboot, which gave up the stored messages.
- **Cause.** An overlay over two file systems numbers its folders anew at each mount.
- **Fix.** The folder's birth time decides where there is one. Files keep their inodes there, so `head` and the tag are still judged by both.
- **Test.** `tests/system/gateway_log/test_untouched_log_on_an_overlay_is_no_copy.py`.
