# UP-2: The changelog said that 0.3's examples work through the new gateways

- **Found by** a model tester.
- **Showed as** a booked payment whose payer got no status, when two members used one reference or a payer was run again.
- **Cause.** Those examples send the status as a message under the payment's key, and ask for it again by repeating the payment. A key is now one message to one member, and a repeat is not delivered.
- **Fix.** The changelog gives the upgrade step. The gateway cannot allow either without paying twice.
- **Test.** None. The tester's script holds only because the claim is gone.
