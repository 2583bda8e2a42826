//! One replica against scripted neighbours.

mod alarms;
mod deposits;
mod flood;
mod issuer;
mod names;
mod rollover;

use std::path::Path;
use std::time::Duration;

use tessa_clock::{Now, Wall};
use tessa_config::{Member, NetDir, Secret, Settings};
use tessa_trust::{Chain, Domain, MemberPlan, PrivateKey, PublicKey};
use tessa_wire::{IfId, IsdAs};

use super::*;
use crate::{Replica, Setup};

const START: Wall = Wall::from_secs(1_800_000_000);
const SECOND: Duration = Duration::from_secs(1);
const ME: IsdAs = IsdAs::new(1, 10);
/// The neighbours on interfaces 1 to 3: two parents and a child.
const NEIGHBOURS: [IsdAs; 3] = [IsdAs::new(1, 1), IsdAs::new(1, 2), IsdAs::new(1, 20)];

pub(crate) struct Bench {
    domain: Domain,
    pub replica: Replica,
    now: Now,
}

impl Bench {
    /// A replica that its three neighbours have dialled. It holds none of their chains.
    pub fn new() -> Bench {
        Bench::with(|_| None)
    }

    fn with(authority: impl FnOnce(&Domain) -> Option<tessa_trust::Authority>) -> Bench {
        Bench::set_up(|domain, setup| setup.credentials.authority = authority(domain))
    }

    fn set_up(change: impl FnOnce(&Domain, &mut Setup)) -> Bench {
        Bench::among(&[], change)
    }

    /// In a domain that has these `others` too.
    fn among(others: &[IsdAs], change: impl FnOnce(&Domain, &mut Setup)) -> Bench {
        let members = [&[ME, NEIGHBOURS[2]], others].concat();
        let domain = Domain::with_members(&NEIGHBOURS[..2], &members, START);
        let link = |at: usize, link_to| {
            let underlay = serde_json::json!({"local": "127.0.0.1:3", "remote": "127.0.0.1:4"});
            serde_json::json!({"isd_as": NEIGHBOURS[at], "link_to": link_to, "mtu": 1472, "underlay": underlay})
        };
        let interfaces = serde_json::json!({"1": link(0, "parent"), "2": link(1, "parent"), "3": link(2, "child")});
        let topology = serde_json::json!({
            "isd_as": ME, "mtu": 1472,
            "control_service": {"control-1": {"addr": "127.0.0.1:1"}},
            "border_routers": {"router-A": {"internal_addr": "127.0.0.1:2", "interfaces": interfaces}},
        });
        let mut setup = Setup {
            member: Member {
                dir: NetDir::new(Path::new("unused")),
                topology: serde_json::from_str(&topology.to_string()).unwrap(),
                settings: Settings::default(),
            },
            master_key: Secret::generate(),
            internal_key: Secret::generate(),
            credentials: Credentials {
                member: domain.credentials(ME),
                authority: None,
                names: Vec::new(),
                said_services: None,
            },
        };
        change(&domain, &mut setup);
        let now = Now { mono: Mono::START, wall: START };
        let mut bench = Bench { replica: Replica::new(setup, 0, &[], 1, now), domain, now };
        for (isd_as, id) in NEIGHBOURS.into_iter().zip(1..) {
            let sender = Sender { peer: Peer::Caller(id.into()), isd_as, interface: Some(id) };
            bench.replica.on_opened(sender, Some(bench.chain(isd_as)), now);
        }
        bench
    }

    fn chain(&self, member: IsdAs) -> Chain {
        self.domain.signer(member).chain().clone()
    }

    fn hear(&mut self, from: IfId, kind: Kind) {
        let body = Body::Trust(TrustMessage { kind: Some(kind) });
        self.replica.on_message(Peer::Caller(from.into()), body, self.now);
    }

    fn give(&mut self, from: IfId, piece: Material) {
        self.hear(from, Kind::Batch(Material::pack([&piece]).remove(0)));
    }

    /// The trust messages that it has sent once `time` has passed.
    fn sent_after(&mut self, time: Duration) -> Vec<(Peer, Kind)> {
        self.now = self.now + time;
        self.replica.poll(self.now);
        let actions = std::iter::from_fn(|| self.replica.next_action());
        let sent = actions.filter_map(|action| match action {
            Action::Send(peer, Body::Trust(message)) => Some((peer, message.kind?)),
            _ => None,
        });
        sent.collect()
    }
}

/// A domain with two CAs and `ME`, and a store that holds all of it.
fn founded() -> (Domain, TrustStore) {
    let (domain, mut trust) =
        (Domain::with_members(&NEIGHBOURS[..2], &[ME], START), TrustStore::new());
    domain.add_to(&mut trust, START).unwrap();
    (domain, trust)
}

fn at(wall: Wall) -> Now {
    Now { mono: Mono::START, wall }
}
