//! Hosts behind NAT.

use std::iter::repeat_n;
use std::net::{IpAddr, SocketAddr, SocketAddrV6};
use std::sync::Arc;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_router::{Bindings, DropReason};
use tessa_trust::PrivateKey;
use tessa_trust::alias::{Claim, Word, alias_of};
use tessa_underlay::{SocketPair, bundle};
use tessa_wire::{RawPath, ScionAddr};

use crate::*;

const PORT: u16 = 31_000;
const NONCE: u64 = 7;

fn alias(key: &PrivateKey, port: u16) -> SocketAddrV6 {
    SocketAddrV6::new(alias_of(key.public()), port, 0, 0)
}

/// One router's bindings, and one host's key.
struct Bench {
    bindings: Bindings,
    key: PrivateKey,
    now: Mono,
}

impl Bench {
    fn new() -> Bench {
        Bench { bindings: Bindings::new([1; 32]), key: PrivateKey::generate(), now: Mono(0) }
    }

    fn say(&self, from: SocketAddr, bytes: &[u8]) -> Result<Word, DropReason> {
        let answer = self.bindings.answer(from, bytes, self.now)?;
        assert!(bundle::HEADER_LEN + 2 + answer.len() <= bytes.len(), "it amplifies");
        Ok(Word::parse(&answer).unwrap().1)
    }

    /// The claim with which the host answers the challenge that it gets at `from`.
    fn claim(&self, from: SocketAddr, port: u16) -> Vec<u8> {
        match self.say(from, &Word::Ask(alias(&self.key, port)).encode(NONCE)) {
            Ok(Word::Challenge(it)) => Word::Claim(Claim::sign(&self.key, port, it)).encode(NONCE),
            other => panic!("no challenge: {other:?}"),
        }
    }

    fn bind(&self, from: SocketAddr, port: u16) -> Result<Word, DropReason> {
        self.say(from, &self.claim(from, port))
    }

    /// Whether the alias with the same port leads there. If so, its lease is renewed.
    fn is_bound(&self, at: SocketAddr) -> bool {
        self.say(at, &Word::Ask(alias(&self.key, at.port())).encode(NONCE)) == Ok(Word::Bound)
    }

    fn wait(&mut self, ms: u64) {
        self.now += Duration::from_millis(ms);
    }
}

#[test]
fn packets_for_an_alias_follow_its_host_until_it_stops_asking() {
    let (mut net, key) = (Net::new(Routers::One), PrivateKey::generate());
    net.node(5, 3).forwarder.bindings = Some(Arc::new(Bindings::new([1; 32])));
    let to = ScionAddr::new(isd_as(5), alias(&key, PORT).into());
    let packet = udp(host(1), to, &path(&[segment(&[1, 3, 5]).down(0)]), b"pay");
    let delivered_to = |net: &mut Net| {
        net.send(1, 3, &packet);
        net.received.pop().map(|(at, _)| at)
    };
    let say = |net: &mut Net, from, word: Word| {
        net.send_from(from, 5, 3, &word.encode(NONCE));
        let (at, answer) = net.take();
        let (nonce, answer) = Word::parse(&answer).unwrap();
        assert_eq!((at, nonce), (from, NONCE));
        answer
    };
    let (ask, mut bound) = (Word::Ask(alias(&key, PORT)), None);
    for outside in [addr(5, 99, 1001), addr(5, 99, 1002), addr(5, 98, 1002)] {
        let Word::Challenge(cookie) = say(&mut net, outside, ask.clone()) else { panic!() };
        assert_eq!(delivered_to(&mut net), bound, "an ask has moved it");
        let claim = Word::Claim(Claim::sign(&key, PORT, cookie));
        assert_eq!(say(&mut net, outside, claim), Word::Bound);
        bound = delivered_to(&mut net);
        assert_eq!(bound, Some(outside));
    }
    net.wait(6000);
    assert_eq!(say(&mut net, bound.unwrap(), ask.clone()), Word::Bound);
    net.wait(6000);
    assert_eq!(delivered_to(&mut net), bound);
    say(&mut net, addr(5, 97, 1), ask.clone());
    net.wait(6000);
    assert_eq!(delivered_to(&mut net), None);

    net.inject(5, 3, SocketPair { socket: 1, remote: addr(3, 100, 5) }, &ask.encode(NONCE));
    assert_eq!(net.received, [], "a neighbour is answered");
    let reasons = [DropReason::Malformed, DropReason::NoBinding, DropReason::NoBinding];
    assert_eq!(net.drops(), reasons.map(|it| (5, it)));
}

#[test]
fn only_packets_to_an_alias_or_from_its_own_place_turn_round_within_the_member() {
    let (mut net, bench, outside) = (Net::new(Routers::One), Bench::new(), addr(5, 99, 1001));
    let bench = Bench { now: net.now.mono, ..bench };
    bench.bind(outside, PORT).unwrap();
    let (inner, plain) = (alias(&bench.key, PORT).into(), addr(5, 100, PORT));
    net.node(5, 3).forwarder.bindings = Some(Arc::new(bench.bindings));
    let mut delivered_to = |via, ends: [(u16, SocketAddr); 2]| {
        let [from, to] = ends.map(|(network, addr)| ScionAddr::new(isd_as(network), addr));
        net.send_from(via, 5, 3, &udp(from, to, &RawPath::empty(), b"pay"));
        net.received.pop().map(|(at, _)| at)
    };
    assert_eq!(delivered_to(plain, [(5, plain), (5, inner)]), Some(outside));
    assert_eq!(delivered_to(outside, [(5, inner), (5, plain)]), Some(plain));
    assert_eq!(delivered_to(addr(5, 99, 1002), [(5, inner), (5, plain)]), None);
    assert_eq!(delivered_to(plain, [(5, plain), (5, addr(5, 101, PORT))]), None);
    assert_eq!(delivered_to(plain, [(3, plain), (5, inner)]), None);
}

#[test]
fn a_claim_counts_only_unchanged_from_its_own_address_soon_and_once() {
    let (mut bench, [first, second]) = (Bench::new(), [1, 2].map(|port| addr(5, 99, port)));
    let stale = bench.claim(first, PORT);
    bench.wait(8000);
    assert_eq!(bench.say(first, &stale), Err(DropReason::BadClaim));

    let claim = bench.claim(first, PORT);
    assert_eq!(bench.say(second, &claim), Err(DropReason::BadClaim));
    // The nonce, which only the host reads, ends at the tenth byte.
    for at in 10..claim.len() {
        let mut changed = claim.clone();
        changed[at] ^= 1;
        bench.wait(25);
        let answer = bench.say(first, &changed);
        assert!(matches!(answer, Err(DropReason::BadClaim | DropReason::Malformed)), "byte {at}");
    }
    assert_eq!(bench.say(first, &claim), Ok(Word::Bound));
    bench.wait(1);
    let moved = bench.claim(second, PORT);
    assert_eq!(bench.say(second, &moved), Ok(Word::Bound));
    bench.wait(1);
    assert_eq!(bench.bind(first, PORT), Ok(Word::Bound));
    assert_eq!(bench.say(second, &moved), Err(DropReason::BadClaim));
}

#[test]
fn an_ask_without_its_padding_gets_no_answer() {
    let bench = Bench::new();
    let ask = Word::Ask(alias(&bench.key, PORT)).encode(NONCE);
    assert_eq!(bench.say(addr(5, 99, 1), &ask[..ask.len() - 1]), Err(DropReason::Malformed));
}

#[test]
fn one_nat_leaves_checks_for_another() {
    let bench = Bench::new();
    let taken = [1, 2, 3].map(|nat| {
        let ports = nat * 1000..;
        ports.take_while(|&port| bench.bind(addr(5, nat, port), port) == Ok(Word::Bound)).count()
    });
    assert_eq!(taken, [64, 64, 0]);
    assert_eq!(bench.bind(addr(5, 3, 1), 1), Err(DropReason::TooManyClaims));
}

/// Binds ports of one key from each IP address, as many as it comes with. Returns those that are still bound.
fn fill(bench: &mut Bench, shares: impl Iterator<Item = (IpAddr, usize)>) -> Vec<SocketAddr> {
    let mut bound = Vec::new();
    for outside in shares.flat_map(|(ip, count)| repeat_n(ip, count)).zip(1..) {
        // That is the pace of one address's checks, and of a full table's.
        bench.wait(if outside.1 > 8192 { 20 } else { 2 });
        if outside.1 % 4096 == 0 {
            bound.retain(|it| bench.is_bound(*it));
        }
        let is_bound = bench.bind(outside.into(), outside.1) == Ok(Word::Bound);
        bound.extend(is_bound.then_some(SocketAddr::from(outside)));
    }
    bound.retain(|it| bench.is_bound(*it));
    bound
}

#[test]
fn in_a_full_table_the_largest_holder_gives_way() {
    let mut bench = Bench::new();
    let shares = (0..14).map(|nat| (addr(5, nat as u16 + 10, 0).ip(), (4096_usize >> nat).max(1)));
    let held = fill(&mut bench, shares);
    assert_eq!(held.len(), 8192);
    assert_eq!(bench.bind(addr(5, 10, 9000), 9000), Ok(Word::Full));
    assert_eq!(bench.bind(addr(5, 99, 9000), 9000), Ok(Word::Bound), "a newcomer is shut out");
    let lost = Vec::from_iter(held.into_iter().filter(|it| !bench.is_bound(*it)));
    assert_eq!(lost, [addr(5, 10, 4096)], "that is not the largest holder's latest");
    assert_eq!(bench.bind(addr(5, 10, 9001), 1), Ok(Word::Bound), "a new port cost its place");
    bench.wait(10_000);
    assert_eq!(bench.bind(addr(5, 10, 9002), 9002), Ok(Word::Bound), "no lease has ended");
}

#[test]
fn many_addresses_of_one_subnet_take_nothing_from_another() {
    let mut bench = Bench::new();
    let ip = |subnet, host| IpAddr::from([0x2001, 0xdb8, 0, subnet, 0, 0, 0, host]);
    let (branch, newcomer) = (ip(1, 1), ip(3, 1));
    let many = (0..8192).map(|host| (ip(2, host), 1));
    let held = fill(&mut bench, [(branch, 100)].into_iter().chain(many).chain([(newcomer, 50)]));
    let share = |ip| held.iter().filter(|it| it.ip() == ip).count();
    assert_eq!((share(branch), share(newcomer), held.len()), (100, 50, 8192));

    bench.wait(200);
    let judged = (9000..9128).filter(|&it| bench.bind((ip(2, it), 1).into(), it).is_ok()).count();
    assert!((1..10).contains(&judged), "{judged} searches at once hold the forwarding up");
}

#[test]
fn a_binding_whose_outside_port_changes_does_not_become_the_latest() {
    let mut bench = Bench::new();
    let held = fill(&mut bench, [(addr(5, 10, 0).ip(), 8192)].into_iter());
    // The oldest goes away and comes back, and a newcomer needs room.
    for (from, port) in [(addr(5, 10, 9001), 1), (held[0], 1), (addr(5, 99, 9000), 9000)] {
        bench.wait(20);
        assert_eq!(bench.bind(from, port), Ok(Word::Bound));
    }
    let lost = Vec::from_iter(held.into_iter().filter(|it| !bench.is_bound(*it)));
    assert_eq!(lost, [addr(5, 10, 8192)]);
}
