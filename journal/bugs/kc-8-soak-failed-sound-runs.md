# KC-8: The soak's checker failed sound runs

- **Found by** an independent model tester, on seeds 881 and 882. The product was not at fault.
- **Causes.** One counter took every packet from one router to a gateway with no policy for a forbidden one, also those that the gateway draws while its replica is paused.
  And the checker counted a timeout from the client's write, where the manual counts it from when the gateway reads the request.
- **Fix.** The counter takes only packets from the payer's member. A request that is written to a paused gateway counts from the end of the pause.
