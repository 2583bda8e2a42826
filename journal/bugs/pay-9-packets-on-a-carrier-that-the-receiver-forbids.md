# PAY-9: After a cut, packets cross a carrier that the receiver forbids (open)

- **Showed as** 1,600 to 3,700 such packets in 4 runs of 26. In the three that were counted by carrier, none was on the one that the payer forbids. Every answer was whole, in time, and named only allowed networks.
- **Likely cause.** The shared paths are now only a preference for payments, since as a filter they delayed failover. So the cut can move payments to a path that only their payer allows.
  The packets were not decoded. Do that first: if any is an answer's, promise 6 is broken.
- **The script** was also unsure twice in 27 runs, when the first exchange did not touch both carriers. Its taps need a control of their own.
- **Test.** `repro/run PAY-9`, unchanged, and expected to fail.
