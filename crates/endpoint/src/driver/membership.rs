//! What a host knows from its member's folder, kept current while it runs.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use tessa_clock::{Mono, Now};
use tessa_config::Member;
use tessa_trust::folder::Folder;
use tessa_trust::{Chain, Credentials, Signer, TrustStore};
use tessa_wire::IfId;

use super::OpenError;
use crate::Engine;

/// How often a host that is awake anyway looks whether the topology has changed.
const RELOAD_EVERY: Duration = Duration::from_secs(1);

/// How long before the end of its grant a host warns of it, and how often.
const WARN_WITHIN: Duration = Duration::from_secs(48 * 3600);
const WARN_EVERY: Duration = Duration::from_secs(3600);

pub(super) struct Membership {
    pub member: Member,
    credentials: Credentials,
    reload_at: Mono,
    modified: Option<SystemTime>,
    /// In a host's own folder: the file of its grants, and when that was last changed.
    grants: Option<(PathBuf, Option<SystemTime>)>,
    warn_at: Mono,
    /// The number of this member's chains, when last looked at.
    seen: usize,
}

impl Membership {
    pub fn load(netdir: &Path, now: Now) -> Result<(Membership, TrustStore), OpenError> {
        let (member, credentials) = (Member::load(netdir)?, Credentials::load(netdir)?);
        let trust = credentials.trust_store(now.wall)?;
        let seen = trust.chains(member.topology.isd_as).len();
        let grants = credentials.installed_signer().grant().map(|_| {
            let path = Folder::new(netdir).grants_path();
            (path.clone(), modified(&path))
        });
        let (modified, reload_at) = (modified(&member.dir.topology()), now.mono);
        Ok((
            Membership {
                member,
                credentials,
                reload_at,
                modified,
                grants,
                warn_at: now.mono,
                seen,
            },
            trust,
        ))
    }

    pub fn signer(&self, trust: &TrustStore, now: Now) -> Signer {
        self.credentials.signer(trust, now.wall)
    }

    pub fn routers(&self) -> impl Iterator<Item = (IfId, SocketAddr)> {
        self.member.topology.routers.iter().flat_map(|router| {
            router.interfaces.iter().map(|interface| (interface.id, router.internal_addr))
        })
    }

    /// Reads the topology again if its file has changed. Returns whether it did.
    pub fn reload(&mut self, now: Now) -> bool {
        if now.mono < self.reload_at {
            return false;
        }
        self.reload_at = now.mono + RELOAD_EVERY;
        let modified = modified(&self.member.dir.topology());
        std::mem::replace(&mut self.modified, modified) != modified
            && Member::load(self.member.dir.root())
                .inspect_err(|error| tracing::warn!(%error, "keeping the old topology"))
                .map(|member| self.member = member)
                .is_ok()
    }

    /// Takes up a host's renewed grants. It looks when [`Membership::reload`] next does, so call
    /// it just before that.
    pub fn follow_grants(&mut self, trust: &TrustStore, engine: &mut Engine, now: Now) {
        let Some((path, seen)) = self.grants.as_mut().filter(|_| now.mono >= self.reload_at) else {
            return;
        };
        let modified = modified(path);
        if std::mem::replace(seen, modified) != modified {
            self.reload_credentials();
            engine.set_signer(self.signer(trust, now), now);
        }
        if let Some(grant) = self.credentials.installed_signer().grant()
            && grant.until < now.wall + WARN_WITHIN
            && self.warn_at <= now.mono
        {
            self.warn_at = now.mono + WARN_EVERY;
            tracing::warn!(until = %grant.until, "this host's grant ends; see `tessa pki host grant`");
        }
    }

    /// Follows bans, renewals and changes of the member's key.
    pub fn follow_trust(&mut self, trust: &TrustStore, engine: &mut Engine, now: Now) {
        let seen = trust.chains(self.member.topology.isd_as).len();
        let chains = std::mem::replace(&mut self.seen, seen);
        engine.follow_trust(trust, now);
        let has_key =
            |chain: &Chain| self.credentials.keys().iter().any(|k| k.public() == chain.key());
        if seen != chains && !trust.chains(self.member.topology.isd_as).iter().all(has_key) {
            self.reload_credentials();
        }
        engine.set_signer(self.signer(trust, now), now);
    }

    fn reload_credentials(&mut self) {
        match Credentials::load(self.member.dir.root()) {
            Ok(credentials) => self.credentials = credentials,
            Err(error) => tracing::warn!(%error, "keeping the old keys"),
        }
    }
}

fn modified(file: &Path) -> Option<SystemTime> {
    file.metadata().and_then(|metadata| metadata.modified()).ok()
}
