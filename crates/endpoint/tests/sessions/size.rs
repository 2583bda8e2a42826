//! An event costs what it touches: no more on a host with ten times the sessions.

use tessa_endpoint::{EndpointId, PeerPolicy, Policy};

use super::*;

const SIZES: [EndpointId; 2] = [50, 500];

/// Bob has so many further endpoints. Each has a session from Alice's one, and a session to it.
fn crowd(endpoints: EndpointId) -> Net {
    let mut net = Net::new(&[ALICE, BOB]);
    for number in 1..=endpoints {
        let now = net.now;
        net.host(BOB).engine.add_endpoint(EndpointOptions::default(), now).unwrap();
        net.submit(ALICE, Submission::new(0, at_bob(number), "pay"));
        net.submit(BOB, Submission::new(number, address(ALICE), "pay"));
        net.run(ms(1));
    }
    net.run(SECOND);
    assert!((1..=net.sent).all(|tag| net.outcome(tag) == Outcome::Acknowledged));
    net
}

fn at_bob(endpoint: EndpointId) -> Address {
    Address { endpoint, ..address(BOB) }
}

/// What a member's host looks through for an `event`, and in the second after it.
fn cost(net: &mut Net, member: IsdAs, event: impl FnOnce(&mut Engine, Now)) -> u64 {
    let (now, before) = (net.now, net.host(member).engine.stats().scanned);
    event(&mut net.host(member).engine, now);
    net.run(SECOND);
    net.host(member).engine.stats().scanned - before
}

#[track_caller]
fn assert_costs_the_same(member: IsdAs, event: impl Fn(&mut Engine, Now)) {
    let [few, many] = SIZES.map(|size| cost(&mut crowd(size), member, &event));
    assert!(few > 0 && many == few, "{few} entries, and {many} with ten times the sessions");
}

fn avoiding_a_domain() -> Policy {
    Policy::new(&["- 2", "+"], None).unwrap()
}

#[test]
fn an_endpoint_that_closes_costs_only_its_own_sessions() {
    assert_costs_the_same(BOB, |engine, now| engine.close_endpoint(7, now));
}

#[test]
fn an_endpoints_new_policy_costs_only_its_own_sessions() {
    assert_costs_the_same(BOB, |engine, now| engine.set_policy(7, avoiding_a_domain(), now));
}

#[test]
fn a_peers_policy_costs_only_the_sessions_with_that_peer() {
    let stated = PeerPolicy::parse(avoiding_a_domain().statement().unwrap().as_bytes()).ok();
    assert_costs_the_same(ALICE, |engine, now| {
        engine.set_peer_policy(0, at_bob(7), stated.clone(), now);
        engine.prefer(0, at_bob(8), stated.clone(), now);
    });
}

#[test]
fn links_that_are_repaired_together_cost_as_much_as_one() {
    let [one, many] = [1, 10].map(|links| {
        let (mut net, members) = (crowd(SIZES[0]), || (3..3 + links).map(|asn| IsdAs::new(1, asn)));
        members().for_each(|it| _ = net.send(ALICE, it, 100, ms(100)));
        net.run(2 * SECOND);
        let set = |down| {
            move |engine: &mut Engine, now| {
                members().for_each(|it| engine.set_link(it, 1, down, now))
            }
        };
        cost(&mut net, ALICE, set(true));
        cost(&mut net, ALICE, set(false))
    });
    assert!(one > 0 && many == one, "{one} entries for one link, and {many} for ten");
}

#[test]
fn a_message_that_expires_costs_no_more_where_many_sessions_wait_for_a_dead_receiver() {
    let [few, many] = SIZES.map(|size| {
        let mut net = crowd(size);
        net.hosts.remove(&BOB);
        let (first, before) = (net.sent + 1, net.host(ALICE).engine.stats().scanned);
        // Short and long timeouts mix, so messages do not expire in the backlog's order.
        for round in 0..40 {
            for number in 1..=size {
                let timeout = if number % 10 == 0 { 4 * SECOND } else { 2 * SECOND };
                let payment = Submission::new(0, at_bob(number), format!("pay {round}"));
                net.submit(ALICE, Submission { timeout, ..payment });
                net.run(ms(u64::from(number % (size / 50) == 0)));
            }
            net.run(ms(50));
        }
        net.run(8 * SECOND);
        assert!((first..=net.sent).all(|tag| net.outcome(tag) != Outcome::Acknowledged));
        (net.host(ALICE).engine.stats().scanned - before) / (net.sent + 1 - first)
    });
    assert!(many <= 2 * few, "{few} entries for each message, and {many} with ten times as many");
}
