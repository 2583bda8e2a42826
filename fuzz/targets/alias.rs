//! What a host behind NAT and a router say to each other. A claim is also tried with a valid cookie.
#![no_main]

use std::net::SocketAddrV6;

use tessa_fuzz::*;
use tessa_router::Bindings;
use tessa_trust::PrivateKey;
use tessa_trust::alias::{Claim, Word, alias_of};

libfuzzer_sys::fuzz_target!(init: seeds(), |bytes: &[u8]| check(bytes));

fn seeds() {
    let key = PrivateKey::generate();
    let words = [
        Word::Ask(SocketAddrV6::new(alias_of(key.public()), 31_000, 0, 0)),
        Word::Challenge([1; 16]),
        Word::Claim(Claim::sign(&key, 31_000, [1; 16])),
        Word::Bound,
        Word::Full,
    ];
    seed("alias", words.map(|word| word.encode(7)));
}

fn check(bytes: &[u8]) {
    let Some((nonce, word)) = Word::parse(bytes) else { return };
    assert_eq!(Word::parse(&word.encode(nonce)), Some((nonce, word.clone())));
    let bindings = Bindings::new([2; 32]);
    let say = |bytes: &[u8]| {
        let answer = bindings.answer(([10, 0, 0, 9], 1).into(), bytes, NOW.mono).ok()?;
        assert!(answer.len() < bytes.len(), "the router amplifies");
        Some(Word::parse(&answer).unwrap().1)
    };
    assert_ne!(say(bytes), Some(Word::Bound));
    if let Word::Claim(mut claim) = word {
        let challenge = say(&Word::Ask(claim.alias()).encode(nonce));
        let Some(Word::Challenge(cookie)) = challenge else { panic!("no challenge") };
        claim.cookie = cookie;
        assert_eq!(say(&Word::Claim(claim).encode(nonce)), None, "nobody has signed that cookie");
    }
}
