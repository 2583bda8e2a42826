//! Replies that their callers may still ask for.

use std::collections::BTreeMap;
use std::ops::Range;

use tessa_wire::IsdAs;

use super::assembly::Name;
use crate::Reply;

/// What a host's replies count for at most: about 5 s of short ones at 40,000 calls a second.
const MAX_BYTES: usize = 32 << 20;
/// What the bookkeeping of one reply counts for.
const OVERHEAD: usize = 160;

/// A reply stays until its caller has finished with the call. When there are too many, the member
/// that holds most loses its oldest, which have most likely arrived long ago.
#[derive(Default)]
pub(super) struct Kept {
    replies: BTreeMap<Name, Entry>,
    members: BTreeMap<IsdAs, Share>,
    bytes: usize,
    given: u64,
}

struct Entry {
    reply: Reply,
    member: IsdAs,
    /// How many replies were given before it.
    place: u64,
}

#[derive(Default)]
struct Share {
    bytes: usize,
    by_place: BTreeMap<u64, Name>,
}

impl Kept {
    pub fn insert(&mut self, name: Name, member: IsdAs, reply: Reply) {
        let (place, bytes) = (self.given, reply.len() + OVERHEAD);
        let share = self.members.entry(member).or_default();
        share.by_place.insert(place, name);
        (share.bytes, self.bytes, self.given) =
            (share.bytes + bytes, self.bytes + bytes, place + 1);
        let earlier = self.replies.insert(name, Entry { reply, member, place });
        assert!(earlier.is_none(), "a call is answered once");
        while self.bytes > MAX_BYTES {
            let largest = self.members.values().max_by_key(|it| it.bytes).expect("some are held");
            // Several go at once, since finding the member takes a look at all.
            let oldest = largest.by_place.values().take(largest.by_place.len().div_ceil(64));
            oldest.copied().collect::<Vec<_>>().into_iter().for_each(|name| self.remove(name));
        }
    }

    pub fn get(&self, name: Name) -> Option<&Reply> {
        self.replies.get(&name).map(|it| &it.reply)
    }

    /// A session's replies, by the numbers of their calls.
    pub fn of(&self, session: u64) -> impl DoubleEndedIterator<Item = (u32, Reply)> {
        self.replies.range(below(session, u32::MAX)).map(|(name, it)| (name.1, it.reply.clone()))
    }

    /// Forgets the replies to a session's calls below `floor`.
    pub fn release(&mut self, session: u64, floor: u32) {
        while let Some((&name, _)) = self.replies.range(below(session, floor)).next() {
            self.remove(name);
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    fn remove(&mut self, name: Name) {
        let Entry { reply, member, place } = self.replies.remove(&name).expect("it is kept");
        let share = self.members.get_mut(&member).expect("each reply is in its member's share");
        share.by_place.remove(&place);
        share.bytes -= reply.len() + OVERHEAD;
        self.bytes -= reply.len() + OVERHEAD;
        if share.by_place.is_empty() {
            self.members.remove(&member);
        }
    }
}

fn below(session: u64, floor: u32) -> Range<Name> {
    (session, 0)..(session, floor)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MAX_REPLY;

    #[test]
    fn the_member_that_holds_most_loses_its_oldest() {
        let (mut kept, reply) = (Kept::default(), Reply::new(&[1; MAX_REPLY]).unwrap());
        let [modest, greedy] = [1, 2].map(|asn| IsdAs::new(1, asn));
        (0..1000).for_each(|call| kept.insert((1, call), modest, reply.clone()));
        for call in 0..100_000 {
            kept.insert((9 - u64::from(call / 25_000), call), greedy, reply.clone());
            assert!(kept.bytes() <= MAX_BYTES);
        }
        assert_eq!([1, 9, 6].map(|session| kept.of(session).count()), [1000, 0, 25_000]);
        (1..=9).for_each(|session| kept.release(session, u32::MAX));
        assert_eq!((kept.bytes(), kept.members.len()), (0, 0));
    }
}
