# LC-1: A flow under a policy stalled on many kept paths over one link

- **Found by** an independent model tester.
- **Showed as** no payment in 30 s, when 25 allowed paths all crossed a link that passed only keepalives. The policy allowed a sound way that no member kept. With 16 paths it took 1.2 s.
- **Cause.** The fix of [KE-1](ke-1-dead-kept-path-under-a-policy.md) took 20 paths for enough, whatever they shared.
- **Fix.** `need_spares` decides both when spares are asked for and how long they are kept: while the kept paths are few, or one link can end them all. An answer that fills the route no longer crowds them out.
- **Not chosen.** To ask whenever no path answers. An overload does that to every route at once, and all would fetch the map. So 20 paths that fall to two such links at once still get no spare.
- **Test.** `a_way_is_signed_if_many_kept_ones_cross_one_link_that_carries_nothing`.
