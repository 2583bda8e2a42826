# A want that preceded its subscription cost a route its next segment

- **Found by** the simulator, in a sweep of 6,000 new seeds.
- **Showed as** a core without a segment from its neighbour for 10 s after a pause had ended (simulator seed 8005615).
- **Cause.** On a new connection, the want for an offer of the old one left ahead of the subscription. The neighbour
  ignored it, and the route was penalised for the missing answer.
- **Fix.** The subscription is sent first.
- **Test.** `an_offer_that_outlasts_its_connection_is_fetched_on_the_next`.
