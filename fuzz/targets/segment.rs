//! Path segments, with the parts that are parsed lazily, and their verification.
#![no_main]

use std::cell::LazyCell;

use tessa_fuzz::*;
use tessa_path::testing::Net;
use tessa_path::{Segment, Verifier};

thread_local!(static NET: LazyCell<Net> = LazyCell::new(|| {
    let mut net = net();
    let routes = [&[CORE, MIDDLE][..], &[CORE, MIDDLE, LEAF]];
    seed("segment", routes.map(|route| net.segment(route).bytes().clone()));
    net
}));

libfuzzer_sys::fuzz_target!(init: NET.with(|net| _ = net.now), |bytes: &[u8]| check(bytes));

fn check(bytes: &[u8]) {
    let Ok(segment) = Segment::decode(bytes) else { return };
    _ = (segment.owner(), segment.is_beacon(), segment.latency_us(), segment.mtu());
    _ = (segment.expiry(), segment.servable(NOW.wall), format!("{segment:?}"));
    for index in 0..segment.hops().len() {
        segment.key_id(index);
        segment.peers(index).for_each(|peer| _ = segment.peer_latency_us(index, peer.ingress));
    }
    assert_eq!(Segment::decode(segment.bytes()).unwrap().id(), segment.id());
    if let Ok(verified) = NET.with(|net| Verifier::new().verify(&net.trust, segment, NOW.wall)) {
        assert_eq!(verified.first(), CORE, "nobody else signed a first entry");
    }
}
