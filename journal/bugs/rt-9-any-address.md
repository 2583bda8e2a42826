# RT-9: A link on the any-address was pinned to the wrong source address

- **Found by** an independent model tester.
- **Showed as** a link that stayed down because the router had started before the line had its address.
- **Cause.** Connecting a socket fixes its source address by the route of that moment.
- **Fix.** While such a link is not proven, the router compares that address with the route's, and connects anew if they
  differ.
- **Tried.** Leaving the socket unconnected is simpler, but loses the kernel's filter and the refusals by which `doctor`
  names a wrong port.
- **Test.** `tests/system/router/test_wildcard_link_joins_when_its_address_appears.py`.
