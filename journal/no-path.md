# When "no path" may be said

## The problem

"No path exists" is final: a sender is refused at once. An answer was complete whenever every source
had replied, even if beaconing had not yet filled them. So a cold start said "no path" to members
that were seconds away, and so did cores whose segments had lost their trust in a starved change of
keys. The audit saw the second. The simulator saw the first, and its checker excused it.

## Options

We built only the last; the others fell to argument.

| Rule | Why not |
| --- | --- |
| An empty answer is always partial | A mistyped ISD-AS would never get a clear answer, nor a member whose links are all down |
| Partial whenever a core has no segment from some other core | One core that is gone for good would keep every answer partial, and every cache asking again |
| Partial while segments are young, judged by the host | With short lifetimes they are always young, so "the policy forbids every path" would never be said |
| **Partial while evidence says that segments are owed** | Chosen |

The evidence is a TRC or certificate for the destination with no segment and no down link to explain
it; or a pair of cores whose segments have all expired or lost their trust. Only what nobody has heard of needs
a time limit, since a domain that has yet to start looks like one that does not exist. That limit is
a minute from the replica's start, the longest that a full-size cold start may take.

The price: on a lab that is under a minute old, `tessa paths` to a mistyped ISD-AS waits out its
timeout and says "not known yet". A member that is certified but switched off gets that answer until
its certificate ends. And a complete answer still promises only what is saved: at a cold start a
policy may forbid the first path to arrive, and a permitted one come a moment later.

## After a cut

"Links that are down explain it" was wrong twice over. Both cases fail in the simulator without the fix:

- A member keeps 32 of its ways up. Cut all but one of the others, and a segment for it takes a few seconds.
- A cache holds three core segments for a pair of cores. Cut those, and the first host to ask got what
  was left, however long after the cut, although the core had four more. We had suspected only the first case.

One rule covers both: a reduced set must have been *read at its source* 6 s after the server's last link state.

| Option | Why not |
| --- | --- |
| Mark such sets partial | Every cache and host asks again for a partial set, so each cut would start a stampede. A flag of its own matters only to a host that finds no path |
| Mark only the empty ones partial | One core's empty part made the whole gathered set partial, with healthy segments in it. Now only the application is told so |
| Judge at the host, by its link states | Its server, or a core beyond, may know of a link first |
| Count only the links that block the set | A link that comes up elsewhere can bring the detour |

The 6 s are an estimate: 3 s until a member looks at a link state, then a choice and a round trip at each
member on the way. The price: where some link changes every few seconds, a sender whose peer is cut off waits out its
deadline and hears "a detour may still come". A policy's refusal keeps its reason meanwhile. At first `tessa paths` waited too, up to 8 s
after every cut; a test that expects its refusal within 5 s caught that.

## The check

The simulator's excuse is gone, and it now demands that every complete answer joins its two ends, and
that no sender is refused for good, while undisturbed links leave a way. With the first rule switched off, 17 of 1,000 seeds fail; with it, none. It then found
what the first rule had missed, in 1 seed of 3,000: a pair of cores whose last segment had just expired.
And in 1 of 22,000, once it judged senders too: a last segment that the server's clock, half a second behind, still served.

100,000 seeds of 08757eb then had 9 uncached lookups that were complete and joined nothing; no sender was refused. The application was told
"partial" only for an empty set, and these core sets had segments from the domain's other core. It now depends on whether the
answer makes a path (914a434). That cured eight. Seed 9095527 is open: a lone replica, with segments that live 15 s, is paused through a rollover.
