# OP-21: A reload silently ignored `metrics` and `data_dir`

- **Found by** an independent model tester.
- **Showed as** processes that said ok at their old addresses, and a store that stayed in its old folder.
- **Cause.** They were read only at a start, as were a replica's `bundles` and `underlay_mtu`.
- **Fix.** A router moves its pages (RT-17). A replica raises an alarm for each of the four until it is restarted. It
  takes the rest of the reload, since routers read the same file and do take `underlay_mtu`.
- **Test.** `tests/system/reloads/test_no_setting_is_ignored.py`.
