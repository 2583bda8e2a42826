# CN-4: When two sites are parted, the first revokes the second's sound link (open)

- **Found by** a model tester.
- **Showed as** a host at the second site that neither pays nor is paid, from 3 to 6 s after the cut until its repair, in 5 runs of 5. All goes on if there is a third place, or if the first site is killed instead.
- **Cause.** By reading: a majority lists the links of a router that is silent for 3 s as down, although the neighbour's router has that link up. The first site cannot hear the neighbour answer over it.
- **Untried fix.** For a silent router, stop vouching and sign nothing, since the neighbour lists a dead router's link anyway. Or lift the record while the far end's fresh report has the link up.
- **Test.** `replicas/test_second_site_pays_while_the_sites_are_parted.py` is expected to fail.
