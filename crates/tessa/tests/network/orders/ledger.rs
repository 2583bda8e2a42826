//! What has been confirmed to the operators, and whether the network still goes by it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::{IpAddr, Ipv4Addr};
use std::time::{Duration, Instant};

use tessa_clock::{Clock, Wall};
use tessa_proto::tessa::envelope::Body;
use tessa_rpc::HostLink;
use tessa_trust::folder::{Folder, read_trc};
use tessa_trust::{Credentials, PublicKey, Register, TrustStore, feed};

use super::desk::{ALL, Desk, Who};

pub const HOST_IP: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);

/// What only a member's own folders and machines know.
#[derive(Clone, Default)]
pub struct Acts {
    pub replaced_secrets: BTreeSet<Vec<u8>>,
    pub unenrolled: BTreeSet<Who>,
    pub retired: BTreeSet<PublicKey>,
}

#[derive(Default)]
pub struct Ledger {
    pub banned: BTreeSet<Who>,
    pub revoked_keys: BTreeSet<PublicKey>,
    /// A thief's copy of each revoked host's folder.
    pub revoked_hosts: Vec<Credentials>,
    pub acts: BTreeMap<Who, Acts>,
}

pub fn now() -> Wall {
    Clock::system().now().wall
}

/// The register that the CA's machine has.
pub fn register(desk: &Desk) -> Register {
    Folder::new(&desk.machine(Who::House, "replica")).authority().unwrap().unwrap().register
}

/// What a new host of this member would hold. `None` unless its replica has told all.
pub fn view(desk: &Desk, who: Who) -> Option<TrustStore> {
    let mut trust = TrustStore::new();
    trust.set_home(7);
    trust.install(&[read_trc(&desk.path("base.trc")).unwrap()], now()).unwrap();
    let mut link = HostLink::connect(desk.replica_of(who)).ok()?;
    link.send(Body::Trust(feed::subscribe(&trust)));
    let until = Instant::now() + Duration::from_secs(2);
    while Instant::now() < until {
        link.flush().ok()?;
        match link.receive().ok()? {
            Some(Body::Trust(it)) if feed::end(&it) == Some(feed::End::Complete) => {
                return Some(trust);
            }
            Some(Body::Trust(it)) => drop(feed::receive(&mut trust, it, now())),
            _ => std::thread::sleep(Duration::from_millis(1)),
        }
    }
    None
}

/// Whether a host with these credentials would be heard.
pub fn counts(host: &Credentials, trust: &TrustStore) -> bool {
    let message = host.signer(trust, now()).sign(b"pay", &[], now());
    trust.verify_for_host(HOST_IP, &message, &[], now()).is_ok()
}

impl Ledger {
    /// The first thing that works although it must not.
    pub fn fault(&self, desk: &Desk) -> Option<String> {
        let mut held = BTreeSet::new();
        for at in ALL {
            let Some(trust) = view(desk, at) else {
                return Some(format!("{at:?} does not answer"));
            };
            if let Some(fault) = self.fault_in(&trust) {
                return Some(format!("at {at:?}, {fault}"));
            }
            // A replica that has heard of no chain refuses everything, and proves nothing.
            let chains = ALL.iter().flat_map(|who| trust.chains(who.isd_as()));
            let newest = chains.filter(|it| {
                trust.standing(it, now()).ok() == trust.trcs(7).last().map(|it| it.id())
            });
            held.insert(BTreeSet::from_iter(newest.map(|it| it.key().clone())));
        }
        let folders = ALL.into_iter().find_map(|who| self.fault_in_folders(desk, who));
        folders.or((held.len() > 1).then(|| "the replicas trust different keys".to_owned()))
    }

    fn fault_in(&self, trust: &TrustStore) -> Option<String> {
        if let Some(who) = self.banned.iter().find(|who| !trust.is_banned(who.isd_as())) {
            Some(format!("{who:?} is no longer banned"))
        } else if let Some(key) = self.revoked_keys.iter().find(|key| !trust.is_revoked(7, key)) {
            Some(format!("key {} is no longer revoked", key.digest()))
        } else {
            let host = self.revoked_hosts.iter().position(|host| counts(host, trust))?;
            Some(format!("revoked host number {host} can pay"))
        }
    }

    fn fault_in_folders(&self, desk: &Desk, who: Who) -> Option<String> {
        let acts = self.acts.get(&who)?;
        if secrets(desk, who).iter().any(|it| acts.replaced_secrets.contains(it)) {
            return Some(format!("the machines of {who:?} have a replaced secret"));
        }
        let register = register(desk);
        if let Some(member) = acts.unenrolled.iter().find(|it| register.contains_key(&it.isd_as()))
        {
            return Some(format!("{member:?} is enrolled again"));
        }
        let (member, _) =
            register.iter().find(|(_, it)| it.keys.iter().any(|key| acts.retired.contains(key)))?;
        Some(format!("a retired key of {member} is enrolled again"))
    }
}

/// The shared secrets on the member's machines.
pub fn secrets(desk: &Desk, who: Who) -> Vec<Vec<u8>> {
    let folders = ["router", "replica"].map(|role| desk.machine(who, role).join("keys"));
    let files = folders.into_iter().flat_map(|folder| fs::read_dir(folder).unwrap());
    files.map(|file| fs::read(file.unwrap().path()).unwrap()).collect()
}
