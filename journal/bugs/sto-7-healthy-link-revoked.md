# STO-7: A speaker revoked a healthy link, which gave a false, final "no path"

- **Found by** an independent model tester.
- **Showed as** "no path exists" while every echo crossed the link. Only the speaker could not reach the link's router.
- **Cause.** One replica's silence was taken for the router's death.
- **Fix.** The speaker hands over ([STO-2](sto-2-speaker-without-routers.md)). Silence is signed only if a majority
  meets it and no sibling hears the link. Where no replica hears all routers, the speaker signs its siblings' word, but
  does not vouch for it.
- **Cost.** A member with a dead router and no majority sends no reports, so only the far ends vouch for its links.
- **Test.** That of STO-2, and `a_speaker_takes_a_siblings_word_where_no_replica_hears_every_router`.
