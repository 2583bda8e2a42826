# LK-2: A DELETE for a lost log said `not_sent` of what a BIC's new owner had booked

- **Found by** a model tester.
- **Showed** when a POST by name waited, the BIC moved, the new owner booked it, and the payer died before its reply. The client asked the owner that it knew.
- **Cause.** The second fix of [WN-1](wn-1-gap-in-a-planned-move.md) let a try change its member until a reply had named one.
- **Fix.** That is taken back. A try has one member, and only the client's later deadline changes it.
- **Cost.** In a planned move 1 to 8 of 700 payments are `not_sent` again, truly.
- **Limit.** A POST that is read only after the move goes to the new owner. A client with no reply must name both owners then, and gets 421.
- **Test.** `test_bic_moves_while_the_client_waits`.
