//! The questions to one replica of another member: for its lists of ids, and for the pieces that are lacking.
//!
//! Nothing that it says is believed. Its lists only say what to ask for, and an answer counts only if it
//! repeats the random number of a question that is open.

use std::collections::VecDeque;

use bytes::Bytes;
use tessa_clock::Mono;
use tessa_proto::tessa::names::Told;
use tessa_trust::names::{Entry, Table};
use tessa_trust::news::{Answer, Asks, List, Part, Question};
use tessa_trust::{Material, MaterialId, TrustStore};

/// The most questions that are open at once.
const WINDOW: usize = 8;
/// The most in one round. That fetches a domain's new chains in a second, and bounds what a liar can cost.
const PER_ROUND: usize = 256;
/// The largest TRC, and its wrapping.
const MAX_PIECE: usize = 257 << 10;

#[derive(Default)]
pub(super) struct Source {
    /// Names the start of the replica that the places in `lists` are of.
    run: u64,
    /// The urgent pieces, the others, and the names.
    lists: [Listing; 3],
    open: Vec<Open>,
    pub ticket: Bytes,
    /// How many new questions this round still allows.
    allowance: usize,
    /// What came with the last page of names.
    word: Word,
}

/// Unverified word on names, and the seals that came with it.
pub(super) type Word = (Vec<Told>, Vec<Bytes>);

#[derive(Default)]
struct Listing {
    /// The place up to which it has been listed, and that of its end.
    up_to: u64,
    last: u64,
    /// Whether its next page is to be asked for in this round.
    is_due: bool,
    /// The last page's ids that have yet to be asked for.
    ids: VecDeque<MaterialId>,
    /// When the question left whose answer reached its end, until all of that has come.
    ended: Option<Mono>,
}

struct Open {
    number: u64,
    list: usize,
    /// A piece, and what has come of it. Otherwise a page is asked for.
    piece: Option<(MaterialId, Vec<u8>)>,
    /// When it first left.
    asked: Mono,
    is_due: bool,
}

const URGENT: usize = 0;
const NAMES: usize = 2;

/// What the host holds. It has no table unless it uses names.
pub(super) type Holdings<'a> = (&'a TrustStore, Option<&'a Table>);

/// Unverified.
pub(super) enum Piece {
    Trust(Material),
    Names(Entry),
}

fn lacks((trust, names): Holdings, id: MaterialId) -> bool {
    !trust.holds(id) && names.is_none_or(|names| names.by_id(id).is_none())
}

impl Source {
    /// Has it ask for the next pages, and again for whatever has had no answer.
    pub fn begin_round(&mut self) {
        self.allowance = PER_ROUND;
        self.open.iter_mut().for_each(|open| open.is_due = true);
        self.lists.iter_mut().for_each(|list| list.is_due = true);
    }

    /// The next question, and whether its answer needs a whole packet. Unless it is to `hurry`, the pieces
    /// that are not urgent are listed at a page a round.
    pub fn next_question(
        &mut self,
        held: Holdings,
        hurry: bool,
        rng: &mut fastrand::Rng,
        now: Mono,
    ) -> Option<(Question, bool)> {
        if !self.open.iter().any(|open| open.is_due) {
            let (list, id) = (0..NAMES + usize::from(held.1.is_some()))
                .find_map(|list| Some((list, self.next_in(list, held, hurry)?)))?;
            let piece = id.map(|id| (id, Vec::new()));
            self.open.push(Open { number: rng.u64(..), list, piece, asked: now, is_due: true });
            self.allowance -= 1;
        }
        let open = self.open.iter_mut().find(|open| open.is_due)?;
        let Listing { up_to: after, last, .. } = self.lists[open.list];
        let asks = match &open.piece {
            Some((id, part)) => {
                Asks::Part(Part { id: id.0.to_vec().into(), offset: part.len() as u32 })
            }
            None => Asks::List(List {
                run: self.run,
                after,
                urgent: open.list == URGENT,
                names: open.list == NAMES,
                seals_of: Vec::new(),
            }),
        };
        open.is_due = false;
        let (number, ticket) = (open.number, self.ticket.clone());
        let question = Question { number, ticket, asks: Some(asks), ..Question::default() };
        Some((question, open.piece.is_some() || after < last || open.list == NAMES))
    }

    /// What to ask next about one list: for a piece, or else for a page.
    fn next_in(&mut self, list: usize, held: Holdings, hurry: bool) -> Option<Option<MaterialId>> {
        // The last place is kept for what is urgent.
        if self.allowance == 0 || self.open.len() + usize::from(list != URGENT) >= WINDOW {
            return None;
        }
        let listing = &mut self.lists[list];
        if let Some(id) = std::iter::from_fn(|| listing.ids.pop_front()).find(|&id| lacks(held, id))
        {
            return Some(Some(id));
        }
        let (is_urgent, is_behind) = (list == URGENT, listing.up_to < listing.last);
        let is_asked = self.open.iter().any(|open| open.list == list && open.piece.is_none());
        let is_due = match is_behind {
            true => listing.is_due || is_urgent || list == NAMES || hurry,
            false => listing.is_due && (is_urgent || list == NAMES),
        };
        (is_due && !is_asked).then(|| listing.is_due = false).map(|()| None)
    }

    pub fn awaits(&self, answer: &Answer) -> bool {
        self.open.iter().any(|open| open.number == answer.number)
    }

    /// Takes an answer that it [`awaits`](Self::awaits). Returns the piece that this completes.
    pub fn on_answer(&mut self, answer: Answer, held: Holdings) -> Option<Piece> {
        let mut open =
            self.open.remove(self.open.iter().position(|it| it.number == answer.number)?);
        self.ticket = answer.ticket.slice(..answer.ticket.len().min(32));
        let ends = [answer.last, answer.last, answer.last_name];
        self.lists.iter_mut().zip(ends).for_each(|(list, last)| list.last = last);
        if std::mem::replace(&mut self.run, answer.run) != answer.run {
            self.open.clear();
            self.lists
                .iter_mut()
                .for_each(|list| (list.up_to, list.is_due, list.ended) = (0, true, None));
        }
        let Some((_, part)) = &mut open.piece else {
            let listing = &mut self.lists[open.list];
            listing.ids.extend(MaterialId::split(&answer.content).filter(|&id| lacks(held, id)));
            listing.ended = (answer.up_to == listing.last).then_some(open.asked);
            if open.list == NAMES {
                self.word = (answer.told, answer.seals);
            }
            (listing.up_to, listing.is_due) = (answer.up_to, false);
            return None;
        };
        part.extend_from_slice(&answer.content);
        if part.len() >= answer.length as usize {
            return match open.list {
                NAMES => Entry::parse(part).ok().map(Piece::Names),
                _ => Material::decode_beside(part, held.0).ok().map(Piece::Trust),
            };
        } else if !answer.content.is_empty() && answer.length as usize <= MAX_PIECE {
            // A repeat of this answer must not be taken for the next part.
            (open.number, open.is_due) = (open.number.wrapping_add(1), self.allowance > 0);
            self.allowance = self.allowance.saturating_sub(1);
            self.open.push(open);
        }
        None
    }

    /// The time as of which all urgent pieces that it has have come, if that is news.
    pub fn take_confirmation(&mut self) -> Option<Mono> {
        self.take_end(URGENT)
    }

    /// The same for its names, with the word that it gave for them.
    pub fn take_word(&mut self) -> Option<(Mono, Word)> {
        self.take_end(NAMES).map(|asked| (asked, std::mem::take(&mut self.word)))
    }

    fn take_end(&mut self, list: usize) -> Option<Mono> {
        let listing = &mut self.lists[list];
        let is_fetching = self.open.iter().any(|it| it.list == list && it.piece.is_some());
        listing.ended.take_if(|_| listing.ids.is_empty() && !is_fetching)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many questions a round brings if each gets this answer.
    fn questions_in_a_round(answer: impl Fn(&mut fastrand::Rng) -> Answer) -> usize {
        let (mut source, trust) = (Source::default(), TrustStore::new());
        let (mut rng, mut count) = (fastrand::Rng::with_seed(1), 0);
        source.begin_round();
        while let Some((question, _)) =
            source.next_question((&trust, None), true, &mut rng, Mono::START)
        {
            let answer = answer(&mut rng);
            source.on_answer(Answer { number: question.number, ..answer }, (&trust, None));
            assert_eq!(source.take_confirmation(), None);
            count += 1;
        }
        count
    }

    #[test]
    fn a_replica_whose_lists_or_pieces_never_end_costs_a_bounded_number_of_questions() {
        for (is_restarting, length) in [(true, 0), (false, 0), (false, 200_000), (false, u32::MAX)]
        {
            let count = questions_in_a_round(|rng| Answer {
                run: if is_restarting { rng.u64(..) } else { 1 },
                last: u64::MAX,
                content: (0..160).map(|_| rng.u8(..)).collect(),
                length,
                ..Answer::default()
            });
            assert_eq!(count, PER_ROUND);
        }
    }
}
