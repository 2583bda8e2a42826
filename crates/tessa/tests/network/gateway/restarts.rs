//! What a gateway takes over from the last one on its log.

use std::net::UdpSocket;
use std::path::Path;
use std::time::SystemTime;

use tessa_gateway::log::{Disk, Entry, Folder, Key, Limits, Log, Setup, Stage};

use super::{bob, holding};
use crate::harness::http::{Application, Gateway};
use crate::harness::{ALICE, Lab, SMALL, eventually};

#[test]
fn a_receiver_without_bind_comes_back_at_its_address_if_that_is_free() {
    let (lab, (application, hold)) = (Lab::up(SMALL), holding());
    let ((first, to), alice) = (bob(&lab, &application, &[]), Gateway::start(&lab, ALICE, &[]));
    let (held, address) = (hold.write().unwrap(), first.address.clone());
    assert_eq!(alice.pay("hold", &format!("{to}&wait=0")).0, 202);
    eventually(10, "the application has it", || application.requests().len() == 1);
    drop((first, held));

    let (second, _) = bob(&lab, &application, &[]);
    assert_eq!(second.address, address);
    let settle = format!("PUT /v1/messages/hold?outcome=acknowledged&from={ALICE}");
    assert_eq!(second.json(&settle, &[&second.log_header()]).0, 200);
    assert_eq!(alice.outcome("hold", 30), "acknowledged");
    drop(second);

    let _squatter = UdpSocket::bind(address.split([',', '/']).nth(1).unwrap()).unwrap();
    assert_ne!(bob(&lab, &application, &[]).0.address, address);
}

/// Has a stopped gateway's log move its keys' index to the disk, as it would after 2 million more.
fn spill(state: &Path) {
    let limits = Limits { segment_bytes: 1, spill_records: 1, ..Limits::default() };
    let (log, writer) = Log::open(Folder::lock(state).unwrap(), Setup::new(limits, false)).unwrap();
    writer.start().unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    for number in 0..4 {
        runtime.block_on(log.synced(log.put(Entry {
            key: Key { from: None, text: format!("filler-{number}").into() },
            member: ALICE.parse().unwrap(),
            deadline: SystemTime::now(),
            stage: Stage::Noted,
            kept_since: None,
            record: Default::default(),
        })));
    }
    let names = || Folder::unlocked(state).unwrap().list().unwrap();
    eventually(30, "it has an index", || names().iter().any(|it| it.ends_with(".index")));
    runtime.block_on(log.close()).unwrap();
}

#[test]
fn repeats_are_answered_from_an_index_on_the_disk() {
    let (lab, application) = (Lab::up(SMALL), Application::willing());
    let folder = tempfile::tempdir().unwrap();
    let [paying, booking, further] =
        ["paying", "booking", "further"].map(|it| folder.path().join(it).display().to_string());
    let start = || {
        let (bob, to) = bob(&lab, &application, &["--state", &booking]);
        (Gateway::start(&lab, ALICE, &["--state", &paying]), bob, to)
    };
    let (alice, bob, to) = start();
    let keys = Vec::from_iter((0..20).map(|number| format!("old-{number}")));
    keys.iter().for_each(|key| assert_eq!(alice.pay(key, &to).0, 200));
    drop((alice, bob));
    [&paying, &booking].iter().for_each(|state| spill(Path::new(state)));

    let (alice, bob, to) = start();
    // This one lacks the keys, so only the receiver's log can answer.
    let further = Gateway::start(&lab, ALICE, &["--state", &further]);
    for key in &keys {
        assert_eq!(alice.outcome(key, 0), "acknowledged");
        assert_eq!([&alice, &further].map(|it| it.pay(key, &to).0), [200; 2]);
    }
    assert_eq!(alice.post(&to, &["Idempotency-Key: old-0"], b"another").0, 422);
    assert_eq!(application.texts(), keys);
    assert!([alice, bob].iter().all(|it| it.metric("tessa_gateway_log_filter_bytes") > 0.0));
}
