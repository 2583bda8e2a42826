//! What the other modules may know of links.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, Hash, Hasher};
use std::time::Duration;

use foldhash::quality::FixedState;
use tessa_clock::{Mono, Now};
use tessa_path::{LinkStates, Segment};
use tessa_proto::tessa::Hearing;
use tessa_trust::TrustStore;
use tessa_wire::status::InterfaceState;
use tessa_wire::{IfId, Isd, IsdAs};

use super::novelties::Novelties;

/// Whether a core is behind a dead link, and how many microseconds away it is.
pub(crate) type Distance = (bool, u32);

/// How long a report vouches for a member's links. With the 1.5 s in which a router notices a dead
/// link and the 0.1 s for which lookup reuses a verdict, this stays under the 5 s in which lookups must exclude it.
pub(crate) const FRESH_FOR: Duration = Duration::from_millis(3_300);

/// As long as a lookup may take.
const KEEN_FOR: Duration = Duration::from_secs(1);

/// The state of our own links, and how recently each member's link state was known to be current.
#[derive(Default)]
pub(crate) struct LinkView {
    pub up: BTreeSet<IfId>,
    pub probed: BTreeSet<IfId>,
    /// Links whose far end declares another type than ours. They count as down.
    pub disputed: BTreeSet<IfId>,
    /// What our routers have told this replica itself.
    pub spells: BTreeMap<IfId, Spell>,
    /// What the siblings are told of our routers.
    pub hearing: Hearing,
    /// The calls over links that are listed as down, which they have yet to be told. One ends a hold.
    pub called: BTreeSet<IfId>,
    /// A sibling that could speak hears more of them.
    pub is_outdone: bool,
    /// That has lasted, so hosts had better ask the sibling: calls to other members may not get out.
    pub is_deaf: bool,
    /// It keeps stalling or losing packets.
    pub is_ailing: bool,
    /// So it leaves its work to a sibling that does not.
    pub gives_way: bool,
    /// It has just done so again, so hosts had better ask that sibling.
    pub limps: bool,
    /// It has lately done neither.
    pub is_steady: bool,
    /// None of the cores above has answered for a while.
    pub has_lost_cores: bool,
    /// Some good up segment is not known to be saved at its core.
    pub has_unregistered: bool,
    /// When it last stored a segment over a route that it did not have.
    pub gained_at: Mono,
    pub novelties: Novelties,
    /// What each neighbour has last called its end of the link, by ours.
    pub far_ends: BTreeMap<IfId, IfId>,
    /// A sibling has a later folder, or a trusted key while this replica has none.
    pub is_outdated: bool,
    pub clock_is_off: bool,
    /// It was off, or has jumped, since trust was last judged by a clock that is right.
    pub clock_was_off: bool,
    /// Others may hold a link state of ours that we cannot take back, as one under a replaced key.
    pub has_stray_state: bool,
    /// When the link state that we hold was last known to match the member's routers. Sorted,
    /// since every answer passes over all of it.
    as_of: Vec<(IsdAs, Mono)>,
    /// The links that each member has last seen up, and when, while it could not speak of all.
    some_up: BTreeMap<IsdAs, (Mono, BTreeSet<IfId>)>,
    /// Reports that name a link state which has yet to reach us.
    ahead: BTreeMap<IsdAs, (u64, Mono)>,
    /// The time of the last report in which a member said that a beacon may be stuck at it, or above.
    unfed: BTreeMap<IsdAs, Mono>,
    /// At a core: the time of the last report that named a member as a child whose link is up.
    expected: BTreeMap<IsdAs, Mono>,
    /// The cores above us; `None` once an up segment or a link state has changed.
    pub cores: Option<Vec<(IsdAs, Distance)>>,
    /// By domain: cores that we reach, and that do not reach each other.
    pub apart: BTreeMap<Isd, Vec<IsdAs>>,
    /// How often a link was left out for want of a fresh report.
    pub unknown_verdicts: Cell<u64>,
    /// How often all links of a set have been judged.
    pub sets_judged: Cell<u64>,
    pub wanted: bool,
    /// Until then, some of the lookups that wait want the newest reports, and not merely fresh ones.
    pub keen_until: Mono,
    /// Until then, asking for reports again is not worth waiting for.
    pub gathered_until: Mono,
    /// No other member's report is fresh after this.
    pub in_touch_until: Mono,
    /// Our source of reports is silent, and from then on some of its last are too old.
    pub cut_off_at: Mono,
}

/// A time throughout which a router has said the same of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Spell {
    pub state: InterfaceState,
    pub since: Mono,
    pub as_of: Mono,
}

impl Spell {
    /// A standby's round of asking, and some to spare.
    pub const MAX_GAP: Duration = Duration::from_secs(3);

    /// Goes on with the spell of one more report, or gives way to it.
    pub fn extend(&mut self, next: Spell) {
        let goes_on = self.state == next.state && next.since <= self.as_of + Spell::MAX_GAP;
        *self = if goes_on { Spell { as_of: next.as_of, ..*self } } else { next };
    }
}

/// Whether this server may answer lookups.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Freshness {
    /// Yes.
    Fresh,
    /// In a moment: reports are on their way.
    Refreshing,
    /// No: it is cut off, and must answer busy.
    Stale,
}

/// Whether a link may be served. The worse verdict is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Verdict {
    Up,
    /// Neither end has a fresh report, or none that lists it as down has. It is left out, and the answer is partial.
    Unknown,
    Down,
}

impl LinkView {
    /// Whether our link on this interface is up and not drained.
    pub fn is_up(&self, interface: IfId) -> bool {
        self.up.contains(&interface)
    }

    /// Whether this link's router does not report, so that only a connection can show it to be up.
    pub fn is_probed(&self, interface: IfId) -> bool {
        self.probed.contains(&interface)
    }

    /// False while our wall clock is known to be too far from our peers'.
    pub fn clock_ok(&self) -> bool {
        !self.clock_is_off
    }

    /// Whether nothing speaks for leaving the member's work to a sibling.
    pub fn is_fit(&self) -> bool {
        self.clock_ok() && !self.is_outdone && !self.gives_way && !self.is_outdated
    }

    /// Whether the clock is right again, and this is the first call since.
    pub fn take_clock_return(&mut self) -> bool {
        self.clock_ok() && std::mem::take(&mut self.clock_was_off)
    }

    /// Ages all that vouches for a link. Doubts keep their dates, and so last no less.
    pub fn on_stopped(&mut self, length: Duration) {
        let reports = (self.as_of.iter_mut().map(|it| &mut it.1))
            .chain(self.some_up.values_mut().map(|it| &mut it.0))
            .chain(self.ahead.values_mut().map(|it| &mut it.1));
        let spells = self.spells.values_mut().flat_map(|it| [&mut it.since, &mut it.as_of]);
        let ends = [&mut self.gathered_until, &mut self.in_touch_until];
        reports.chain(spells).chain(ends).for_each(|date| date.backdate(length));
    }

    /// Says that lookups are waiting. Call it until they are answered.
    pub fn want(&mut self) {
        self.wanted = true;
    }

    /// The same for lookups that may end in "no path", or that have met a link with no fresh report.
    pub fn want_newest(&mut self, now: Mono) {
        (self.wanted, self.keen_until) = (true, now + KEEN_FOR);
    }

    /// Whether the links module has yet to hear of that.
    pub fn is_wanted(&self) -> bool {
        self.wanted
    }

    /// Whether lookups may be answered now.
    pub fn freshness(&self, Now { mono: now, .. }: Now) -> Freshness {
        if now >= self.gathered_until {
            Freshness::Refreshing
        } else if now < self.in_touch_until.min(self.cut_off_at) {
            Freshness::Fresh
        } else {
            Freshness::Stale
        }
    }

    /// Judges the link between two (network, interface) ends.
    pub fn verdict(
        &self,
        states: &LinkStates,
        a: (IsdAs, IfId),
        b: (IsdAs, IfId),
        now: Mono,
    ) -> Verdict {
        let listing = [a, b].into_iter().filter(|&(member, id)| states.is_down(member, id));
        // An end without a fresh report may have taken its "down" back.
        let is_down = listing.map(|(member, _)| self.is_fresh(member, now)).max();
        if is_down == Some(true) {
            Verdict::Down
        } else if is_down.is_none() && (self.vouches(a, now) || self.vouches(b, now)) {
            Verdict::Up
        } else {
            self.unknown_verdicts.update(|count| count + 1);
            Verdict::Unknown
        }
    }

    /// The worst verdict on a segment's links, peering links aside.
    pub fn segment_verdict(&self, states: &LinkStates, segment: &Segment, now: Now) -> Verdict {
        let links = segment.hops().array_windows();
        let verdicts = links.map(|[a, b]| {
            self.verdict(states, (a.isd_as, a.egress), (b.isd_as, b.ingress), now.mono)
        });
        verdicts.max().unwrap_or(Verdict::Up)
    }

    fn vouches(&self, (member, id): (IsdAs, IfId), now: Mono) -> bool {
        let has_seen =
            |(as_of, up): &(Mono, BTreeSet<IfId>)| now < *as_of + FRESH_FOR && up.contains(&id);
        self.is_fresh(member, now) || self.some_up.get(&member).is_some_and(has_seen)
    }

    /// Takes the report that these links of a certified `member` were up at `as_of`.
    pub fn on_some_up(&mut self, member: IsdAs, as_of: Mono, up: BTreeSet<IfId>) {
        if self.some_up.get(&member).is_none_or(|it| it.0 < as_of) {
            self.some_up.insert(member, (as_of, up));
        }
    }

    /// The fresh ones of those.
    pub fn some_up(&self, now: Mono) -> impl Iterator<Item = (IsdAs, Mono, &BTreeSet<IfId>)> {
        let all = self.some_up.iter().map(|(&member, (as_of, up))| (member, *as_of, up));
        all.filter(move |it| now < it.1 + FRESH_FOR)
    }

    pub fn is_fresh(&self, member: IsdAs, now: Mono) -> bool {
        now < self.as_of(member) + FRESH_FOR
    }

    /// The time of a member's newest report; long ago if there is none.
    pub fn as_of(&self, member: IsdAs) -> Mono {
        self.place(member).map_or(Mono(0), |place| self.as_of[place].1)
    }

    pub fn fresh_members(&self, now: Mono) -> impl Iterator<Item = (IsdAs, Mono)> + '_ {
        self.as_of.iter().copied().filter(move |&(_, as_of)| now < as_of + FRESH_FOR)
    }

    /// Takes the report that `member`'s link state `number` was current at `as_of`. Returns false
    /// if we lack that link state; the report then counts once it arrives.
    pub fn on_report(
        &mut self,
        (states, trust): (&LinkStates, &TrustStore),
        member: IsdAs,
        number: u64,
        as_of: Mono,
    ) -> bool {
        let place = match self.place(member) {
            Ok(place) => place,
            // A core could name any number of members. One without a certificate has no segment.
            Err(_) if trust.chains(member).is_empty() => return true,
            Err(place) => {
                self.as_of.insert(place, (member, Mono(0)));
                place
            }
        };
        let held = number == 0 || states.get(member).is_some_and(|state| number <= state.number());
        if held {
            self.advance(place, as_of);
        } else {
            self.ahead.insert(member, (number, as_of));
        }
        held
    }

    /// The report of that time, which has been taken, says that `member` is unfed.
    pub fn on_unfed(&mut self, member: IsdAs, as_of: Mono) {
        if self.place(member).is_ok() {
            let newest = self.unfed.entry(member).or_default();
            *newest = as_of.max(*newest);
        }
    }

    pub fn unfed_as_of(&self, member: IsdAs) -> Option<Mono> {
        self.unfed.get(&member).copied()
    }

    /// A later report does not end this at once, since the beacon has yet to go on from there.
    pub fn is_unfed(&self, member: IsdAs, now: Mono) -> bool {
        self.unfed_as_of(member).is_some_and(|as_of| now < as_of + FRESH_FOR)
    }

    pub fn on_expected(&mut self, member: IsdAs, as_of: Mono) {
        let newest = self.expected.entry(member).or_default();
        *newest = as_of.max(*newest);
    }

    /// The members that have no fresh report, though a parent's says that a link to them is up, and
    /// the time of that one.
    pub fn missing_members(&self, now: Mono) -> impl Iterator<Item = (IsdAs, Mono)> + '_ {
        let expected = self.expected.iter().map(|(&member, &as_of)| (member, as_of));
        expected.filter(move |&(it, as_of)| now < as_of + FRESH_FOR && !self.is_fresh(it, now))
    }

    /// The same for as long as the reports say the same of every member, however often they are renewed or lapse
    /// in between.
    pub fn outlook(&self, now: Mono) -> u64 {
        let mut hasher = FixedState::default().build_hasher();
        self.fresh_members(now).for_each(|(member, _)| member.hash(&mut hasher));
        let unfed = self.unfed.iter().filter(|&(_, &as_of)| now < as_of + FRESH_FOR);
        unfed.for_each(|(member, _)| (0, member).hash(&mut hasher));
        self.missing_members(now).for_each(|(member, _)| (1, member).hash(&mut hasher));
        self.some_up(now).for_each(|(member, _, up)| (2, member, up).hash(&mut hasher));
        hasher.finish()
    }

    pub fn on_record(&mut self, member: IsdAs, number: u64) {
        if let Some(&(reported, as_of)) = self.ahead.get(&member)
            && reported <= number
            && let Ok(place) = self.place(member)
        {
            self.ahead.remove(&member);
            self.advance(place, as_of);
        }
    }

    fn place(&self, member: IsdAs) -> Result<usize, usize> {
        self.as_of.binary_search_by_key(&member, |&(member, _)| member)
    }

    fn advance(&mut self, place: usize, as_of: Mono) {
        let (_, newest) = &mut self.as_of[place];
        *newest = as_of.max(*newest);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spell_ends_with_another_state_or_a_gap_in_which_one_could_hide() {
        let at = |s| Mono::START + Duration::from_secs(s);
        let report = |state, s| Spell { state, since: at(s), as_of: at(s) };
        let (up, unknown) = (InterfaceState::Up, InterfaceState::Unknown);
        let mut spell = report(up, 0);
        let starts = [(up, 3), (up, 7), (unknown, 8), (up, 9), (up, 10)].map(|(state, s)| {
            spell.extend(report(state, s));
            spell.since
        });
        assert_eq!(starts, [0, 7, 8, 9, 9].map(at));
    }

    #[test]
    fn reports_about_members_without_a_certificate_take_no_room_and_ask_for_nothing() {
        let (mut view, known) = (LinkView::default(), (&LinkStates::default(), &TrustStore::new()));
        assert!((1..1_000).all(|member| view.on_report(
            known,
            IsdAs(member),
            member % 2,
            Mono::START
        )));
        assert!(view.as_of.is_empty() && view.ahead.is_empty());
    }
}
