//! Bundles, router status, and the header in front of QUIC datagrams.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/rpc/src/mesh/carrier.rs"]
mod carrier;

use tessa_underlay::{Joiner, Packets, SocketPair, Train};
use tessa_wire::status::{InterfaceState, Status, StatusKey};

libfuzzer_sys::fuzz_target!(init: seeds(), |bytes: &[u8]| check(bytes));

/// The length of a datagram, how many make a train, and two that share a packet.
const BUNDLES: &[u8] =
    b"\x11\0\xb2\0\x05\xc0\0\0\0\0\0\0\0\x01\0\x01a\0\x03b\xb2\0\x05\xc0\0\0\0\x02\0\0\0\x02cd";

fn seeds() {
    let report =
        Status::Report { nonce: 1, sequence: 2, interfaces: vec![(3, InterfaceState::Up)] };
    let mut report = StatusKey::new(b"key").seal(&report);
    report.truncate(report.len() - 16);
    tessa_fuzz::seed("underlay", [&report[..], BUNDLES, &[0x12; 30]]);
}

fn check(bytes: &[u8]) {
    if let [step, per_train, datagrams @ ..] = &mut bytes.to_vec()[..] {
        let (step, mut joiner, mut total) = (usize::from(*step) + 1, Joiner::default(), 0);
        let route = SocketPair { socket: 0, remote: ([127, 0, 0, 1], 1).into() };
        for bytes in datagrams.chunks_mut(step * (usize::from(*per_train) + 1)) {
            let (now, mut packets) = (std::time::Instant::now(), Packets::new());
            joiner.unpack(route, Train { bytes, step }, now, |_, _| {}, &mut packets);
            total += packets.iter().map(|packet| packet.len()).sum::<usize>();
        }
        assert!(total <= bytes.len());
    }
    carrier::Carried::parse(bytes);

    // The status parser lies behind the tag, so give the input a valid one too.
    use aws_lc_rs::hmac::{HMAC_SHA256, Key, sign};
    let derived = sign(&Key::new(HMAC_SHA256, b"key"), b"tessa router status");
    let tag = sign(&Key::new(HMAC_SHA256, derived.as_ref()), bytes);
    let key = StatusKey::new(b"key");
    _ = key.open(bytes);
    match key.open(&[bytes, &tag.as_ref()[..16]].concat()) {
        Ok(status) => assert_eq!(key.open(&key.seal(&status)), Ok(status)),
        Err(why) => assert_ne!(why, tessa_wire::Malformed::Authenticator),
    }
}
