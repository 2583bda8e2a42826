//! Offers a planned rollover to each member in its turn, by the rollover's [`Notice`].
//!
//! A list of ids ends with one more byte to say that its sender keeps to the turns. Whoever sees the rollover
//! named without that offers it to all at once, and leaves the byte out too.

use bytes::Bytes;
use tessa_trust::Notice;

use super::*;
use crate::trust::MAX_WAIT;
use crate::trust::gathering::belongs_to;

#[derive(Default)]
pub(super) struct Turns {
    /// The pieces that are offered in turns, and when the last turn is.
    pieces: BTreeSet<MaterialId>,
    until: Mono,
    /// Until then nothing is offered in turns, since somebody cannot wait.
    hurried_until: Mono,
}

impl Turns {
    /// The list for a `have` or a `want`.
    pub fn list(&self, cx: &Cx, ids: impl IntoIterator<Item = MaterialId>) -> Bytes {
        let mark =
            (cx.trust.gives_notice() && self.hurried_until <= cx.now.mono).then_some(Notice::MARK);
        ids.into_iter().flat_map(|id| id.0).chain(mark).collect()
    }
}

impl Flood {
    /// Owes the `news` since that generation to each neighbour in its turn. Returns false if it cannot wait.
    pub(super) fn offer_in_turns(&mut self, cx: &mut Cx, since: u64, news: &[MaterialId]) -> bool {
        let Some((_, notice)) = notice_of(cx, since) else {
            // A decision may rest on what is owed.
            if live(cx, since).any(|(_, piece)| is_urgent(piece)) {
                self.end_turns(cx);
            }
            return false;
        };
        let now = cx.now;
        if self.turns.until <= now.mono {
            self.turns.pieces.clear();
        }
        self.turns.until = self.turns.until.max(now.mono + (notice.all_told_at() - now.wall));
        let is_hurried = |id| self.asked.get(id).is_some_and(|it| it.is_hurried);
        if now.mono < self.turns.hurried_until || news.iter().any(is_hurried) {
            self.end_turns(cx);
            return false;
        }
        self.turns.pieces.extend(news);
        let held =
            self.neighbours.values().flat_map(|it| it.holds.iter().map(|id| (it.isd_as, *id)));
        let held = BTreeSet::from_iter(held);
        for (_, to) in self.neighbours.iter_mut().filter(|(peer, to)| takes_offers(cx, **peer, to))
        {
            to.owed.0.extend(news.iter().filter(|&&id| !held.contains(&(to.isd_as, id))));
            if !to.owed.0.is_empty() {
                let turn = notice.told_at(to.isd_as, to.is_core_of(cx, to.isd_as.isd()));
                let wait = (turn - now.wall) + SPARE_WAIT * u32::from(to.is_late());
                to.owed.1 = to.owed.1.min(now.mono + wait);
                self.next_compare = self.next_compare.min(to.owed.1);
            }
        }
        true
    }

    /// A neighbour has sent this list in a `have` or a `want`.
    pub(super) fn on_list(&mut self, cx: &mut Cx, list: &[u8]) {
        if Notice::is_marked(list) {
            return;
        }
        for id in MaterialId::split(list) {
            self.asked.entry(id).and_modify(|it| it.is_hurried = true);
        }
        if MaterialId::split(list).any(|id| self.turns.pieces.contains(&id)) {
            self.end_turns(cx);
        }
    }

    /// Ends the turns, also of pieces that a sibling has yet to pass on through the store.
    pub fn hurry(&mut self, cx: &mut Cx) {
        self.turns.until = self.turns.until.max(cx.now.mono + MAX_WAIT);
        self.end_turns(cx);
    }

    /// Siblings and others who hold the pieces get the offer too, so that they end their own turns.
    fn end_turns(&mut self, cx: &mut Cx) {
        let (now, turns) = (cx.now.mono, &mut self.turns);
        let pieces = std::mem::take(&mut turns.pieces);
        if now < std::mem::replace(&mut turns.hurried_until, turns.until) || turns.until <= now {
            return;
        }
        let offer = Kind::Have(turns.list(cx, pieces.iter().copied()));
        for sibling in 0..cx.member.topology.replicas.len() as u8 {
            send(cx, Peer::Sibling(sibling), offer.clone());
        }
        for (&peer, to) in &mut self.neighbours {
            to.owed.0.retain(|id| !pieces.contains(id));
            if !pieces.is_empty() && takes_offers(cx, peer, to) {
                send(cx, peer, offer.clone());
            }
        }
    }
}

/// The domain and notice of the rollover that all news since that generation belongs to, while its turns last.
pub(super) fn notice_of(cx: &Cx, since: u64) -> Option<(Isd, Notice)> {
    let (isd, now) = (live(cx, since).next()?.1.isd(), cx.now.wall);
    let (notice, trc) = (cx.trust.notice(isd, now)?, cx.trust.latest(isd, now)?);
    let is_all = live(cx, since).all(|(_, piece)| piece.isd() == isd && belongs_to(trc, piece));
    (is_all && now < notice.all_told_at()).then_some((isd, notice))
}

fn takes_offers(cx: &Cx, peer: Peer, to: &Neighbour) -> bool {
    match peer {
        Peer::Member(_) => cx.watches_links,
        _ => is_dialled(peer) || to.link_to.is_none(),
    }
}
