//! A member's only link, which fails again and again.

use std::time::Duration;

use tessa_control::{Action, Sender};
use tessa_path::Policy;
use tessa_path::testing::ia;
use tessa_proto::tessa::beacon::{BeaconMessage, Subscribe, beacon_message::Kind};
use tessa_proto::tessa::envelope::Body;
use tessa_rpc::Peer;

use super::tests::{SIX_HOURS, secs, settled};
use crate::Topology;
use crate::sim::{Fault, World};

fn pair() -> World {
    let text = "ASes: {1-1: {core: true, replicas: 1}, 1-2: {replicas: 1}}\n\
                links: [{a: 1-1#1, b: 1-2#1, linkAtoB: CHILD, latency_ms: 5}]";
    settled(Topology::parse("pair", text).unwrap(), SIX_HOURS)
}

/// A host may get the link's segments before it hears that the link is up.
#[test]
fn a_host_has_its_path_a_second_after_the_routers_find_the_link_up_whenever_it_asks() {
    let mut world = pair();
    for _ in 0..4 {
        world.begin(Fault::Cut(0));
        world.run_for(Duration::from_millis(2_500));
        world.end(Fault::Cut(0));
        while !(world.link_carries(0) && world.link_carries(1)) {
            world.run_for(Duration::from_millis(10));
        }
        let mut routes = Vec::new();
        for _ in 0..25 {
            let host = world.add_host(ia("1-2"));
            let (directory, now) = world.directory(host);
            routes.push((host, directory.want(ia("1-1"), &Policy::default(), now)));
            world.run_for(Duration::from_millis(20));
        }
        world.run_for(secs(1) / 2);
        for (place, (host, route)) in routes.into_iter().enumerate() {
            assert_eq!(world.directory(host).0.paths(route).len(), 1, "host {place}");
        }
    }
}

#[test]
fn a_parent_ends_its_hold_although_the_child_slept_through_the_failure() {
    let mut world = pair();
    let [parent, child] = ["1-1", "1-2"].map(|member| world.replicas_of(ia(member)).start);
    let is_held =
        |world: &World| world.replica(parent).unwrap().store().link_states().is_down(ia("1-1"), 1);
    for flap in 0..9 {
        world.begin(Fault::Cut(0));
        if flap == 8 {
            world.begin(Fault::Pause(child));
        }
        world.run_for(secs(2));
        assert!(is_held(&world));
        world.end(Fault::Cut(0));
        world.run_for(secs(2));
    }
    assert!(is_held(&world));
    world.end(Fault::Pause(child));
    world.run_for(secs(2));
    assert!(!is_held(&world));
}

#[test]
fn connections_that_were_closed_during_cuts_do_not_lock_a_neighbour_out() {
    let mut world = pair();
    let [parent, child] = ["1-1", "1-2"].map(|member| world.replicas_of(ia(member)).start);
    let (chain, now) = (world.nodes[child].identity.clone(), world.now(parent));
    let replica = world.replica_mut(parent).unwrap();
    for peer in (1_000..1_010).map(Peer::Caller) {
        let sender = Sender { peer, isd_as: ia("1-2"), interface: Some(1) };
        replica.on_opened(sender, chain.clone(), now);
        let kind = Some(Kind::Subscribe(Subscribe::default()));
        replica.on_message(peer, Body::Beacon(BeaconMessage { kind }), now);
        replica.poll(now);
        let is_offer = |action: &Action| matches!(action, Action::Send(to, Body::Beacon(BeaconMessage { kind: Some(Kind::Offers(_)) })) if *to == peer);
        assert!(Vec::from_iter(std::iter::from_fn(|| replica.next_action())).iter().any(is_offer));
    }
}
