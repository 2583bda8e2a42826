//! Gives replicas the link states that they lack.
//!
//! A link state has no end, and reaches hosts before it reaches a disk. A host may thus be the last
//! to hold a "down", which its signer takes back only once it has seen it again.

use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_path::{LinkState, LinkStates, Verified};
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::links::{Digest, Have, LinksMessage, States, links_message::Kind};

use super::host::Host;
use super::replicas::Replicas;

/// By then a new link state has reached every replica, unless the one that told of it has failed.
const SPREAD_AFTER: Duration = Duration::from_secs(4);

/// When each replica is next sent a digest: on a new connection, and after news.
#[derive(Default)]
pub(super) struct Reminders {
    all_at: Option<Mono>,
}

impl Reminders {
    pub fn on_news(&mut self, now: Mono) {
        self.all_at.get_or_insert(now + SPREAD_AFTER);
    }

    pub fn poll(&mut self, host: &Host, replicas: &mut Replicas, now: Mono) -> Mono {
        let all = self.all_at.take_if(|at| *at <= now).is_some();
        let due = replicas.take_uncompared(all);
        if host.link_states.iter().next().is_some() {
            for replica in due {
                replicas.send(replica, digest(&host.link_states), &host.trust);
            }
        }
        self.all_at.unwrap_or(Mono::NEVER)
    }
}

fn digest(states: &LinkStates) -> Body {
    message(Kind::Digest(Digest { hash: states.digest() }))
}

/// The reply to a replica's list. Only its signer has a use for a record under a replaced key.
pub(super) fn lacking(host: &Host, have: &Have, now: Now) -> Vec<Body> {
    let is_of_use = |state: &&Verified<LinkState>| {
        have.numbers.get(&state.isd_as().0) < Some(&state.number())
            && (state.isd_as() == host.me || state.still_trusted(&host.trust, now.wall).is_ok())
    };
    let states = host.link_states.iter().filter(is_of_use).map(|state| state.bytes().clone());
    let states = Vec::from_iter(states);
    let batches = states.chunks(LinkState::PER_MESSAGE);
    batches.map(|batch| message(Kind::States(States { states: batch.to_vec() }))).collect()
}

fn message(kind: Kind) -> Body {
    Body::Links(LinksMessage { kind: Some(kind) })
}
