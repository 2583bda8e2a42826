//! Finding out whether a link works when its router does not say.
//!
//! A router that does not answer may be dead, or a stock one that forwards but does not know our
//! question. Only traffic across its links tells which. The neighbour's replica is asked first. Links
//! outlast replicas, so where none answers, a packet is sent whose hop at the neighbour has expired:
//! any router there quotes it in an error, and that takes no segment.

use std::collections::BTreeMap;
use std::time::Duration;

use aws_lc_rs::{constant_time, hmac};
use tessa_clock::Mono;
use tessa_rpc::Peer;
use tessa_wire::scmp::{Problem, ScmpError};
use tessa_wire::{
    CONTROL_CLASS, Header, HopField, IfId, InfoField, Packet, RawPath, ScionAddr, Scmp,
};

use super::clock;
use crate::context::{Action, Cx};

const PROBE_EVERY: Duration = Duration::from_millis(300);
/// The neighbour's router counts our packets as dropped, so it gets none while its replica answers.
const REPLICA_GETS: Duration = Duration::from_millis(500);
/// The path is this old. Our hop lives for 6 hours, and the neighbour's for under 6 minutes.
const PATH_AGE_S: u64 = 3 * 3_600;
const EXP_TIMES: (u8, u8) = (63, 0);

#[derive(Default)]
pub(super) struct Probes {
    next_round: Mono,
    /// When the newest question that each neighbour's replica has answered was sent.
    answered: BTreeMap<IfId, Mono>,
}

impl Probes {
    pub fn on_replicas_answer(&mut self, interface: IfId, asked_at: Mono) {
        self.answered.insert(interface, asked_at);
    }

    /// Probes the links in doubt if that is due, and returns when it next is.
    pub fn poll(&mut self, cx: &mut Cx) -> Mono {
        let now = cx.now.mono;
        if cx.links.probed.is_empty() {
            *self = Probes::default();
            return Mono::NEVER;
        }
        if now >= self.next_round {
            self.next_round = now + PROBE_EVERY;
            for id in cx.links.probed.clone() {
                clock::ask(cx, Peer::Neighbour(id), false);
                if self.answered.get(&id).is_none_or(|&at| now >= at + REPLICA_GETS)
                    && let Some(action) = to_far_router(cx, id)
                {
                    cx.act(action);
                }
            }
        }
        self.next_round
    }
}

fn to_far_router(cx: &Cx, id: IfId) -> Option<Action> {
    let topology = &cx.member.topology;
    let router = topology.routers.iter().position(|it| it.interfaces.iter().any(|it| it.id == id));
    let timestamp = cx.now.wall.as_secs().saturating_sub(PATH_AGE_S) as u32;
    let info = InfoField { peer: false, cons_dir: true, seg_id: id, timestamp };
    let hops =
        [cx.hop_key.hop(&info, EXP_TIMES.0, 0, id), HopField::new(EXP_TIMES.1, 0, 0, [0; 6])];
    let path = RawPath::scion(&[(info, hops)]).ok()?;
    let src = ScionAddr::new(cx.me, topology.replicas[usize::from(cx.index)].addr);
    let dst = ScionAddr::control(topology.interface(id)?.isd_as, 0);
    let mut packet = Vec::new();
    Header { traffic_class: CONTROL_CLASS, ..Header::new(src, dst, &path) }
        .write_udp(&mut packet, &token(cx, id, cx.now.mono));
    Some(Action::ToRouter(router?, packet))
}

/// What a router has said of one of our probes.
pub(super) enum Reply {
    /// It has reached the neighbour.
    Crossed,
    /// Our own router takes the link for down.
    Refused,
}

/// The reply in `datagram`, if it is one, with the link and the time of the probe.
pub(super) fn reply(cx: &Cx, datagram: &[u8]) -> Option<(Reply, IfId, Mono)> {
    let packet = Packet::parse(datagram).ok()?;
    let Scmp::Error { error, quote } = packet.scmp().ok()? else { return None };
    let quoted = Packet::parse(quote).ok()?.udp().ok()?.payload;
    let (id, rest) = quoted.split_first_chunk()?;
    let (id, at) = (IfId::from_be_bytes(*id), Mono(u64::from_be_bytes(*rest.first_chunk()?)));
    constant_time::verify_slices_are_equal(quoted, &token(cx, id, at)).ok()?;
    // Our own router too says "expired", if its clock is hours ahead.
    let is_far = cx.member.topology.interface(id)?.isd_as == packet.src_isd_as();
    let reply = match error {
        ScmpError::ParameterProblem { problem: Problem::EXPIRED, .. } if is_far => Reply::Crossed,
        ScmpError::InterfaceDown { isd_as, .. } if isd_as == cx.me => Reply::Refused,
        _ => return None,
    };
    (at <= cx.now.mono).then_some((reply, id, at))
}

/// Anyone can send an error, but only those on the link have seen this.
fn token(cx: &Cx, id: IfId, at: Mono) -> Vec<u8> {
    let plain = [&id.to_be_bytes()[..], &at.0.to_be_bytes()].concat();
    let key = hmac::Key::new(hmac::HMAC_SHA256, cx.internal_key.as_bytes());
    let tag = hmac::sign(&key, &[b"link probe", &plain[..], &[cx.index]].concat());
    [&plain, &tag.as_ref()[..16]].concat()
}
