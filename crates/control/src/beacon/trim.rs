//! Up segments without dead peering links, for stock clients.
//!
//! Entries list every peering link, and link states say which are usable. A stock client gets none,
//! so it is given a copy that is signed again from the entry that lists the link downwards. A path
//! needs the link in two segments, so the client's own up segments are enough. No copy is stored.
//!
//! Nobody remembers who has asked: whoever still lacks a copy asks again.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tessa_clock::Mono;
use tessa_path::{Extender, Segment, SegmentId};
use tessa_proto::tessa::beacon::beacon_message::Kind;
use tessa_rpc::Peer;
use tessa_wire::{IfId, IsdAs, LinkTo};

use super::local::Local;
use super::send;
use crate::context::{Cx, Sender};

pub(crate) const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// Clients wait this long for the members above, who are then asked only this often.
const PATIENCE: Duration = Duration::from_millis(800);
const KEPT_FOR: Duration = Duration::from_secs(10);
const MAX_COPIES: usize = 4_096;

#[derive(Default)]
pub(super) struct Trimmer {
    /// By the route and the timestamp, which a copy shares with its original.
    copies: BTreeMap<(SegmentId, u32), Copy>,
    sweep_at: Mono,
}

struct Copy {
    /// The links that it leaves out.
    dead: Vec<(IsdAs, IfId)>,
    segment: Option<Segment>,
    since: Mono,
    ask_at: Mono,
}

/// What a stock client gets.
pub struct Trimmed {
    /// Its member's up segments, or copies of them.
    pub segments: Vec<Segment>,
    /// Some are left out, since a member on them does not sign.
    pub is_partial: bool,
}

impl Trimmer {
    /// `None` means that copies are on their way.
    pub fn trim(&mut self, cx: &mut Cx, local: &Local, ups: &[Segment]) -> Option<Trimmed> {
        let (mut segments, mut is_awaited) = (Vec::new(), false);
        for up in ups {
            let is_sound = dead_links(cx, up).is_empty();
            let copy = (!is_sound || is_outdated(cx, up)).then(|| self.copy(cx, local, up, true));
            match copy.flatten().or_else(|| is_sound.then(|| up.clone())) {
                Some(segment) => segments.push(segment),
                None => {
                    let since = self.copies.get(&key(up)).map(|copy| copy.since);
                    is_awaited |= since.is_some_and(|since| cx.now.mono < since + PATIENCE);
                }
            }
        }
        // One dead path among others does less harm than none at all.
        if segments.is_empty() {
            segments = ups.to_vec();
        }
        (!is_awaited).then(|| Trimmed { is_partial: segments.len() < ups.len(), segments })
    }

    /// A child or a sibling wants a copy of a segment that ends with this member's entry.
    pub fn on_wanted(&mut self, cx: &mut Cx, local: &Local, from: Sender, bytes: &Bytes) {
        let Ok(segment) = Segment::decode(bytes) else { return };
        let is_sibling = matches!(from.peer, Peer::Sibling(_));
        if segment.last() == cx.me
            && (is_sibling || from.interface == Some(segment.last_hop().egress))
            && !dead_links(cx, &segment).is_empty()
            && let Ok(segment) = cx.verifier.verify(&cx.trust, segment, cx.now.wall)
            && let Some(copy) = self.copy(cx, local, &segment, !is_sibling)
        {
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

    /// The copy of a segment that ends with this member's entry. Only the speaker can ask the parent.
    fn copy(&mut self, cx: &mut Cx, local: &Local, of: &Segment, relay: bool) -> Option<Segment> {
        if let Some(copy) = &self.entry(cx, of)?.segment {
            return Some(copy.clone());
        }
        let above = of.head(of.hops().len() - 1).filter(|it| !dead_links(cx, it).is_empty());
        let parent = Peer::Neighbour(of.last_hop().ingress);
        let base = match above {
            None => of.clone(),
            Some(above) if cx.is_connected(parent) => self.ask(cx, &above, vec![parent])?,
            Some(_) if relay => {
                let siblings = cx.connected().map(|it| it.peer);
                let siblings = siblings.filter(|it| matches!(it, Peer::Sibling(_))).collect();
                return self.ask(cx, of, siblings);
            }
            Some(_) => return None,
        };
        let copy = sign_again(cx, local, of, &base)?;
        self.entry(cx, of)?.segment = Some(copy.clone());
        Some(copy)
    }

    fn ask(&mut self, cx: &mut Cx, of: &Segment, peers: Vec<Peer>) -> Option<Segment> {
        let (now, copy) = (cx.now.mono, self.entry(cx, of)?);
        if copy.segment.is_none() && copy.ask_at <= now {
            let is_new = now < copy.since + PATIENCE;
            copy.ask_at = now + if is_new { ASK_AGAIN_AFTER / 2 } else { PATIENCE };
            peers.into_iter().for_each(|peer| send(cx, peer, Kind::Trim(of.bytes().clone())));
        }
        copy.segment.clone()
    }

    /// `None` if there is no room.
    fn entry(&mut self, cx: &Cx, of: &Segment) -> Option<&mut Copy> {
        let (now, dead) = (cx.now.mono, dead_links(cx, of));
        let is_current = |copy: &Copy| now < copy.since + KEPT_FOR && copy.dead == dead;
        if !self.copies.get(&key(of)).is_some_and(is_current) {
            self.copies.remove(&key(of));
            if self.copies.len() < MAX_COPIES {
                self.copies.insert(key(of), Copy { dead, segment: None, since: now, ask_at: now });
            }
        }
        self.copies.get_mut(&key(of))
    }

    /// Keys or links have changed, on which copies may rest.
    pub fn forget(&mut self) {
        self.copies.retain(|_, copy| copy.segment.is_none());
    }

    pub fn sweep(&mut self, now: Mono) {
        if self.sweep_at <= now {
            self.sweep_at = now + KEPT_FOR;
            self.copies.retain(|_, copy| now < copy.since + KEPT_FOR);
        }
    }
}

fn key(segment: &Segment) -> (SegmentId, u32) {
    (segment.id(), segment.timestamp())
}

/// Both ends of each peering link that it lists, the listing one first.
fn peerings(segment: &Segment) -> impl Iterator<Item = [(IsdAs, IfId); 2]> {
    segment.hops().iter().enumerate().flat_map(move |(at, hop)| {
        segment.peers(at).map(move |peer| [(hop.isd_as, peer.ingress), (peer.isd_as, peer.remote)])
    })
}

fn is_dead(cx: &Cx, ends: &[(IsdAs, IfId); 2]) -> bool {
    ends.iter().any(|&(member, id)| cx.store.link_states().is_down(member, id))
}

fn dead_links(cx: &Cx, segment: &Segment) -> Vec<(IsdAs, IfId)> {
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
