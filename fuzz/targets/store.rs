//! The store's log, as it is and with valid checksums, and messages from a sibling.
#![no_main]

use std::cell::RefCell;
use std::time::Duration;

use prost::Message;
use tessa_fuzz::*;
use tessa_path::Verifier;
use tessa_proto::tessa::store::StoreMessage;
use tessa_store::*;
use tessa_trust::TrustStore;

thread_local!(static TRUST: RefCell<TrustStore> = RefCell::new(seeds()));

libfuzzer_sys::fuzz_target!(init: TRUST.with(|_| {}), |bytes: &[u8]| TRUST.with_borrow_mut(|trust| {
    let checks = &mut Checks { trust, verifier: &mut Verifier::new() };
    match StoreMessage::decode(bytes) {
        Ok(message) => {
            let mut store = Store::new(Config::new(0, 3, 1, b"key"), &[], checks, NOW);
            store.on_connected(1);
            store.poll(checks, NOW);
            store.on_message(1, message, checks, NOW);
            store.poll(checks, NOW + Duration::from_secs(1));
        }
        Err(_) => {
            let (_, intact) = recover(&bytes.to_vec().into());
            assert_eq!(Soundness::of(&intact), Soundness::Sound(intact.len()));
            Store::new(Config::new(0, 1, 1, b"key"), &with_checksums(bytes), checks, NOW).poll(checks, NOW);
        }
    }
}));

/// What two replicas send and write while one saves a segment.
fn seeds() -> TrustStore {
    let mut net = net();
    let mut record = Some(Record::Segment(Shelf::Up, net.segment(&[CORE, MIDDLE])));
    let checks = &mut Checks { trust: &mut net.trust, verifier: &mut Verifier::new() };
    let mut stores =
        [0, 1].map(|me| Store::new(Config::new(me, 3, me.into(), b"key"), &[], checks, NOW));
    stores[0].on_connected(1);
    stores[1].on_connected(0);
    let (mut inputs, mut log) = (Vec::new(), Vec::new());
    for step in 0..40 {
        let (me, now) = (step % 2, NOW + Duration::from_millis(500) * step as u32);
        if step == 30 {
            stores[me].put(Vec::from_iter(record.take()), now).unwrap();
        }
        stores[me].poll(checks, now);
        while let Some(output) = stores[me].next_output() {
            match output {
                Output::Send(to @ 0..2, message) => {
                    inputs.push(message.encode_to_vec());
                    stores[usize::from(to)].on_message(me as u8, message, checks, now);
                }
                Output::Write(DiskWrite::Append(bytes) | DiskWrite::Replace(bytes)) => {
                    log.extend(bytes.iter().filter(|_| me == 0));
                    stores[me].on_written(Ok(()), now);
                }
                _ => {}
            }
        }
    }
    seed("store", inputs.into_iter().chain([log]));
    net.trust
}

fn with_checksums(log: &[u8]) -> Vec<u8> {
    let (mut log, mut at) = (log.to_vec(), 20);
    while let Some(length) = log.get(at..).and_then(<[u8]>::first_chunk::<4>).copied()
        && let Some(payload) = log.get(at + 12..at + 12 + u32::from_be_bytes(length) as usize)
    {
        let sums = [&length[..], &[&length[..], payload].concat()].map(crc32fast::hash);
        let next = at + 12 + payload.len();
        log[at + 4..at + 12].copy_from_slice(sums.map(u32::to_be_bytes).as_flattened());
        at = next;
    }
    log
}
