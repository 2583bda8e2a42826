# RT-8: A link with a zoned address never joined if its device came late or was made anew

- **Found by** an independent model tester.
- **Showed as** "Invalid argument" or "has fallen silent" for good, on `[fe80::1%wan]`.
- **Cause.** The zone's name became a number once, when the topology was read.
- **Fix.** A router with such a link looks at the machine's devices every 100 ms. When they change it looks its zones up
  again, in the text that it last loaded, and replaces the sockets as a reload does.
- **Test.** `tests/system/router/test_link_local_link_joins_when_its_device_appears.py`.
