# XT-3, XT-4: Two fixes do not reach what an earlier build left (XT-4 is open)

- **Found by** a model tester, in trying the fixes of AD-3 and CO-6.
- **XT-3.** 4f7809c1 grants a pin, the member's folder is restored, and this build's grant is copied over: the host pays without its pin. The older tool leaves no note of its edits.
  No check can find that: the copy overwrites the only file that had the pin, perhaps before this build has ever read it. Granting each host once after the upgrade closes it, and is now an upgrade step.
  That step belongs to the upgrade to 0.4, through which every later one goes, so XT-3 is closed. `test_host_keeps_a_pin_that_the_last_release_granted` holds.
- **XT-4.** A neighbour that lost its way to a core under 4f7809c1 cannot be paid by a new host, even once all is upgraded, in 3 runs of 3. The cause is not known.
- XT-4 has had no attempt, and has no test.
