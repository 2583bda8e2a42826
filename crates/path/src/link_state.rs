//! Which of a member's links are down, in its own signed words.

use std::sync::Arc;

use aws_lc_rs::digest::{Context, SHA256};
use bytes::Bytes;
use tessa_clock::Wall;
use tessa_proto::tessa::path::LinkStateBody;
use tessa_trust::Signer;
use tessa_wire::{IfId, IsdAs};

use crate::Malformed;
use crate::segment::truncated;
use crate::statement::Statement;

const KIND: &[u8] = b"tessa link state 1";

/// One member's list of interfaces that are down. All others are up. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LinkState(Arc<Inner>);

#[derive(Debug, PartialEq, Eq)]
struct Inner {
    statement: Statement,
    number: u64,
    down: Box<[IfId]>,
    /// A hash of what was signed.
    tie: [u8; 10],
}

impl LinkState {
    /// The most in one message. Further ones are not looked at.
    pub const PER_MESSAGE: usize = 64;

    /// Signs record `number` of the signer's member.
    ///
    /// # Panics
    /// If some 20,000 interfaces are down, which is more than a member may have.
    pub fn sign(
        signer: &Signer,
        number: u64,
        down: impl IntoIterator<Item = IfId>,
        now: Wall,
    ) -> LinkState {
        let mut down: Vec<u32> = down.into_iter().map(u32::from).collect();
        down.sort_unstable();
        down.dedup();
        let bytes = Statement::sign(signer, KIND, &LinkStateBody { number, down }, now);
        LinkState::decode(&bytes).expect("a member's interfaces fit one record")
    }

    /// Reads a record without checking its signature.
    pub fn decode(bytes: &[u8]) -> Result<LinkState, Malformed> {
        let (statement, body) = Statement::decode::<LinkStateBody>(KIND, bytes)?;
        let down: Result<Box<[IfId]>, _> = body.down.into_iter().map(IfId::try_from).collect();
        let down = down.ok().filter(|down| down.is_sorted_by(|a, b| a < b));
        let down = down.ok_or(Malformed::OutOfRange)?;
        let mut hash = Context::new(&SHA256);
        hash.update(&statement.signed.message.header_and_body);
        Ok(LinkState(Arc::new(Inner {
            statement,
            number: body.number,
            down,
            tie: truncated(hash),
        })))
    }

    /// The encoded `SignedMessage`.
    pub fn bytes(&self) -> &Bytes {
        &self.0.statement.raw
    }

    /// The member that signed it.
    pub fn isd_as(&self) -> IsdAs {
        self.0.statement.signed.isd_as
    }

    /// Grows with each of the member's records.
    pub fn number(&self) -> u64 {
        self.0.number
    }

    /// When it was signed.
    pub fn signed_at(&self) -> Wall {
        self.0.statement.signed.timestamp
    }

    /// The interfaces that are down, in ascending order.
    pub fn down(&self) -> &[IfId] {
        &self.0.down
    }

    /// Whether it says that `interface` is down.
    pub fn is_down(&self, interface: IfId) -> bool {
        self.down().binary_search(&interface).is_ok()
    }

    /// Whether it replaces `other`, a record of the same member. Between equal numbers the one
    /// with more links down wins, and any two different records have a winner.
    pub fn supersedes(&self, other: &LinkState) -> bool {
        self.rank() > other.rank()
    }

    /// Bytes that sort as [`LinkState::supersedes`] orders.
    pub fn rank(&self) -> [u8; 20] {
        let mut rank = [0; 20];
        rank[..8].copy_from_slice(&self.number().to_be_bytes());
        rank[8..10].copy_from_slice(&(self.down().len() as u16).to_be_bytes());
        rank[10..].copy_from_slice(&self.0.tie);
        rank
    }

    pub(crate) fn statement(&self) -> &Statement {
        &self.0.statement
    }
}
