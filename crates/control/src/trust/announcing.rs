//! Tells the domain's CAs which key this member uses, and passes on what others tell them.
//!
//! A member that needs this most has no trusted certificate, and can talk to its neighbours alone. So
//! announcements go up to parents and across the domain's cores. [`moves`](super::moves) has their use.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tessa_clock::{Budget, MAX_SKEW, Mono};
use tessa_proto::tessa::trust::trust_message::Kind;
use tessa_rpc::Peer;
use tessa_trust::{
    Announcement, Credentials, Material, MaterialId, PrivateKey, PublicKey, TrcId, news,
};
use tessa_wire::{IfId, IsdAs, LinkTo};

use super::send;
use crate::context::{Cx, Sender};

/// The pause between announcements doubles from the first to the second.
const GAPS: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(60)];
/// So many follow a new certificate, in case a connection is being replaced just then.
const REPEATS: u8 = 3;
/// A new TRC gives a whole domain new certificates at once, and each announcement crosses every link above
/// its member. A CA that waits for one says so by a provisional chain. The others hear once, within this time.
const AFTER_ROLLOVER: Range<Duration> = Duration::from_secs(60)..Duration::from_secs(180);
/// How far an announcement's date may be from the time here: the clocks' skew, and a slow way.
const LIFE: Duration = MAX_SKEW.saturating_mul(5);
/// What one link may have passed on, each second and at once: a domain of 250 members that all have new
/// certificates. Past that they are dropped, and a member that still needs it announces again.
const PER_LINK: Budget = Budget::new(20, 250 * REPEATS as u64);

pub struct Announcing {
    /// The latest of its keys that a CA has been seen to certify.
    in_use: PublicKey,
    /// The signer's chain and the trust store's generation, at the last look.
    looked_at: (MaterialId, u64),
    /// The TRC that the signer's chain rested on then.
    trc: Option<TrcId>,
    /// Whether it has no trusted chain, or a CA has certified a key that it lacks.
    is_in_doubt: bool,
    repeats: u8,
    next: Mono,
    gap: Duration,
    /// What has been passed on, for as long as it could come again.
    seen: BTreeSet<Bytes>,
    forget: VecDeque<(Mono, Bytes)>,
    /// By link. Siblings have been charged for theirs already.
    budgets: BTreeMap<IfId, Budget>,
}

impl Announcing {
    pub fn new(cx: &Cx) -> Announcing {
        let (seen, forget, budgets) = Default::default();
        let (in_use, looked_at) = (cx.signer.public().clone(), (cx.signer.chain().id(), 0));
        let (next, gap) = (Mono::NEVER, GAPS[0]);
        Announcing {
            in_use,
            looked_at,
            trc: cx.trust.standing(cx.signer.chain(), cx.now.wall).ok(),
            is_in_doubt: false,
            repeats: 0,
            next,
            gap,
            seen,
            forget,
            budgets,
        }
    }

    /// Announces if it is time. Returns that announcement, for an own CA, or else when one is due.
    pub fn poll(&mut self, cx: &mut Cx, own: &Credentials) -> Result<Announcement, Mono> {
        let now = cx.now;
        self.follow_trust(cx, own);
        if now.mono < self.next {
            return Err(self.next);
        }
        (self.repeats, self.gap) = (self.repeats.saturating_sub(1), (2 * self.gap).min(GAPS[1]));
        let is_over = self.repeats == 0 && !self.is_in_doubt;
        self.next = if is_over { Mono::NEVER } else { now.mono + self.gap };
        let (key, trc) = (self.key(own), cx.trust.trcs(cx.me.isd()).last());
        // Only that replica is connected to the neighbours.
        let (key, trc) = key.zip(trc).filter(|_| cx.watches_links).ok_or(self.next)?;
        let bytes = Announcement::sign(cx.me, key, trc.id(), now.wall);
        self.pass_on(cx, &bytes, None);
        Announcement::parse(&bytes).map_err(|_| self.next)
    }

    fn key<'a>(&self, own: &'a Credentials) -> Option<&'a PrivateKey> {
        own.keys().iter().find(|key| *key.public() == self.in_use)
    }

    fn follow_trust(&mut self, cx: &mut Cx, own: &Credentials) {
        let seen = (cx.signer.chain().id(), cx.trust.generation());
        let before = std::mem::replace(&mut self.looked_at, seen);
        if before == seen {
            return;
        }
        let (chains, held) = (cx.trust.chains(cx.me), || own.keys().iter().map(PrivateKey::public));
        let is_used =
            |key: &&PublicKey| **key == self.in_use || chains.iter().any(|it| it.key() == *key);
        self.in_use = held().rfind(is_used).unwrap_or(cx.signer.public()).clone();
        let mut trusted = chains.iter().filter(|it| cx.trust.vouches_for(it, cx.now.wall));
        let has_chain = cx.trust.vouches_for(cx.signer.chain(), cx.now.wall);
        let is_in_doubt = !has_chain || trusted.any(|it| held().all(|key| key != it.key()));
        let was_in_doubt = std::mem::replace(&mut self.is_in_doubt, is_in_doubt);
        // A CA may have been waiting for new roots or a revocation before it would listen.
        let news = || cx.trust.since(before.1).map(|(_, piece)| piece);
        let is_news = |piece: &Material| piece.isd() == cx.me.isd() && news::is_urgent(piece);
        let asks = |piece: &Material| matches!(piece, Material::Chain(it) if it.isd_as() == cx.me && it.member().is_provisional());
        let is_awaited = is_in_doubt && (!was_in_doubt || news().any(is_news)) || news().any(asks);
        let (is_renewed, trc) =
            (before.0 != seen.0, cx.trust.standing(cx.signer.chain(), cx.now.wall));
        let is_rollover = is_renewed && std::mem::replace(&mut self.trc, trc.ok()) != self.trc;
        if is_awaited || is_renewed && !is_rollover {
            (self.repeats, self.gap) = (REPEATS, GAPS[0]);
            self.next = self.next.min(cx.now.mono + GAPS[0]);
        } else if is_rollover {
            let Range { start, end } = AFTER_ROLLOVER;
            self.next = self.next.min(cx.now.mono + start + (end - start).mul_f32(cx.rng.f32()));
        }
    }

    /// Passes on what a neighbour or sibling has sent. Returns it, for an own CA, if it is new.
    pub fn on_announcement(
        &mut self,
        cx: &mut Cx,
        from: Sender,
        bytes: &Bytes,
    ) -> Option<Announcement> {
        let (announcement, now) = (Announcement::parse(bytes).ok()?, cx.now);
        let is_new = announcement.member().isd() == cx.me.isd()
            && (now.wall - LIFE..now.wall + LIFE).contains(&announcement.made_at())
            && !self.seen.contains(bytes);
        let is_taken = is_new
            && (matches!(from.peer, Peer::Sibling(_))
                || self.budgets.entry(from.interface?).or_insert(PER_LINK).take(now.mono));
        // A copy, since it may be a small part of a large frame.
        is_taken
            .then(|| self.pass_on(cx, &Bytes::copy_from_slice(bytes), Some(from.isd_as)))
            .map(|()| announcement)
    }

    /// It does not go back to the member that it has come `from`, which may be the own.
    fn pass_on(&mut self, cx: &mut Cx, bytes: &Bytes, from: Option<IsdAs>) {
        let now = cx.now.mono;
        while let Some((_, old)) = self.forget.pop_front_if(|(until, _)| *until <= now) {
            self.seen.remove(&old);
        }
        self.seen.insert(bytes.clone());
        self.forget.push_back((now + 2 * LIFE, bytes.clone()));
        let topology = &cx.member.topology;
        let above = topology.interfaces().filter(|link| {
            matches!(link.link_to, LinkTo::Parent | LinkTo::Core)
                && link.isd_as.isd() == cx.me.isd()
                && Some(link.isd_as) != from
        });
        let siblings =
            (0..topology.replicas.len() as u8).filter(|_| from != Some(cx.me)).map(Peer::Sibling);
        for peer in Vec::from_iter(above.map(|link| Peer::Neighbour(link.id)).chain(siblings)) {
            send(cx, peer, Kind::KeyInUse(bytes.clone()));
        }
    }
}
