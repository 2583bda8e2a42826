//! Frames of control connections. How the stream is cut into pieces must not matter.
#![no_main]

use std::time::Duration;

use tessa_path::set::SetName;
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::lookup::LookupMessage;
use tessa_rpc::frame::{Decoder, encode};

libfuzzer_sys::fuzz_target!(init: seeds(), |bytes: &[u8]| {
    assert_eq!(decode(bytes, 7), decode(bytes, usize::MAX));
});

fn seeds() {
    let question = SetName::UP.question(1, 2, Duration::from_secs(3));
    let bodies = [
        Body::Trust(Default::default()),
        Body::Store(Default::default()),
        Body::Lookup(LookupMessage { questions: vec![question], answers: Vec::new() }),
    ];
    tessa_fuzz::seed("frame", [bodies.map(encode).concat()]);
}

fn decode(stream: &[u8], piece: usize) -> Vec<Option<Body>> {
    let (mut decoder, mut bodies) = (Decoder::default(), Vec::new());
    for piece in stream.chunks(piece) {
        decoder.push(piece);
        while let Some(next) = decoder.pop().transpose() {
            bodies.push(next.ok());
            if bodies.last() == Some(&None) {
                return bodies;
            }
        }
    }
    bodies
}
