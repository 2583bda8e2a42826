# Seals: word on names that a relay cannot make up

[Fresh word](names-across-partitions.md) is relayed unsigned. A parent or core could withhold a move and go on giving word, for ever. So could any member that a host without replicas asks.
Only the last option was built; the figures are sums for 1,260 replicas in six domains with three root holders each.

| Option | Why not |
| --- | --- |
| Take word only from witnesses, over proven connections | 7,500 more connections, each asked four times a second |
| Sign each word | At two a second from two witnesses, 30,000 checks a second. And 2 s of the clocks' skew come out of the word's 5 s |
| Sign the time alone | The liar passes that on, and still withholds the move |
| A seal as an entry of the table | Every replica would write its file, and every host rebuild its book, every few seconds |
| **Keep the word, and let it count only beside a slow seal** | Chosen: about 1,700 checks a second in all, and none while no names are in use |

Among honest members the bound stays 5 s, on monotonic clocks. A liar gets the seal's 15 s and the skew. One witness's signature is enough, since a witness that lies holds a root anyway. But it must not sign on a core's say-so, so witnesses now hear each other directly.

We had rejected a digest, since it would never match during a run of gifts. Changes have a total order by their dates, though. A seal names its last date, and later changes are left out of the digest; a table remembers a BIC's last eight owners for that.
The digest has only owners, and only under roots that count, since sound tables differ in the rest.

**Costs.** After a start or a partition, names return one round of asking later. A host without replicas needs a right clock for them.

## From 17 s to 8 s

The promise was 8 s. And 17 s was wrong too: a witness that is cut off signs for as long as its word lasts, which made 22 s. A seal is now dated by its signer's word, and counts for 8 s less the skew.

Replacing a seal at a fixed age would not do with so little room, since each relay's wait adds up and skew shifts the age. A process now takes the first seal of each second. That is about 7,500 checks a second in all, by the same sums,
and signing after each change could go. Names lapse at a replica whose clock is some 4 s ahead, where it took about 9 s.

**Left.** A seal covers BICs, not members' lists, which no witness confirms. A liar can withhold a list, and then only the retired instance's own check helps.
