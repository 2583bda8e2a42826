//! Gives replicas the link states that they lack.
//!
//! A link state has no end, and reaches hosts before it reaches a disk. A host may thus be the last
//! to hold a "down", which its signer takes back only once it has seen it again. One that can no
//! longer get there, since nobody can verify it, is forgotten.

use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_path::{LinkState, LinkStates, Verified};
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::links::{Digest, Have, LinksMessage, States, links_message::Kind};
use tessa_wire::IsdAs;

use super::host::Host;
use super::replicas::Replicas;

/// By then a new link state has reached every replica, unless the one that told of it has failed.
const SPREAD_AFTER: Duration = Duration::from_secs(4);

/// When each replica is next sent a digest: on a new connection, after news, and after a loss of trust.
#[derive(Default)]
pub(super) struct Reminders {
    all_at: Option<Mono>,
}

impl Reminders {
    pub fn on_news(&mut self, now: Mono) {
        self.all_at.get_or_insert(now + SPREAD_AFTER);
    }

    pub fn on_trust(&mut self, host: &Host, now: Now) {
        let lists_any = |state: &&Verified<LinkState>| !state.down().is_empty();
        if host.link_states.iter().filter(lists_any).any(|state| is_stranded(host, state, now)) {
            self.on_news(now.mono);
        }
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

/// Whether no replica would take the record. Only its signer has a use for one under a replaced key.
fn is_stranded(host: &Host, state: &Verified<LinkState>, now: Now) -> bool {
    state.isd_as() != host.me && state.still_trusted(&host.trust, now.wall).is_err()
}

/// The signers of the records that a replica lacks, and would not take. A signer whose links are still down
/// says so again under its new key.
pub(super) fn to_forget(host: &Host, have: &Have, now: Now) -> Vec<IsdAs> {
    let stranded = lacked(host, have).filter(|state| is_stranded(host, state, now));
    stranded.map(|state| state.isd_as()).collect()
}

fn lacked<'a>(host: &'a Host, have: &Have) -> impl Iterator<Item = &'a Verified<LinkState>> {
    host.link_states.iter().filter(|it| have.numbers.get(&it.isd_as().0) < Some(&it.number()))
}

/// The reply to a replica's list.
pub(super) fn lacking(host: &Host, have: &Have) -> Vec<Body> {
    let states = lacked(host, have).map(|state| state.bytes().clone());
    let states = Vec::from_iter(states);
    let batches = states.chunks(LinkState::PER_MESSAGE);
    batches.map(|batch| message(Kind::States(States { states: batch.to_vec() }))).collect()
}

fn message(kind: Kind) -> Body {
    Body::Links(LinksMessage { kind: Some(kind) })
}
