//! The questions to one replica of another member: for its lists of ids, and for the pieces that are lacking.
//!
//! Each list is compared once, by digests, and from then on followed by its places. Nothing that the replica says
//! is believed. Its lists only say what to ask for, and an answer counts only if it repeats the random number of a
//! question that is open.

use std::collections::VecDeque;

use bytes::Bytes;
use tessa_clock::{Mono, Now};
use tessa_proto::tessa::names::Told;
use tessa_trust::names::{Entry, Table};
use tessa_trust::news::{Answer, Asks, Holdings, Indexes, Part, Question, Shelf, Span};
use tessa_trust::{Material, MaterialId, Subject, TrustStore};
use tessa_wire::Isd;

/// The most questions in one round. That fetches a domain's new chains in a second, and bounds what a liar can cost.
const PER_ROUND: usize = 256;
/// The most that are open at once: a round's, over a round trip of 250 ms.
const WINDOW: usize = PER_ROUND / 4;
/// So many of either are kept for what is urgent.
const KEPT: usize = 16;
/// The largest TRC, and its wrapping.
const MAX_PIECE: usize = 257 << 10;
/// The most ids, and the most spans, that one list has waiting. Past that, the replica is given up.
const MAX_BACKLOG: usize = 32_768;
const EVERYTHING: Span = 0..=u64::MAX;
/// In the order in which they are served.
const SHELVES: [Shelf; 3] = [Shelf::Urgent, Shelf::Other, Shelf::Names];

#[derive(Default)]
pub(super) struct Source {
    /// Names the start of the replica that the places in `lists` are of.
    run: Option<u64>,
    /// The domains that the lists are compared for.
    domains: Vec<Isd>,
    /// One for each shelf.
    lists: [Listing; 3],
    open: Vec<Open>,
    pub ticket: Bytes,
    /// How many new questions this round still allows.
    allowance: usize,
    /// What came with the last page of names, and when that was asked for.
    word: Option<(Mono, Word)>,
    /// The digest of what its names said then.
    said: Bytes,
}

/// Unverified word on names, and the seals that came with it.
pub(super) type Word = (Vec<Told>, Vec<Bytes>);

#[derive(Default)]
struct Listing {
    /// The place up to which it has been listed or is being compared, and that of its end.
    up_to: Option<u64>,
    last: u64,
    /// Whether its next page is to be asked for in this round.
    is_due: bool,
    /// The spans that are yet to be compared, the next one last.
    spans: Vec<Span>,
    /// The ids that have yet to be asked for.
    ids: VecDeque<MaterialId>,
    /// When the question left whose answer reached its end, until all of that has come.
    ended: Option<Mono>,
}

struct Open {
    number: u64,
    shelf: Shelf,
    want: Want,
    /// When it first left.
    asked: Mono,
    is_due: bool,
}

enum Want {
    /// What follows the list's place. Without one, all of it is compared.
    Page,
    Comparison(Span),
    /// With what has come of it.
    Piece(MaterialId, Vec<u8>),
}

/// Unverified.
pub(super) enum Piece {
    Trust(Material),
    Names(Entry),
}

fn lacks((trust, names): Holdings, id: MaterialId) -> bool {
    !trust.holds(id) && names.is_none_or(|names| names.by_id(id).is_none())
}

/// The domains that count, or will once their first TRCs have come.
fn admitted(trust: &TrustStore) -> Vec<Isd> {
    let decisions = trust.home().into_iter().flat_map(|home| trust.decisions(home));
    let named = decisions.filter_map(|it| match it.subject {
        Subject::Domain(isd, _) if trust.trcs(isd).is_empty() && !it.lifted => Some(isd),
        _ => None,
    });
    trust.domains().chain(named).collect()
}

impl Source {
    /// Has it ask for the next pages, and again for whatever has had no answer.
    pub fn begin_round(&mut self, trust: &TrustStore) {
        let domains = admitted(trust);
        if domains.iter().any(|it| !self.domains.contains(it)) {
            self.begin_anew();
        }
        (self.domains, self.allowance) = (domains, PER_ROUND);
        self.open.iter_mut().for_each(|open| open.is_due = true);
        self.lists.iter_mut().for_each(|list| list.is_due = true);
    }

    fn begin_anew(&mut self) {
        self.lists = SHELVES.map(|_| Listing { is_due: true, ..Listing::default() });
        (self.open, self.word) = Default::default();
    }

    /// Whether it has named more than can be kept track of.
    pub fn is_overflowing(&self) -> bool {
        self.lists.iter().any(|it| it.ids.len().max(it.spans.len()) > MAX_BACKLOG)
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
            let shelves =
                || SHELVES.into_iter().filter(|&it| it != Shelf::Names || held.1.is_some());
            let page = shelves().find(|&it| self.takes_turn(it)).map(|it| (it, Want::Page));
            let (shelf, want) = page
                .or_else(|| shelves().find_map(|it| Some((it, self.next_in(it, held, hurry)?))))?;
            self.open.push(Open { number: rng.u64(..), shelf, want, asked: now, is_due: true });
            self.allowance -= 1;
        }
        let open = self.open.iter_mut().find(|open| open.is_due)?;
        let Listing { up_to, last, .. } = self.lists[open.shelf as usize];
        let list =
            |span| Asks::List(open.shelf.list(self.run.unwrap_or(0), up_to.unwrap_or(0), span));
        let (asks, is_large) = match &open.want {
            Want::Page => {
                let is_behind = up_to.unwrap_or(0) < last;
                (
                    list(up_to.is_none().then_some(&EVERYTHING)),
                    is_behind || open.shelf == Shelf::Names,
                )
            }
            Want::Comparison(span) => (list(Some(span)), true),
            Want::Piece(id, part) => {
                (Asks::Part(Part { id: id.0.to_vec().into(), offset: part.len() as u32 }), true)
            }
        };
        open.is_due = false;
        let (number, ticket) = (open.number, self.ticket.clone());
        Some((Question { number, ticket, asks: Some(asks), ..Question::default() }, is_large))
    }

    /// Whether a list's page of this round is to be asked for now. That waits for no backlog.
    fn takes_turn(&mut self, shelf: Shelf) -> bool {
        let may_ask = self.allowance > 0 && !self.awaits_page(shelf);
        let listing = &mut self.lists[shelf as usize];
        let is_wanted = shelf != Shelf::Other || listing.is_behind();
        may_ask && is_wanted && std::mem::take(&mut listing.is_due)
    }

    /// What else to ask about one list.
    fn next_in(&mut self, shelf: Shelf, held: Holdings, hurry: bool) -> Option<Want> {
        let kept = if shelf == Shelf::Urgent { 0 } else { KEPT };
        if self.allowance <= kept || self.open.len() + kept >= WINDOW {
            return None;
        }
        let goes_on = (hurry || shelf != Shelf::Other) && !self.awaits_page(shelf);
        let listing = &mut self.lists[shelf as usize];
        let id = std::iter::from_fn(|| listing.ids.pop_front()).find(|&id| lacks(held, id));
        id.map(|id| Want::Piece(id, Vec::new()))
            .or_else(|| listing.spans.pop().map(Want::Comparison))
            .or_else(|| (goes_on && listing.is_behind()).then_some(Want::Page))
    }

    fn awaits_page(&self, shelf: Shelf) -> bool {
        self.open.iter().any(|it| it.shelf == shelf && matches!(it.want, Want::Page))
    }

    pub fn awaits(&self, answer: &Answer) -> bool {
        self.open.iter().any(|open| open.number == answer.number)
    }

    /// Takes an answer that it [`awaits`](Self::awaits). Returns the piece that this completes.
    pub fn on_answer(
        &mut self,
        answer: Answer,
        (held, own): (Holdings, &mut Indexes),
        now: Now,
    ) -> Option<Piece> {
        let mut open =
            self.open.remove(self.open.iter().position(|it| it.number == answer.number)?);
        self.ticket = answer.ticket.slice(..answer.ticket.len().min(32));
        let has_restarted = self.run.replace(answer.run).is_some_and(|run| run != answer.run);
        if has_restarted {
            self.begin_anew();
        }
        let ends = [answer.last, answer.last, answer.last_name];
        self.lists.iter_mut().zip(ends).for_each(|(list, last)| list.last = last);
        let Want::Piece(_, part) = &mut open.want else {
            if !has_restarted {
                self.on_listed(open, answer, (held, own), now);
            }
            return None;
        };
        part.extend_from_slice(&answer.content);
        if part.len() >= answer.length as usize {
            return match open.shelf {
                Shelf::Names => Entry::parse(part).ok().map(Piece::Names),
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

    fn on_listed(
        &mut self,
        open: Open,
        answer: Answer,
        (held, own): (Holdings, &mut Indexes),
        now: Now,
    ) {
        let listing = &mut self.lists[open.shelf as usize];
        if let Some(comparison) = answer.comparison.as_ref().filter(|it| !it.parts.is_empty()) {
            let span = if let Want::Comparison(span) = &open.want { span } else { &EVERYTHING };
            let own = own.of(open.shelf, held, now);
            listing.spans.extend(own.differences(span, &comparison.parts, &self.domains));
        }
        let lacking = MaterialId::split(&answer.content).filter(|&id| lacks(held, id));
        if let Want::Comparison(_) = open.want {
            return listing.ids.extend(lacking);
        }
        // News goes ahead of the backlog, in its order.
        Vec::from_iter(lacking).into_iter().rev().for_each(|id| listing.ids.push_front(id));
        listing.up_to = Some(answer.up_to);
        listing.ended = (answer.up_to == listing.last).then_some(open.asked);
        if open.shelf == Shelf::Names {
            (self.word, self.said) = (Some((open.asked, (answer.told, answer.seals))), answer.said);
        }
    }

    /// The time as of which all urgent pieces that it has have come, if that is news.
    pub fn take_confirmation(&mut self) -> Option<Mono> {
        self.take_end(Shelf::Urgent)
    }

    /// The same for all that its names say, with the word that it gave for them.
    pub fn take_word(&mut self, names: &Table) -> Option<(Mono, Word)> {
        let has_all = self.take_end(Shelf::Names).is_some();
        self.word.take_if(|_| has_all || self.said == names.digest_of_what_is_said()[..])
    }

    fn take_end(&mut self, shelf: Shelf) -> Option<Mono> {
        let listing = &mut self.lists[shelf as usize];
        let is_fetching =
            self.open.iter().any(|it| it.shelf == shelf && !matches!(it.want, Want::Page));
        listing
            .ended
            .take_if(|_| listing.ids.is_empty() && listing.spans.is_empty() && !is_fetching)
    }
}

impl Listing {
    fn is_behind(&self) -> bool {
        self.up_to.unwrap_or(0) < self.last
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many questions a round brings if each gets this answer.
    fn questions_in_a_round(answer: impl Fn(&mut fastrand::Rng) -> Answer) -> usize {
        let (mut source, trust) = (Source::default(), TrustStore::new());
        let (mut rng, mut count) = (fastrand::Rng::with_seed(1), 0);
        source.begin_round(&trust);
        let (mut own, now) =
            (Indexes::default(), Now { mono: Mono::START, wall: tessa_clock::Wall(0) });
        while let Some((question, _)) =
            source.next_question((&trust, None), true, &mut rng, Mono::START)
        {
            let answer = answer(&mut rng);
            source.on_answer(
                Answer { number: question.number, ..answer },
                ((&trust, None), &mut own),
                now,
            );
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
