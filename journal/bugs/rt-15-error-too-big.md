# RT-15: "Packet too big" was itself too big for the way back

- **Found by** an independent model tester.
- **Showed as** no error reaching the sender over a link with an `mtu` of 1,000.
- **Cause.** An error quoted up to 1,232 bytes in all, and so was longer than the packet that caused it.
- **Fix.** The quote is cut so that the error is no longer than that packet, or than 512 bytes. It always keeps the
  header and 64 bytes, without which nobody could act on it.
- **Test.** `an_error_is_no_longer_than_the_packet_that_has_just_come_that_way`.
