//! Three seats in one process, on loopback and real folders.

use std::net::TcpListener;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use aws_lc_rs::signature::Ed25519KeyPair;
use rustls::pki_types::PrivatePkcs8KeyDer;
use tempfile::TempDir;
use tessa_endpoint::IsdAs;
use tessa_ops::Snapshot;
use tokio::time::{sleep, timeout};

use super::{Group, Key, Options};
use crate::group::{self, SEATS, Store};
use crate::log::{self, Disk, Entry, Folder, Limits, Log, Setup, Stage};

/// Nothing here is timed. This only ends a test that would hang.
const FOR_EVER: Duration = Duration::from_secs(60);

struct Rig {
    listeners: [TcpListener; SEATS],
    folders: [TempDir; SEATS],
    groups: [Option<Group>; SEATS],
    key: Key,
}

fn key() -> Key {
    let pkcs8 = Ed25519KeyPair::generate().unwrap().to_pkcs8v1().unwrap();
    Key::new(PrivatePkcs8KeyDer::from(pkcs8.as_ref().to_vec()).into()).unwrap()
}

fn entry(number: u32) -> Entry {
    let (key, record) =
        (log::Key { from: None, text: number.to_string().into() }, vec![7; 300].into());
    Entry {
        key,
        member: IsdAs(1),
        deadline: SystemTime::UNIX_EPOCH,
        stage: Stage::Ended,
        kept_since: None,
        record,
    }
}

async fn until<T>(mut look: impl FnMut() -> Option<T>) -> T {
    let wait = async {
        loop {
            match look() {
                Some(found) => return found,
                None => sleep(Duration::from_millis(5)).await,
            }
        }
    };
    timeout(FOR_EVER, wait).await.expect("it never came about")
}

impl Rig {
    /// The first folder has a founded log.
    fn new() -> Rig {
        let listeners = [(); SEATS].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let rig = Rig {
            listeners,
            folders: [(); SEATS].map(|()| TempDir::new().unwrap()),
            groups: Default::default(),
            key: key(),
        };
        let disk = rig.disk(0);
        drop(Log::open_shared(Arc::clone(&disk), Setup::new(Limits::tiny(), false)).unwrap());
        Store::found(&disk, Setup::new(Limits::tiny(), false)).unwrap();
        rig
    }

    fn disk(&self, seat: usize) -> Arc<dyn Disk> {
        Arc::new(Folder::unlocked(self.folders[seat].path()).unwrap())
    }

    fn start_with(&mut self, seat: usize, key: Key, terms: &str) {
        let seats = self.listeners.each_ref().map(|it| it.local_addr().unwrap());
        let limits =
            group::Limits { checkpoint_bytes: 8 << 10, tail_bytes: 8 << 10, ..Default::default() };
        let (options, listener) = (
            Options { seats, seat, key, terms: terms.to_owned(), limits },
            self.listeners[seat].try_clone().unwrap(),
        );
        let setup = Setup::new(Limits { segment_bytes: 64 << 10, ..Limits::tiny() }, false);
        self.groups[seat] = Some(Group::start(listener, self.disk(seat), setup, options).unwrap());
    }

    fn start(&mut self, seat: usize) {
        self.start_with(seat, self.key.clone(), "1-1");
    }

    /// Has whoever leads commit these keys.
    async fn commit(&self, numbers: std::ops::Range<u32>) -> Log {
        loop {
            let lead = || {
                self.groups
                    .iter()
                    .flatten()
                    .filter_map(|it| it.view().borrow().lead.clone())
                    .max_by_key(|it| it.1)
            };
            let (log, _) = until(lead).await;
            let last = numbers.clone().map(|it| log.put(entry(it))).max().unwrap();
            if until(|| {
                (log.durable() >= last).then_some(true).or(log.is_deposed().then_some(false))
            })
            .await
            {
                return log;
            }
        }
    }

    fn alarms(&self, seat: usize) -> String {
        let mut snapshot = Snapshot::default();
        self.groups[seat].as_ref().unwrap().report(&mut snapshot);
        snapshot.alarms().join("\n")
    }
}

#[tokio::test]
async fn every_record_outlasts_the_replacing_of_all_three_folders() {
    let mut rig = Rig::new();
    (0..SEATS).for_each(|seat| rig.start(seat));
    for (seat, first) in (0..SEATS).zip((0..).step_by(1000)) {
        until(|| (0..SEATS).all(|it| rig.alarms(it).is_empty()).then_some(())).await;
        rig.commit(first..first + 500).await;
        let group = rig.groups[seat].take().unwrap();
        group.hand_over().await;
        group.stop().await;
        rig.commit(first + 500..first + 1000).await;
        rig.folders[seat] = TempDir::new().unwrap();
        rig.start(seat);
    }
    rig.commit(3000..3001).await;
    for group in rig.groups.iter().flatten() {
        let has_last = |log: &Log| log.get(&entry(3000).key).unwrap().is_some();
        let log = until(|| group.view().borrow().log.clone().filter(has_last)).await;
        assert!(
            (0..3000)
                .map(entry)
                .all(|it| log.get(&it.key).unwrap().is_some_and(|found| found.0 == it))
        );
    }
    for group in rig.groups.iter_mut().flat_map(Option::take) {
        group.stop().await;
    }
}

#[tokio::test]
async fn a_seat_with_another_key_or_other_terms_is_refused_and_gets_no_record() {
    let mut rig = Rig::new();
    rig.start(0);
    rig.start_with(1, key(), "1-1");
    rig.start_with(2, rig.key.clone(), "1-2");
    let causes = ["it has another key", r#"it has "1-2", and this seat has "1-1""#];
    until(|| causes.iter().all(|it| rig.alarms(0).contains(it)).then_some(())).await;
    until(|| {
        (rig.alarms(1).contains(causes[0]) && rig.alarms(2).contains("it has \"1-1\""))
            .then_some(())
    })
    .await;
    for (seat, group) in rig.groups.iter_mut().flat_map(Option::take).enumerate() {
        assert_eq!(group.view().borrow().log.is_some(), seat == 0);
        group.stop().await;
    }
}

#[tokio::test]
async fn a_caller_that_trusts_the_group_but_lacks_its_key_is_refused() {
    let (own, other) = (key(), key());
    for (shown, is_accepted) in [(&own, true), (&other, false)] {
        let mut config = rustls::ClientConfig::clone(own.connector.config());
        config.client_auth_cert_resolver =
            Arc::clone(&shown.connector.config().client_auth_cert_resolver);
        let (caller, (near, far)) =
            (tokio_rustls::TlsConnector::from(Arc::new(config)), tokio::io::duplex(1 << 16));
        let (_, accepted) = tokio::join!(
            caller.connect("seat".try_into().unwrap(), near),
            own.acceptor.accept(far)
        );
        assert_eq!(accepted.is_ok(), is_accepted);
    }
}
