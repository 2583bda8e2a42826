//! Packets to an endpoint, handshakes included, and the frames that sessions and tunnels carry.
#![no_main]

#[allow(dead_code, unused_imports)]
#[path = "../../crates/endpoint/src/packet.rs"]
mod packet;
#[allow(dead_code)]
#[path = "../../crates/endpoint/src/protocol.rs"]
mod protocol;
#[allow(dead_code)]
#[path = "../../crates/gateway/src/tunnel/frame.rs"]
mod tunnel;

use std::cell::RefCell;
use std::net::SocketAddr;
use std::time::Duration;

use tessa_clock::Now;
use tessa_endpoint::{Engine, MAX_LABEL, MAX_MESSAGE, Path, Reply, Request};
use tessa_fuzz::*;
use tessa_trust::TrustStore;

thread_local!(static RECEIVER: RefCell<(Engine, TrustStore, Now)> = RefCell::new(seeds()));

libfuzzer_sys::fuzz_target!(init: RECEIVER.with(|_| {}), |bytes: &[u8]| {
    _ = (packet::Frame::parse(bytes), tunnel::Frame::parse(bytes.to_vec().into()));
    if let Some(receipt) = packet::Receipt::parse(bytes) {
        receipt.notes().for_each(|note| _ = note.numbers());
    }
    RECEIVER.with_borrow_mut(|(engine, trust, now)| {
        *now = *now + Duration::from_micros(100);
        engine.receive(host(1), bytes, trust, *now);
        engine.advance(*now);
        engine.flush(*now, |_, _| {});
        while engine.next_event(now.mono).is_some() {}
    });
});

fn host(number: u8) -> SocketAddr {
    ([10, 0, 0, number], 31_000).into()
}

/// What two endpoints of one network exchange while they connect.
fn seeds() -> (Engine, TrustStore, Now) {
    let net = net();
    let mut engines = [1, 2].map(|n| Engine::new(host(n), net.signer(LEAF).clone(), n.into()));
    let [from, to] = engines.each_mut().map(|e| e.add_endpoint(Default::default(), NOW).unwrap());
    engines[0].connect(from.endpoint, to, Duration::from_secs(5), NOW);
    let mut inputs = packets(LEAF, LEAF, &any_path());
    for turn in [0, 0, 1, 0, 1] {
        while let Some(Request::Want { route, .. }) = engines[turn].next_request() {
            engines[turn].set_paths(route, Ok([Path::local(LEAF, 1472)].into()), NOW);
        }
        let sent = inputs.len();
        engines[turn].advance(NOW);
        engines[turn].flush(NOW, |_, packet| inputs.push(packet.to_vec()));
        for packet in &inputs[sent..] {
            engines[1 - turn].receive(host(turn as u8 + 1), packet, &net.trust, NOW);
        }
    }
    assert!(inputs.len() >= 7, "a hello and a welcome");
    seed("endpoint", inputs);
    let mut receiver = Engine::new(host(2), net.signer(LEAF).clone(), 3);
    receiver.add_endpoint(Default::default(), NOW).unwrap();
    (receiver, net.trust, NOW)
}
