# TR-41: A member with a chain from a stock CA could extend no beacon for hours

- **Found by** an independent model tester, with the real `scion-pki`. 0.2 does the same.
- **Showed as** no path for a member that joined with such a chain, and none for a child whose link came up after its parent had renewed. No alarm said why.
- **Cause.** A certificate must cover a segment from its timestamp on. Our CAs backdate by a day for that, and stock SCION originates every 5 s. We originate every few hours.
- **Fix.** A core originates anew when a member that may have to extend its beacon has a certificate that starts after it, and backdates no further than that start.
- **Not chosen.** Signing under the older chain, which does not help a new member or a new key. Telling stock CAs to backdate, which is no fix.
- **Cost.** Each such certificate has its domain's up and down segments made again, or for a core all core segments, at most every 5 s. None with our CAs.
- **Test.** `a_member_whose_certificate_is_not_backdated_passes_beacons_on`. The scripts held with and without their triggers, and are gone.
