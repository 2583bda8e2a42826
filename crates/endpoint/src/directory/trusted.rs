//! Trust material: taking it in, knowing whether it is current, and acting on its changes.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::{Mono, Now, Wall};
use tessa_proto::tessa::trust::TrustMessage;
use tessa_trust::{Credentials, MaterialId, Trc, TrcId, TrustError, TrustStore, feed};
use tessa_wire::Isd;

use super::route::RouteState;
use super::{Directory, Event, OVERDUE, ROUTES_PER_POLL, RouteId};

/// A host that has heard no replica for this long has missed two of its own calls.
const ALARM_AFTER: Duration = Duration::from_secs(10);

/// What the directory has last seen of its trust store.
pub(super) struct Trusted {
    /// The trust store's generation, when it was last acted on.
    generation: u64,
    /// Each domain's first TRC, when it was last looked at.
    anchors: BTreeMap<Isd, MaterialId>,
    /// The newest base of the own domain that a replica has sent and this host has refused.
    refused_base: Option<TrcId>,
    /// When a ban was last lifted, as far as routes have been told.
    lifting: Option<Wall>,
}

impl Trusted {
    pub fn new(trust: &TrustStore) -> Trusted {
        let (generation, anchors) = (trust.generation(), anchors_of(trust));
        Trusted { generation, anchors, refused_base: None, lifting: None }
    }
}

impl Directory {
    /// Adds the trust material of the host's folder, read again: all of it or, after an error, none.
    pub fn install(&mut self, folder: &Credentials, now: Now) -> Result<(), TrustError> {
        folder.add_to(&mut self.host.trust.clone(), now.wall)?;
        let before = anchors_of(&self.host.trust);
        folder.add_to(&mut self.host.trust, now.wall)?;
        if anchors_of(&self.host.trust).iter().any(|(isd, id)| before.get(isd) != Some(id)) {
            self.subscribe_afresh(now);
        }
        Ok(())
    }

    /// Says when a route last carried a message. After new keys, those in use get their paths first.
    pub fn on_used(&mut self, route: RouteId, at: Mono, now: Now) {
        self.routes.update(route, &mut self.events, now, |route| route.used_at = at);
    }

    /// Takes a TRC that continues a trusted line. Returns whether the host now holds it.
    pub(crate) fn follow_update(&mut self, trc: &Trc, now: Now) -> bool {
        let trust = &mut self.host.trust;
        if trc.id().predecessor().is_some_and(|id| trust.trc(id).is_some()) {
            trust.add_trc(trc.clone(), now.wall).ok();
        }
        trust.trc(trc.id()) == Some(trc)
    }

    /// Whether a replica of any member has lately confirmed what the host trusts, or all have been tried in vain.
    /// Until then, a peer may have been revoked long ago.
    pub fn has_caught_up(&self, now: Now) -> bool {
        let (own, others, now) = (&self.fetcher.replicas.currency, &self.elsewhere, now.mono);
        own.is_settled(now) && (own.was_sure_lately(now) || !others.is_awaited(now))
            || others.confirmed_by(now).is_some()
    }

    /// Calls one replica after another until [`Directory::has_caught_up`]. Returns whether it must
    /// be polled for that.
    pub fn catch_up(&mut self, now: Now) -> bool {
        self.fetcher.replicas.currency.demand(now.mono)
    }

    /// Why this host may not hear of a ban or a revocation.
    pub fn alarms(&self, now: Now) -> impl Iterator<Item = String> + use<> {
        let behind = self.fetcher.replicas.currency.behind_for(now.mono);
        let cut_off = (behind >= ALARM_AFTER).then(|| {
            let so = match self.elsewhere.confirmed_by(now.mono) {
                Some(member) => format!("no path can be looked up; revocations come from {member}"),
                None => "revocations are missed".to_owned(),
            };
            format!("no replica has been heard for {} s, so {so}", behind.as_secs())
        });
        let is_behind =
            |id: &TrcId| self.trust().trcs(id.isd).iter().all(|it| it.id().base < id.base);
        let reset = self.trusted.refused_base.filter(is_behind).map(|id| {
            format!(
                "the replicas trust TRC {id}, which this host lacks; see `tessa pki host grant`"
            )
        });
        cut_off.into_iter().chain(reset)
    }

    /// A replica sends each piece once, also one that the host had to refuse then, or has dropped.
    pub(super) fn subscribe_afresh(&mut self, now: Now) {
        self.trusted.anchors = anchors_of(&self.host.trust);
        (0..self.fetcher.replicas.count()).for_each(|replica| self.hang_up(replica, now));
    }

    pub(super) fn on_trust_material(&mut self, replica: usize, message: TrustMessage, now: Now) {
        let before = self.host.trust.generation();
        for error in feed::receive(&mut self.host.trust, message, now.wall) {
            tracing::debug!(replica, %error, "trust material was refused");
            if let TrustError::Conflict(id) = error
                && id.isd == self.host.me.isd()
            {
                self.trusted.refused_base = Some(id);
            }
        }
        if self.host.trust.generation() != before {
            self.fetcher.replicas.currency.on_news(replica, now.mono);
        }
    }

    pub(super) fn follow_trust(&mut self, now: Now) -> Mono {
        if self.trusted.generation != self.host.trust.generation() {
            let before = std::mem::replace(&mut self.trusted.anchors, anchors_of(&self.host.trust));
            if before
                .iter()
                .any(|(isd, old)| self.trusted.anchors.get(isd).is_some_and(|id| id != old))
            {
                self.subscribe_afresh(now);
            }
        }
        let trust = &mut self.host.trust;
        if trust.next_change() <= now.wall {
            trust.tick(now.wall);
        }
        let next_change = now.mono + (trust.next_change() - now.wall);
        if std::mem::replace(&mut self.trusted.generation, trust.generation()) != trust.generation()
        {
            self.events.push_back(Event::Trust);
            self.doubts.on_trust(trust, &self.routes, now);
            // A ban that is lifted brings links back, and no route knows whether they would serve it.
            if std::mem::replace(&mut self.trusted.lifting, trust.last_lifting())
                != self.trusted.lifting
            {
                self.link_news.on_unnamed_ups();
                for id in Vec::from_iter(self.routes.by_destination()) {
                    let look = |it: &mut RouteState| it.look_again_later(&mut self.host, now);
                    self.routes.update(id, &mut self.events, now, look);
                }
            }
            self.reminders.on_trust(&self.host, now);
        }
        let is_overdue = now.mono - self.doubts.next_due() >= OVERDUE;
        for _ in 0..if is_overdue { usize::MAX } else { 4 * ROUTES_PER_POLL } {
            let Some(id) = self.doubts.take_due(now.mono) else { break };
            let host = &mut self.host;
            self.routes.update(id, &mut self.events, now, |route| route.review(host, now));
        }
        next_change.min(self.doubts.next_due())
    }
}

fn anchors_of(trust: &TrustStore) -> BTreeMap<Isd, MaterialId> {
    trust.domains().filter_map(|isd| Some((isd, trust.trcs(isd).first()?.material_id()))).collect()
}
