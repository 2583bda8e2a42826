//! What a host knows from its member's folder, kept current while it runs.

use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_config::Member;
use tessa_trust::folder::{Folder, Stamp};
use tessa_trust::{Credentials, Signer, TrustError, TrustStore};
use tessa_wire::IfId;

use super::OpenError;
use super::keeper::Keeper;
use crate::Engine;
use crate::directory::Client;

/// How often a host that is awake anyway looks whether its folder has changed.
const RELOAD_EVERY: Duration = Duration::from_secs(1);
/// A folder that is being copied over may be wrong for this long without an alarm.
const COPY_TIME: Duration = Duration::from_secs(5);

/// How long before the end of its grant a host warns of it, and how often.
const WARN_WITHIN: Duration = Duration::from_secs(48 * 3600);
const WARN_EVERY: Duration = Duration::from_secs(3600);

pub(super) struct Membership {
    pub member: Member,
    credentials: Credentials,
    keeper: Keeper,
    /// Counts the times that its trust, its signer or its routers may have changed.
    pub revision: u64,
    reload_at: Mono,
    /// The folder as it was just before the last reading that was taken up.
    stamp: Stamp,
    /// Since when the folder has been refused, and why.
    refusal: Option<(Mono, String)>,
    warn_at: Mono,
}

/// Why a running host does not take up its folder.
#[derive(Debug, thiserror::Error)]
enum Refusal {
    #[error(transparent)]
    Config(#[from] tessa_config::Error),
    #[error(transparent)]
    Trust(#[from] TrustError),
    #[error("isd_as cannot change while a host runs; restart it")]
    OtherMember,
}

impl Membership {
    pub fn load(netdir: &Path, now: Now) -> Result<(Membership, TrustStore), OpenError> {
        let stamp = Folder::new(netdir).stamp();
        let mut member = Member::load(netdir)?;
        let credentials = Credentials::of(&member)?;
        let granted = credentials.installed_signer().grant().map(|grant| grant.ip);
        member.settings.host_ip = member.settings.host_ip.or(granted);
        let trust = credentials.trust_store(now.wall)?;
        let membership = Membership {
            member,
            credentials,
            keeper: Keeper::new(&trust),
            revision: 0,
            reload_at: now.mono,
            stamp,
            refusal: None,
            warn_at: now.mono,
        };
        Ok((membership, trust))
    }

    pub fn signer(&self, trust: &TrustStore, now: Now) -> Signer {
        self.credentials.signer(trust, now.wall)
    }

    pub fn routers(&self) -> impl Iterator<Item = (IfId, SocketAddr)> {
        self.member.topology.routers.iter().flat_map(|router| {
            router.interfaces.iter().map(|interface| (interface.id, router.internal_addr))
        })
    }

    /// Takes up the folder, whole or not at all, if any file in it has changed. Returns whether it
    /// did. `ip` is this host's address.
    pub fn follow_folder(
        &mut self,
        (directory, engine): (&mut Client, &mut Engine),
        ip: IpAddr,
        now: Now,
    ) -> bool {
        if now.mono < self.reload_at {
            return false;
        }
        self.reload_at = now.mono + RELOAD_EVERY;
        self.warn_of_end(now);
        if self.keeper.has_failed() {
            self.keeper.look_again();
            self.follow_trust(directory.trust(), engine, now);
        }
        let stamp = Folder::new(self.member.dir.root()).stamp();
        // A TRC is saved just after it has come, when the host has the least time to read everything.
        if self.refusal.is_none()
            && let Some(added) = stamp.added_trcs(&self.stamp, &self.credentials.trcs)
            && added.iter().all(|trc| directory.follow_update(trc, now))
        {
            let has_news = !added.is_empty();
            self.stamp = stamp;
            self.credentials.trcs.extend(added);
            return has_news;
        }
        match self.take_up(directory, ip, now) {
            Ok(()) => {
                (self.stamp, self.refusal) = (stamp, None);
                self.keeper.look_again();
                engine.set_routers(self.routers());
                self.follow_trust(directory.trust(), engine, now);
            }
            Err(error) => {
                let (since, known) = self.refusal.get_or_insert((now.mono, String::new()));
                if std::mem::replace(known, error.to_string()) != *known {
                    tracing::warn!(%error, for_s = (now.mono - *since).as_secs(), "keeping the old configuration");
                }
            }
        }
        self.refusal.is_none()
    }

    fn take_up(&mut self, directory: &mut Client, ip: IpAddr, now: Now) -> Result<(), Refusal> {
        let member = Member::load(self.member.dir.root())?;
        if member.topology.isd_as != self.member.topology.isd_as {
            return Err(Refusal::OtherMember);
        }
        let credentials = Credentials::of(&member)?;
        let grant = credentials.installed_signer().grant();
        // One that has ended is no worse than the one before it.
        grant.map_or(Ok(()), |grant| grant.covers(ip, grant.until))?;
        directory.install(&credentials, now)?;
        directory.on_topology(&member.topology, now);
        (self.member, self.credentials) = (member, credentials);
        Ok(())
    }

    fn warn_of_end(&mut self, now: Now) {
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
        self.revision += 1;
        engine.follow_trust(trust, now);
        let signer = self.signer(trust, now);
        self.keeper.keep(&self.member, &self.credentials, signer.chain(), trust);
        engine.set_signer(signer, now);
    }

    pub fn alarms(&self, trust: &TrustStore, ip: IpAddr, now: Now) -> impl Iterator<Item = String> {
        let refusal = self.refusal.as_ref().filter(|(since, _)| now.mono - *since >= COPY_TIME);
        let refusal = refusal.map(|(_, why)| {
            format!("this host's folder has changed, but the old configuration stays: {why}")
        });
        let unsaved = self.keeper.alarm(self.member.topology.isd_as, &self.credentials, trust);
        let signer = self.signer(trust, now);
        let last = self.credentials.installed_signer().grant();
        let spare = signer.grant().filter(|&it| Some(it) != last).map(|it| {
            format!(
                "this host's last grant is revoked with its address, so it goes by one that ends at {}; \
                 run `tessa pki host grant --successor`",
                it.until
            )
        });
        let signed = signer.sign(&[], &[], now.wall);
        let untrusted = trust
            .verify_for_host(ip, &signed, &[], now.wall)
            .err()
            .map(|why| format!("nobody trusts this host, unless its clock is wrong: {why}"));
        refusal.into_iter().chain(unsaved).chain(untrusted.or(spare))
    }
}
