//! Shares an endpoint's inbox out among the members that send to it.

use foldhash::HashMap;
use tessa_wire::IsdAs;

use crate::engine::MAX_SESSION_BYTES;

/// The bytes of each of an endpoint's two rooms.
const ROOM_BYTES: usize = 2 * MAX_SESSION_BYTES;
/// Longer messages than this have a room of their own, so that they never hold up payments.
const SHORT: u32 = 64 << 10;
/// What the bookkeeping of one message counts for.
const OVERHEAD: usize = 256;

/// What a message holds of its endpoint's inbox, from its first chunk to its application's answer.
#[derive(Clone, Copy, Debug)]
pub(super) struct Claim {
    pub member: IsdAs,
    pub len: u32,
}

impl Claim {
    pub fn bytes(self) -> usize {
        self.len as usize + OVERHEAD
    }

    pub fn room(self) -> usize {
        usize::from(self.len > SHORT)
    }
}

/// One endpoint's rooms for short and for long messages.
#[derive(Default)]
pub(crate) struct Rooms([Room; 2]);

#[derive(Default)]
struct Room {
    used: usize,
    by_member: HashMap<IsdAs, usize>,
}

impl Rooms {
    /// Grants a claim if that leaves as much free as its member held before (the dynamic threshold
    /// of Choudhury and Hahne). One member can then take about half, and those who hold least are
    /// refused last.
    pub(super) fn take(&mut self, claim: Claim) -> bool {
        let room = &mut self.0[claim.room()];
        let held = room.by_member.entry(claim.member).or_default();
        let fits = room.used + claim.bytes() + *held <= ROOM_BYTES;
        if fits {
            *held += claim.bytes();
            room.used += claim.bytes();
        }
        fits
    }

    pub(super) fn release(&mut self, claim: Claim) {
        let room = &mut self.0[claim.room()];
        let held = room.by_member.get_mut(&claim.member).expect("the claim was granted");
        *held = held.checked_sub(claim.bytes()).expect("a claim is released once");
        room.used -= claim.bytes();
    }

    /// What the member of `claim` holds of its room.
    pub(super) fn held_beside(&self, claim: Claim) -> usize {
        self.0[claim.room()].by_member.get(&claim.member).copied().unwrap_or(0)
    }

    pub fn used(&self) -> usize {
        self.0.iter().map(|room| room.used).sum()
    }
}
