//! Answers of which a stock client can make no path over a dead peering link.
//!
//! Entries list every peering link, and link states say which are usable. A stock client gets none,
//! so it is given a copy that is signed again from the entry that lists the link downwards. That goes
//! for its up segments, and for the down segments that meet one there, since it may have kept either
//! from before. No copy is stored. A segment whose copy does not come is withheld, even the last.
//!
//! A member asks its parent. For another member's down segment it asks through the cores.
//!
//! Nobody remembers who has asked: whoever still lacks a copy asks again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tessa_clock::{Budget, Mono};
use tessa_path::{Extender, Segment, SegmentId};
use tessa_proto::tessa::beacon::beacon_message::Kind;
use tessa_rpc::Peer;
use tessa_wire::{IfId, IsdAs, LinkTo};

use super::local::Local;
use super::send;
use crate::context::links::Verdict;
use crate::context::{Cx, Sender};
use crate::lookup::{has_way, live_cores, up_segments};

pub(crate) const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// Clients wait this long for the members above.
pub(crate) const PATIENCE: Duration = Duration::from_millis(800);
/// By then a sibling has taken over from any speaker on the way, and a copy is asked for less often.
const TAKEOVER: Duration = Duration::from_secs(4);
/// After a break this long in the asking, nobody is at work on a copy. So [`PATIENCE`] starts again.
const BREAK: Duration = Duration::from_millis(1_500);
const KEPT_FOR: Duration = Duration::from_secs(10);
const MAX_COPIES: usize = 4_096;
/// Segments that do not verify, from one member. Past that, what it asks for is not looked at.
const FORGERIES: Budget = Budget::new(20, 100);

type End = (IsdAs, IfId);
/// The route and the timestamp, which a copy shares with its original.
type Key = (SegmentId, u32);

#[derive(Default)]
pub(super) struct Trimmer {
    copies: BTreeMap<Key, Copy>,
    forgeries: BTreeMap<IsdAs, Budget>,
    sweep_at: Mono,
}

struct Copy {
    /// The links that it leaves out.
    dead: Vec<End>,
    segment: Option<Segment>,
    /// Since when it has been asked for without a break.
    since: Mono,
    /// When it was last found missing.
    missed_at: Mono,
    ask_at: Mono,
}

/// What a stock client gets.
pub struct Trimmed {
    /// The segments, or copies of them.
    pub segments: Vec<Segment>,
    /// Some are left out, since a member does not sign or a link is in doubt.
    pub is_partial: bool,
}

impl Trimmer {
    /// `None` means that copies are on their way, or that no segment is left without one.
    pub fn ups(&mut self, cx: &mut Cx, local: &Local, ups: &[Segment]) -> Option<Trimmed> {
        let (mut segments, mut missing) = (Vec::new(), Vec::new());
        for up in ups {
            let dead = dead_links(cx, up);
            let wants_copy = !dead.is_empty() || is_outdated(cx, up);
            let copy = wants_copy.then(|| self.copy(cx, local, (up, &dead), true)).flatten();
            match copy.or_else(|| dead.is_empty().then(|| up.clone())) {
                Some(segment) => segments.push(segment),
                None => missing.push(key(up)),
            }
        }
        self.unless_awaited(segments, &missing, cx.now.mono)
    }

    /// The same for another member's segments. Those are left out that meet an up segment at a link whose
    /// ends are both silent, since nobody could sign that away.
    pub fn downs(&mut self, cx: &mut Cx, local: &Local, downs: &[Segment]) -> Option<Trimmed> {
        let (cut, doubtful): (BTreeSet<_>, BTreeSet<_>) =
            unsafe_meetings(cx, downs).into_iter().partition(|link| is_dead(cx, link));
        let (mut segments, mut missing) = (Vec::new(), Vec::new());
        for down in downs.iter().filter(|it| peerings(it).all(|link| !doubtful.contains(&link))) {
            // One of a single entry reaches no stock client.
            if down.hops().len() == 1 || peerings(down).all(|link| !cut.contains(&link)) {
                segments.push(down.clone());
                continue;
            }
            match self.copy(cx, local, (down, &dead_links(cx, down)), true) {
                Some(copy) => segments.push(copy),
                None => missing.push(key(down)),
            }
        }
        let trimmed = self.unless_awaited(segments, &missing, cx.now.mono)?;
        Some(Trimmed { is_partial: trimmed.is_partial || !doubtful.is_empty(), ..trimmed })
    }

    fn unless_awaited(
        &self,
        segments: Vec<Segment>,
        missing: &[Key],
        now: Mono,
    ) -> Option<Trimmed> {
        let mut awaited = missing.iter().filter_map(|key| self.copies.get(key));
        let is_partial = !missing.is_empty();
        // A stock client sees no mark, and would take an empty answer for the truth.
        let must_wait =
            is_partial && segments.is_empty() || awaited.any(|copy| now < copy.since + PATIENCE);
        (!must_wait).then_some(Trimmed { segments, is_partial })
    }

    /// Another replica wants a copy.
    pub fn on_wanted(&mut self, cx: &mut Cx, local: &Local, from: Sender, bytes: &Bytes) {
        let Ok(segment) = Segment::decode(bytes) else { return };
        let (is_sibling, dead) = (matches!(from.peer, Peer::Sibling(_)), dead_links(cx, &segment));
        let is_for_us = match from.peer {
            Peer::Host(_) => false,
            Peer::Sibling(_) => segment.last() == cx.me,
            _ if segment.is_beacon() => {
                segment.last() == cx.me && from.interface == Some(segment.last_hop().egress)
            }
            _ if segment.last() == cx.me => from.isd_as == segment.first(),
            _ => {
                cx.member.topology.core
                    && (segment.first() == cx.me || from.isd_as.isd() == cx.me.isd())
            }
        };
        let forgeries = self.forgeries.entry(from.isd_as).or_insert(FORGERIES);
        if !is_for_us || dead.is_empty() || forgeries.available(cx.now.mono) == 0 {
            return;
        }
        let Ok(segment) = cx.verifier.verify(&cx.trust, segment, cx.now.wall) else {
            return forgeries.spend(1, cx.now.mono);
        };
        if let Some(copy) = self.copy(cx, local, (&segment, &dead), !is_sibling) {
            send(cx, from.peer, Kind::Trimmed(copy.bytes().clone()));
        }
    }

    pub fn on_copy(&mut self, cx: &mut Cx, bytes: &Bytes) {
        if let Ok(segment) = Segment::decode(bytes)
            && let Some(copy) = self.copies.get_mut(&key(&segment))
            && copy.segment.is_none()
            && dead_links(cx, &segment).is_empty()
            && let Ok(segment) = cx.verifier.verify(&cx.trust, segment, cx.now.wall)
        {
            copy.segment = Some(Segment::clone(&segment));
        }
    }

    /// The copy of a segment without its `dead` links. Only the speaker can ask the parent.
    fn copy(
        &mut self,
        cx: &mut Cx,
        local: &Local,
        (of, dead): (&Segment, &[End]),
        relay: bool,
    ) -> Option<Segment> {
        if of.last() != cx.me {
            let next = towards_owner(cx, of).filter(|&it| cx.dial(it));
            return self.ask(cx, (of, dead), Vec::from_iter(next.map(Peer::Member)));
        }
        let dead_above = Vec::from_iter(dead.iter().copied().filter(|end| end.0 != cx.me));
        let parent = Peer::Neighbour(of.last_hop().ingress);
        let can_make = dead_above.is_empty() || cx.is_connected(parent);
        if !(can_make || relay) {
            // No entry is made either, whose time would run with nobody asked.
            return None;
        }
        if let Some(copy) = &self.entry(cx.now.mono, of, dead)?.segment {
            return Some(copy.clone());
        }
        if !can_make {
            let siblings = cx.connected().map(|it| it.peer);
            let siblings = siblings.filter(|it| matches!(it, Peer::Sibling(_))).collect();
            return self.ask(cx, (of, dead), siblings);
        }
        let base = match of.head(of.hops().len() - 1).filter(|_| !dead_above.is_empty()) {
            Some(above) => self.ask(cx, (&above, &dead_above), vec![parent])?,
            None => of.clone(),
        };
        let copy = sign_again(cx, local, of, &base)?;
        self.copies.get_mut(&key(of))?.segment = Some(copy.clone());
        Some(copy)
    }

    fn ask(
        &mut self,
        cx: &mut Cx,
        (of, dead): (&Segment, &[End]),
        peers: Vec<Peer>,
    ) -> Option<Segment> {
        let (now, copy) = (cx.now.mono, self.entry(cx.now.mono, of, dead)?);
        if copy.segment.is_none() && copy.ask_at <= now {
            let is_new = now < copy.since + TAKEOVER;
            copy.ask_at = now + if is_new { ASK_AGAIN_AFTER / 2 } else { PATIENCE };
            peers.into_iter().for_each(|peer| send(cx, peer, Kind::Trim(of.bytes().clone())));
        }
        copy.segment.clone()
    }

    /// `None` if there is no room.
    fn entry(&mut self, now: Mono, of: &Segment, dead: &[End]) -> Option<&mut Copy> {
        let is_current = |copy: &Copy| now < copy.missed_at + KEPT_FOR && copy.dead == dead;
        if !self.copies.get(&key(of)).is_some_and(is_current) {
            self.copies.remove(&key(of));
            if self.copies.len() < MAX_COPIES {
                let dead = dead.to_vec();
                let copy = Copy { dead, segment: None, since: now, missed_at: now, ask_at: now };
                self.copies.insert(key(of), copy);
            }
        }
        let copy = self.copies.get_mut(&key(of))?;
        if copy.segment.is_none() {
            if now >= copy.missed_at + BREAK {
                copy.since = now;
            }
            copy.missed_at = now;
        }
        Some(copy)
    }

    /// Keys or links have changed, on which copies may rest.
    pub fn forget(&mut self) {
        self.copies.retain(|_, copy| copy.segment.is_none());
    }

    pub fn sweep(&mut self, now: Mono) {
        if self.sweep_at <= now {
            self.sweep_at = now + KEPT_FOR;
            self.copies.retain(|_, copy| now < copy.missed_at + KEPT_FOR);
        }
    }
}

/// The peering links of `downs` that an up segment lists too, and that are not known to be up.
fn unsafe_meetings(cx: &Cx, downs: &[Segment]) -> BTreeSet<[End; 2]> {
    let (states, now) = (cx.store.link_states(), cx.now);
    let mut links = BTreeSet::from_iter(downs.iter().flat_map(peerings));
    links.retain(|&[a, b]| cx.links.verdict(states, a, b, now.mono) != Verdict::Up);
    if !links.is_empty() {
        let ups = up_segments(cx).filter(|up| up.hops().len() > 1 && up.servable(now.wall));
        let listed = BTreeSet::from_iter(ups.flat_map(|up| peerings(up)));
        links.retain(|&[far, near]| listed.contains(&[near, far]));
    }
    links
}

/// Who is next on the way to the member that a down segment ends at.
fn towards_owner(cx: &Cx, down: &Segment) -> Option<IsdAs> {
    if down.first() == cx.me {
        Some(down.last())
    } else if cx.member.topology.core || has_way(cx, down.first()) {
        Some(down.first())
    } else {
        live_cores(cx, cx.me.isd()).find(|&core| !cx.sessions.is_unanswered(core, cx.now.mono))
    }
}

fn key(segment: &Segment) -> Key {
    (segment.id(), segment.timestamp())
}

/// Both ends of each peering link that it lists, the listing one first.
fn peerings(segment: &Segment) -> impl Iterator<Item = [End; 2]> {
    segment.hops().iter().enumerate().flat_map(move |(at, hop)| {
        segment.peers(at).map(move |peer| [(hop.isd_as, peer.ingress), (peer.isd_as, peer.remote)])
    })
}

fn is_dead(cx: &Cx, ends: &[End; 2]) -> bool {
    ends.iter().any(|&(member, id)| cx.store.link_states().is_down(member, id))
}

fn dead_links(cx: &Cx, segment: &Segment) -> Vec<End> {
    peerings(segment).filter(|ends| is_dead(cx, ends)).map(|ends| ends[0]).collect()
}

/// Whether a link may have come back since it was signed. A stock client keeps the newest
/// signature, so it would prefer a copy that it got meanwhile.
fn is_outdated(cx: &Cx, segment: &Segment) -> bool {
    let mut states = peerings(segment).flatten().filter_map(|it| cx.store.link_states().get(it.0));
    states.any(|state| state.signed_at() > segment.version().signed_at)
}

/// Puts the last entry of `original` on `base`, without its dead peering links.
fn sign_again(cx: &Cx, local: &Local, original: &Segment, base: &Segment) -> Option<Segment> {
    let ingress = match original.hops() {
        [.., above, own] => {
            Some(local.ingress(own.ingress).filter(|port| port.neighbour == above.isd_as)?)
        }
        _ => None,
    };
    let egress = match original.last_hop().egress {
        0 => None,
        id => Some(local.egress(id).filter(|(_, to)| *to == LinkTo::Child)?.0),
    };
    let extender = local.extender(cx, LinkTo::Child);
    let mut peers = extender.peers.to_vec();
    peers.retain(|port| !is_dead(cx, &[(cx.me, port.id), (port.neighbour, port.remote)]));
    Extender { peers: &peers, ..extender }.sign_onto(base, ingress, egress).ok()
}
