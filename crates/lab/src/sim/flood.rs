//! Registrations that a member's replica did not mean to make.

use bytes::Bytes;
use tessa_path::Extender;
use tessa_proto::tessa::beacon::{Register, RegisterMessage, register_message::Kind};
use tessa_proto::tessa::envelope::Body;
use tessa_rpc::Peer;
use tessa_store::Shelf;
use tessa_wire::{HopKey, IsdAs};

use super::{NodeId, World};

impl World {
    /// New versions of a replica's up segments, each with a signature of its member that nobody has seen.
    pub fn sign_anew(&self, node: NodeId) -> Vec<Bytes> {
        let Some(replica) = self.replica(node) else { return Vec::new() };
        let (member, me) = (replica.member(), self.isd_as(node));
        let extender = Extender {
            signer: &self.blueprint.domains[&me.isd()].signer(me),
            hop_key: &HopKey::derive(self.blueprint.secret.as_bytes()),
            mtu: member.topology.mtu,
            peers: &[],
            now: self.now(node).wall,
        };
        let anew = replica.store().segments(Shelf::Up).filter_map(|segment| {
            let link = member.topology.interface(segment.last_hop().ingress)?;
            extender.extend(segment, &tessa_control::port(member, link), None).ok()
        });
        anew.map(|segment| segment.bytes().clone()).collect()
    }

    /// Registers these on the replica's connection to `core`. The replica ignores the answer.
    pub fn register(&mut self, node: NodeId, core: IsdAs, segments: Vec<Bytes>) {
        let request = Register { id: u64::MAX - 1, segments, ..Register::default() };
        let message = RegisterMessage { kind: Some(Kind::Register(request)) };
        self.send(node, Peer::Member(core), Body::Register(message));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use crate::Topology;
    use crate::sim::{Blueprint, Fault, World};

    #[test]
    fn a_forgery_among_registrations_that_are_verified_together_spoils_only_its_own() {
        let link = |id| format!(r#"{{a: "1-1#{id}", b: "1-{id}#1", linkAtoB: CHILD}}"#);
        let networks = r#""1-1": {core: true, replicas: 1}, "1-2": {}, "1-3": {}, "1-4": {}"#;
        let text = format!("{{ASes: {{{networks}}}, links: [{}]}}", [2, 3, 4].map(link).join(", "));
        let topology = Topology::parse("test", &text).unwrap();
        let mut world =
            World::new(&Blueprint::new(topology, Duration::from_secs(3_600)).unwrap(), 1);
        world.run_for(Duration::from_secs(5));

        world.begin(Fault::Starve(0));
        let offered = [1, 4, 7].map(|speaker| {
            let mut segment = world.sign_anew(speaker).remove(0).to_vec();
            *segment.last_mut().unwrap() ^= u8::from(speaker == 4);
            world.register(speaker, world.isd_as(0), vec![segment.clone().into()]);
            segment
        });
        world.run_for(Duration::from_millis(50));
        world.end(Fault::Starve(0));
        world.run_for(Duration::from_millis(50));
        let held = || world.replica(0).unwrap().store().segments(tessa_store::Shelf::Down);
        let is_held = offered.map(|segment| held().any(|it| it.bytes()[..] == segment[..]));
        assert_eq!(is_held, [true, false, true]);
        assert_eq!(world.metric_sum(r#"tessa_registrations_total{outcome="refused"}"#), 1.0);
    }
}
