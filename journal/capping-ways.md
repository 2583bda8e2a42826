# What grows with the square of the members

## The problem

Each replica kept a way to every other member, for news to pass dead cores ([TR-29](bugs/tr-29-two-dead-cores.md)). By estimate that is 590 segments in each of 1,026 replicas at 420 members,
and over three million in all at 1,050. Signature checks and `on_ways` were an eighth of members' replicas' time in a calm run of `transit.topo`, in their second minute.

## Options

| Option | Verdict |
| --- | --- |
| 32 ways | It weakens small networks too, and would fail the test in which 90 of 92 members die |
| Keep all, and verify one when it is dialled (not built) | Bytes and memory stay square, and the store takes only what is verified |
| **Each member draws about 96** | Nothing changes up to 96 members. By estimate 240 segments at 420 members, and hardly more at any size |

The draw is a threshold on a hash of both members, so it needs no state and hardly changes as members join. The two directions are drawn apart, and either end can dial.

**The price.** With no core running, a member is cut off if its neighbours, its hubs and all that it has ways to or from are dead: about 170 of 420. Two last survivors among 420 now find each other
two times in five, where they always did. In the simulator, with 153 members, all cores dead and three quarters of the leaves too, a revocation reaches every survivor within 5 s.

Cores still keep a way to everybody, since their members draw from them. Chains and reports still grow with the square; [chains on need](chains-on-need.md) says why.

## 1,050 members

`global-peak.yaml --rate 100000`, on 32 cores without AVX-512; one run, with no run before the cap to compare. It was ready after 122 s and 3,030 processor seconds, and took 38 GiB.
The cut cost 949 ms. Replicas took 7 cores, 5 of them members' own. Two seconds after the router was killed the run tipped over: hosts made 89,000 lookups,
43,922 messages were refused and 9,736 unknown. **The target of every promise held is missed.**
