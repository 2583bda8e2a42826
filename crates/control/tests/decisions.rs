//! Every decision that release 0.2 saved is still in force.

use std::fs;
use std::path::Path;

use tessa_clock::{Mono, Now, Wall};
use tessa_config::Member;
use tessa_control::{Credentials, Replica, Setup};
use tessa_store::Disk;
use tessa_trust::{Subject, TrustStore};
use tessa_wire::IsdAs;

const NOW: Wall = Wall::from_secs(1_799_298_897 + 600);

fn member() -> Member {
    Member::load(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/decided-in-0.2")).unwrap()
}

fn start(credentials: Credentials, log: &[u8]) -> Replica {
    let member = member();
    let (master_key, internal_key) = (member.dir.master0(), member.dir.internal_key());
    let (master_key, internal_key) = (master_key.unwrap(), internal_key.unwrap());
    let setup = Setup { member, master_key, internal_key, credentials };
    Replica::new(setup, 0, log, 1, Now { mono: Mono::START, wall: NOW })
}

#[track_caller]
fn assert_all_hold(trust: &TrustStore) {
    assert_eq!([20, 30].map(|asn| trust.is_banned(IsdAs::new(7, asn))), [false, true]);
    assert!(trust.is_settled(8) && !trust.is_withdrawn(8) && trust.is_withdrawn(9));
    assert_eq!(trust.decisions(7).filter(|it| matches!(it.subject, Subject::Key(..))).count(), 1);
    assert_eq!((trust.decisions(7).count(), trust.revoked_hosts(IsdAs::new(7, 1)).len()), (5, 1));
}

#[test]
fn from_the_folder_alone() {
    assert_all_hold(start(Credentials::load(&member()).unwrap(), &[]).trust());
}

#[test]
fn from_the_store_alone() {
    let (mut credentials, data) =
        (Credentials::load(&member()).unwrap(), tempfile::tempdir().unwrap());
    credentials.member.trcs.truncate(1);
    credentials.member.decisions.clear();
    fs::copy(member().dir.root().join("data/store.log"), data.path().join("store.log")).unwrap();
    let (_disk, log) = Disk::open(data.path(), drop).unwrap();
    assert_all_hold(start(credentials, &log).trust());
}
