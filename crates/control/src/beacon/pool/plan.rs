//! What a pool's choice still lacks, and how badly.
//!
//! After new keys only the first segment and the spares are replaced at once. The rest waits for
//! the pool's refill, unless a member downstream needs it as a spare.

use std::collections::BTreeSet;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_path::SegmentId;
use tessa_path::set::Need;
use tessa_proto::tessa::beacon::Want;
use tessa_proto::tessa::beacon::beacon_message::Kind;
use tessa_rpc::Peer;
use tessa_wire::IfId;

use super::{MAX_HELD, Pool, Task, cover_of};
use crate::beacon::entry::{Entry, REPLACE_GAP, Standing, Urgency};
use crate::beacon::local::Local;
use crate::beacon::parts::Cover;
use crate::beacon::route::Itinerary;
use crate::beacon::send;
use crate::context::Cx;

impl Pool {
    /// Lists the tasks, and returns when there will be another. Each counts as done for those after
    /// it, so however much is missing, only one is without a path and only a few without a spare.
    pub(super) fn plan(
        &mut self,
        cx: &Cx,
        local: &Local,
        refill_after: Duration,
        is_asked: impl Fn(IfId, SegmentId) -> bool,
    ) -> Mono {
        self.tasks.iter_mut().for_each(Vec::clear);
        self.lacks_spare = false;
        let offered_since = self.offered_since.take();
        // A new connection takes the old offers away, and others are chosen in their places.
        let displaced = self.displaced.iter().filter_map(|id| self.entries.get(id));
        let any = self.kept().chain(displaced).any(|entry| entry.has_old_key(cx));
        self.superseded_at = any.then(|| self.superseded_at.unwrap_or(cx.now.mono));
        let refill_at = self.superseded_at.map_or(Mono(0), |at| at + refill_after);
        self.refill_at = refill_at;
        let (mut in_hand, mut open, mut next) = (Vec::new(), Vec::new(), Mono::NEVER);
        for (rank, &id) in self.chosen.iter().enumerate() {
            let Some(entry) = self.entries.get(&id) else { continue };
            let (is_good, is_asked) = (entry.is_good(cx), is_asked(entry.ingress(), id));
            in_hand.extend((is_good || is_asked).then_some(entry));
            if !is_asked && entry.job(cx, local).is_some() {
                match entry.due_at(cx) {
                    due if due > cx.now.mono => next = next.min(due),
                    _ => open.push((rank, id, entry, is_good || entry.is_blocked(cx))),
                }
            }
        }
        if !open.is_empty() || any {
            let mut cover = cover_of(in_hand);
            for (rank, id, entry, adds_nothing) in open {
                let Entry { route, .. } = entry;
                let need = match adds_nothing {
                    true => Need::Refresh,
                    false => cover.need_of(route, entry.latency_us()),
                };
                let need =
                    if entry.urgency > Urgency::None { need.min(Need::NoSpare) } else { need };
                if need <= Need::NoSpare {
                    cover.add(route, entry.latency_us());
                }
                if need <= Need::NoSpare || refill_at <= cx.now.mono {
                    self.tasks[need as usize].push(Task { rank, ingress: entry.ingress(), id });
                } else {
                    next = next.min(refill_at);
                }
            }
            if any {
                self.borrow_spares(cx, local, &mut cover, offered_since);
            }
            if self.lacks_spare {
                next = next.min(self.insist_on_spares(cx, cover));
            }
        }
        next
    }

    /// The chosen spares may be ones that their neighbours replace last. But each neighbour has
    /// replaced spares of its own, so those stand in until the next choice.
    fn borrow_spares(
        &mut self,
        cx: &Cx,
        local: &Local,
        cover: &mut Cover,
        among: Option<BTreeSet<SegmentId>>,
    ) {
        let lacks_spare = |pool: &Pool, cover: &Cover| {
            cover.weak_points() > pool.cover.weak_points() && pool.chosen.len() < MAX_HELD
        };
        if !lacks_spare(self, cover) {
            return;
        }
        let rank = |(&id, entry): (&SegmentId, &Entry)| {
            let offer =
                entry.offer.filter(|_| entry.held.is_none() && !entry.has_old_offer(local))?;
            Some((offer.latency_us, id))
        };
        let mut offers = match among {
            Some(ids) => {
                Vec::from_iter(ids.iter().filter_map(|id| rank(self.entries.get_key_value(id)?)))
            }
            None => Vec::from_iter(self.entries.iter().filter_map(rank)),
        };
        offers.sort_unstable();
        // What is no way round now is none once more have been added, so one pass does.
        for (_, id) in offers {
            let entry = &self.entries[&id];
            let need = cover.need_of(&entry.route, u32::MAX);
            if need <= Need::NoSpare
                && !self.is_chosen(id)
                && entry.standing(cx, local) == Standing::Usable
            {
                cover.add(&entry.route, entry.latency_us());
                self.tasks[need as usize].push(Task { rank: 0, ingress: entry.ingress(), id });
                self.chosen.push(id);
                if !lacks_spare(self, cover) {
                    return;
                }
            }
        }
        (self.lacks_spare, self.offered_since) = (true, Some(BTreeSet::new()));
    }

    /// A neighbour's spares avoid one thing each, and those that we need may all run through us or
    /// our domain. So once nothing has come for a while, the chosen ones are asked for. Returns when.
    fn insist_on_spares(&mut self, cx: &Cx, mut cover: Cover) -> Mono {
        let replaced = self.kept().filter_map(|entry| Some(entry.held.as_ref()?.since));
        let due = replaced.chain(self.superseded_at).max().unwrap_or_default() + REPLACE_GAP;
        if cx.now.mono < due {
            return due;
        }
        for id in &self.chosen {
            let Some(entry) = self.entries.get_mut(id).filter(|it| it.awaits_upstream(cx)) else {
                continue;
            };
            let need = cover.need_of(&entry.route, u32::MAX);
            if need <= Need::NoSpare {
                entry.urgency = entry.urgency.max(Urgency::Needed);
                cover.add(&entry.route, entry.latency_us());
            }
            if need == Need::NoPath {
                break;
            }
        }
        Mono::NEVER
    }

    /// Tells the neighbours which of their offers we need replaced.
    pub(super) fn pass_on_needs(&mut self, cx: &mut Cx, local: &Local) {
        for id in self.chosen.iter().filter(|_| self.superseded_at.is_some()) {
            if let Some(entry) = self.entries.get_mut(id)
                && entry.urgency == Urgency::Needed
                && entry.job(cx, local).is_none()
            {
                entry.urgency = Urgency::PassedOn(cx.now.mono);
                let needed = vec![Itinerary::encode(entry.route.beacon())];
                let want = Want { routes: Vec::new(), needed };
                send(cx, Peer::Neighbour(entry.ingress()), Kind::Want(want));
            }
        }
    }
}
