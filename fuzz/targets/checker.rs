//! The checker's own parsers: segments, policies and histories.
#![no_main]

use tessa_check::{Policy, Segment, judge_history};
use tessa_fuzz::*;

libfuzzer_sys::fuzz_target!(init: seeds(), |bytes: &[u8]| {
    _ = (Segment::parse(bytes), judge_history(bytes));
    if let Some((acl, sequence)) = str::from_utf8(bytes).ok().and_then(|text| text.split_once(';')) {
        _ = Policy::new(&[acl.to_owned(), "+".to_owned()], Some(sequence)).map(|p| p.allows(&[]));
    }
});

fn seeds() {
    let segment = net().segment(&[CORE, MIDDLE, LEAF]);
    seed(
        "checker",
        [&segment.bytes()[..], b"- 1-ff00:0:1#2;1-1#0,1 (0* | 2)+", br#"{"t":1,"type":"send"}"#],
    );
}
