//! Hosts behind NAT.

use std::net::{SocketAddr, SocketAddrV6};
use std::sync::Arc;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_router::{Bindings, DropReason};
use tessa_trust::PrivateKey;
use tessa_trust::alias::{Claim, Word, alias_of};
use tessa_underlay::{SocketPair, bundle};
use tessa_wire::ScionAddr;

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

#[test]
fn one_nat_leaves_room_for_another_and_keeps_what_it_has() {
    let mut bench = Bench::new();
    for port in 1..=4096 {
        bench.wait(2);
        assert_eq!(bench.bind(addr(5, 99, port), port), Ok(Word::Bound));
    }
    assert_eq!(bench.bind(addr(5, 99, 5000), 5000), Ok(Word::Full));
    assert_eq!(bench.bind(addr(5, 98, 5000), 5000), Ok(Word::Bound));
    assert_eq!(bench.bind(addr(5, 98, 5001), 5001), Ok(Word::Bound));
    assert_eq!(bench.bind(addr(5, 99, 6000), 1), Ok(Word::Bound), "a new port cost its place");
    bench.wait(10_000);
    assert_eq!(bench.bind(addr(5, 99, 7000), 7000), Ok(Word::Bound));
}
