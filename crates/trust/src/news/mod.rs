//! How a host gets trust material from another member's replica, while its own are down.
//!
//! Every piece verifies on its own, so it may come from anybody. A question and its answer are one
//! packet each, and the replica keeps nothing between them. The host compares each list of ids by digests, fetches
//! the pieces that it lacks, and from then on asks for what is added. No answer is longer than its question, so none
//! can flood a third party.

mod index;

use std::net::IpAddr;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use tessa_clock::{Now, Wall};
use tessa_proto::proto::crypto::v1::SignedMessage;
pub use tessa_proto::tessa::trust::question::Asks;
use tessa_proto::tessa::trust::{self as wire, Comparison};
pub use tessa_proto::tessa::trust::{Answer, List, Part, Question};
use tessa_wire::{Isd, IsdAs};

pub use self::index::{Indexes, Span};
use crate::names::{Entry, Table};
use crate::{Material, MaterialId, Signer, TrustStore};

/// The first byte of both. It is none that hosts use among themselves, or replicas.
const MARK: u8 = 0x2e;
const PROOF: &[u8] = b"tessa news 1";
/// How far a proof's date may be from the replica's time: the clocks' skew, and a slow way.
const PROOF_LIFE: Duration = Duration::from_secs(5);
/// The most that an answer takes beside its ticket, its word and its content.
const ANSWER_BYTES: usize = 76;
/// What the word on one domain's names adds.
const TOLD_BYTES: usize = 23;
/// The tag and length of a field that fits a packet.
const FIELD_BYTES: usize = 3;

/// What a process holds. A host has no table unless it uses names.
pub type Holdings<'a> = (&'a TrustStore, Option<&'a Table>);

/// Which list is meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shelf {
    /// The pieces that are [urgent](is_urgent).
    Urgent,
    /// The other pieces.
    Other,
    /// The entries of names, which have places of their own.
    Names,
}

struct Listed {
    place: u64,
    isd: Isd,
    id: MaterialId,
}

impl Shelf {
    /// The question for the page that follows a place of this `run`, or else for the comparison of a `span`.
    pub fn list(self, run: u64, after: u64, span: Option<&Span>) -> List {
        let span = span.map(|it| wire::Span { first: *it.start(), last: *it.end() });
        let (urgent, names) = (self == Shelf::Urgent, self == Shelf::Names);
        List { run, after, urgent, names, seals_of: Vec::new(), span }
    }

    fn of(list: &List) -> Shelf {
        match list {
            List { names: true, .. } => Shelf::Names,
            List { urgent: true, .. } => Shelf::Urgent,
            _ => Shelf::Other,
        }
    }

    /// The place of its end.
    fn last(self, (trust, names): Holdings) -> u64 {
        if self == Shelf::Names { names.map_or(0, Table::generation) } else { trust.generation() }
    }

    fn since(
        self,
        after: u64,
        (trust, names): Holdings<'_>,
        now: Wall,
    ) -> Box<dyn Iterator<Item = Listed> + '_> {
        if self == Shelf::Names {
            let entries = names.into_iter().flat_map(move |it| it.since(after));
            return Box::new(entries.map(|(place, slot, id)| Listed {
                place,
                isd: slot.isd(),
                id,
            }));
        }
        let pieces = trust.since(after).filter(move |(_, it)| {
            is_urgent(it) == (self == Shelf::Urgent) && trust.is_live(it, now)
        });
        Box::new(
            pieces.filter_map(|(id, it)| {
                Some(Listed { place: trust.position(id)?, isd: it.isd(), id })
            }),
        )
    }
}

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
    /// most.
    pub fn answer(
        &self,
        asks: &Asks,
        (names, indexes): (&Table, &mut Indexes),
        mut answer: Answer,
        size: usize,
        now: Now,
    ) -> Option<Vec<u8>> {
        // The rest of the packet is for the ids.
        answer.told.truncate(size / 2 / TOLD_BYTES);
        if !answer.told.is_empty() {
            answer.said = names.digest_of_what_is_said().to_vec().into();
        }
        let word = answer.told.len() * TOLD_BYTES + FIELD_BYTES + answer.said.len();
        let taken = ANSWER_BYTES + answer.ticket.len() + word;
        let mut room = size.checked_sub(taken)?;
        answer.seals.retain(|seal| {
            let left = room.checked_sub(seal.len() + FIELD_BYTES).filter(|&it| it >= size / 4);
            left.map(|left| room = left).is_some()
        });
        (answer.last, answer.last_name) = (self.generation(), names.generation());
        let held = (self, Some(names));
        match asks {
            Asks::List(list @ List { span: Some(span), .. }) => {
                let index = indexes.of(Shelf::of(list), held, now);
                let (ids, parts) = index.describe(&(span.first..=span.last), room)?;
                (answer.up_to, answer.content) = (index.up_to, ids);
                answer.comparison = Some(Comparison { parts });
            }
            Asks::List(list) => {
                let (shelf, after) =
                    (Shelf::of(list), if list.run == answer.run { list.after } else { 0 });
                let mut listed = shelf.since(after, held, now.wall);
                let page = Vec::from_iter(listed.by_ref().take(room / size_of::<MaterialId>()));
                answer.up_to =
                    if listed.next().is_some() { page.last()?.place } else { shelf.last(held) };
                answer.content = MaterialId::join(page.iter().map(|it| it.id));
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
