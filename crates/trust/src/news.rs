//! How a host gets trust material from another member's replica, while its own are down.
//!
//! Every piece verifies on its own, so it may come from anybody. A question and its answer are one
//! packet each, and the replica keeps nothing between them. The host asks for a list of ids, and then
//! for the pieces that it lacks. No answer is longer than its question, so none can flood a third party.

use std::net::IpAddr;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use tessa_clock::Wall;
use tessa_proto::proto::crypto::v1::SignedMessage;
pub use tessa_proto::tessa::trust::question::Asks;
pub use tessa_proto::tessa::trust::{Answer, List, Part, Question};
use tessa_wire::IsdAs;

use crate::names::{Entry, Table};
use crate::{Material, MaterialId, Signer, TrustStore};

/// The first byte of both. It is none that hosts use among themselves, or replicas.
const MARK: u8 = 0x2e;
const PROOF: &[u8] = b"tessa news 1";
/// How far a proof's date may be from the replica's time: the clocks' skew, and a slow way.
const PROOF_LIFE: Duration = Duration::from_secs(5);
/// The most that an answer takes beside its ticket and its content.
const ANSWER_BYTES: usize = 72;
/// What the word on one domain's names adds.
const TOLD_BYTES: usize = 14;
/// The tag and length of a field that fits a packet.
const FIELD_BYTES: usize = 3;

/// Whether a UDP payload is a question or an answer.
pub fn is_news(payload: &[u8]) -> bool {
    payload.first() == Some(&MARK)
}

/// The payload for a question or an answer, padded to `size` if it is shorter.
pub fn write(message: &impl Message, size: usize) -> Vec<u8> {
    let mut payload = [vec![MARK], message.encode_length_delimited_to_vec()].concat();
    payload.resize(payload.len().max(size), 0);
    payload
}

/// Reads what [`write`] made.
pub fn read<M: Message + Default>(payload: &[u8]) -> Option<M> {
    M::decode_length_delimited(payload.strip_prefix(&[MARK])?).ok()
}

/// Whether a piece can take trust away. Those are listed apart, so that they never wait behind chains.
pub fn is_urgent(piece: &Material) -> bool {
    matches!(piece, Material::Trc(_) | Material::Decision(_))
}

/// Shows the member `asked` that the signer is a host of its own member.
pub fn proof(signer: &Signer, asked: IsdAs, now: Wall) -> Bytes {
    signer.sign(PROOF, &[&asked.0.to_be_bytes()], now).encode_to_vec().into()
}

impl TrustStore {
    /// Whether `proof` was lately made for the member `asked`, by the host of `member` at `ip`.
    pub fn proves(
        &self,
        proof: &[u8],
        (member, ip): (IsdAs, IpAddr),
        asked: IsdAs,
        now: Wall,
    ) -> bool {
        let Ok(message) = SignedMessage::decode(proof) else { return false };
        self.verify_for_host(ip, &message, &[&asked.0.to_be_bytes()], now).is_ok_and(|signed| {
            (signed.isd_as, &signed.body[..]) == (member, PROOF)
                && (now - PROOF_LIFE..now + PROOF_LIFE).contains(&signed.timestamp)
        })
    }

    /// Completes `answer`, which has its number, run, ticket, word and seals, so that it is written in `size` bytes at
    /// most. Only pieces that are `worth_listing` are listed.
    pub fn answer(
        &self,
        asks: &Asks,
        names: &Table,
        mut answer: Answer,
        size: usize,
        worth_listing: impl Fn(&Material) -> bool,
    ) -> Option<Vec<u8>> {
        // The rest of the packet is for the ids.
        answer.told.truncate(size / 2 / TOLD_BYTES);
        let taken = ANSWER_BYTES + answer.ticket.len() + answer.told.len() * TOLD_BYTES;
        let mut room = size.checked_sub(taken)?;
        answer.seals.retain(|seal| {
            let left = room.checked_sub(seal.len() + FIELD_BYTES).filter(|&it| it >= size / 4);
            left.map(|left| room = left).is_some()
        });
        (answer.last, answer.last_name) = (self.generation(), names.generation());
        match asks {
            Asks::List(List { run, after, urgent, names: is_for_names, .. }) => {
                let after = if *run == answer.run { *after } else { 0 };
                let is_asked = |piece| is_urgent(piece) == *urgent && worth_listing(piece);
                let pieces = self.since(after).filter(|it| is_asked(it.1));
                let (ids, last): (&mut dyn Iterator<Item = (u64, MaterialId)>, _) =
                    match is_for_names {
                        true => {
                            (&mut names.since(after).map(|(at, _, id)| (at, id)), answer.last_name)
                        }
                        false => (
                            &mut pieces.filter_map(|(id, _)| Some((self.position(id)?, id))),
                            answer.last,
                        ),
                    };
                let page = Vec::from_iter(ids.take(room / size_of::<MaterialId>()));
                answer.up_to = if ids.next().is_some() { page.last()?.0 } else { last };
                answer.content = MaterialId::join(page.iter().map(|it| it.1));
            }
            Asks::Part(Part { id, offset }) => {
                let id = MaterialId::split(id).next()?;
                let piece = self.piece(id).map(Material::encode);
                let whole =
                    piece.or_else(|| names.by_id(id).map(Entry::encode)).unwrap_or_default();
                let rest = whole.get(*offset as usize..).unwrap_or_default();
                answer.content = whole.slice_ref(&rest[..rest.len().min(room)]);
                answer.length = whole.len() as u32;
            }
        }
        let payload = write(&answer, 0);
        debug_assert!(payload.len() <= size);
        Some(payload)
    }
}
