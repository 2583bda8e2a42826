//! Shares an endpoint's inbox out among the members that send to it.

use foldhash::HashMap;
use tessa_wire::IsdAs;

use crate::{EndpointId, MAX_MESSAGE};

/// The bytes of each of an endpoint's two rooms.
const ROOM_BYTES: usize = 4 * MAX_MESSAGE;
/// Longer messages than this have a room of their own, so that they never hold up payments.
const SHORT: u32 = 64 << 10;
/// What the bookkeeping of one message counts for.
const OVERHEAD: usize = 256;

/// What a message holds of its endpoint's inbox, from its first chunk to its application's answer.
#[derive(Clone, Copy, Debug)]
pub(super) struct Claim {
    pub endpoint: EndpointId,
    pub member: IsdAs,
    pub len: u32,
}

impl Claim {
    pub fn bytes(self) -> usize {
        self.len as usize + OVERHEAD
    }

    /// Its endpoint, and whether it is in the room for long messages.
    pub fn room(self) -> (EndpointId, bool) {
        (self.endpoint, self.len > SHORT)
    }
}

/// The rooms of all endpoints of a host.
#[derive(Default)]
pub(super) struct Rooms {
    total: usize,
    /// Kept only while the total is large enough for a claim to fail, which spares each message
    /// four cache misses.
    accounts: Option<Accounts>,
}

#[derive(Default)]
struct Accounts(HashMap<(EndpointId, bool), Room>);

#[derive(Default)]
struct Room {
    used: usize,
    by_member: HashMap<IsdAs, usize>,
}

impl Rooms {
    /// Grants a claim if that leaves as much free as its member held before (the dynamic threshold
    /// of Choudhury and Hahne). One member can then take about half, and those who hold least are
    /// refused last. `granted` lists the claims that stand.
    pub fn take(&mut self, claim: Claim, granted: impl Iterator<Item = Claim>) -> bool {
        if self.accounts.is_none() && self.total + claim.bytes() > ROOM_BYTES / 2 {
            let accounts = self.accounts.insert(Accounts::default());
            granted.for_each(|claim| accounts.add(claim));
            let listed: usize = accounts.0.values().map(|room| room.used).sum();
            assert_eq!(listed, self.total, "each claim belongs to one message");
        }
        let held = self.held_beside(claim);
        if let Some(accounts) = &mut self.accounts {
            let used = accounts.0.get(&claim.room()).map_or(0, |room| room.used);
            if used + claim.bytes() + held > ROOM_BYTES {
                return false;
            }
            accounts.add(claim);
        }
        self.total += claim.bytes();
        true
    }

    pub fn release(&mut self, claim: Claim) {
        let less =
            |bytes: usize| bytes.checked_sub(claim.bytes()).expect("a claim is released once");
        self.total = less(self.total);
        self.accounts.take_if(|_| self.total < ROOM_BYTES / 8);
        if let Some(accounts) = &mut self.accounts {
            let room = accounts.0.entry(claim.room()).or_default();
            let held = room.by_member.entry(claim.member).or_default();
            (room.used, *held) = (less(room.used), less(*held));
        }
    }

    /// What the member of `claim` holds of its room, if that is of any consequence.
    pub fn held_beside(&self, claim: Claim) -> usize {
        let room = self.accounts.as_ref().and_then(|accounts| accounts.0.get(&claim.room()));
        room.and_then(|room| room.by_member.get(&claim.member)).copied().unwrap_or(0)
    }

    pub fn total(&self) -> usize {
        self.total
    }
}

impl Accounts {
    fn add(&mut self, claim: Claim) {
        let room = self.0.entry(claim.room()).or_default();
        room.used += claim.bytes();
        *room.by_member.entry(claim.member).or_default() += claim.bytes();
    }
}
