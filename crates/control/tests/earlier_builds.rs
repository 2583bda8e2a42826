//! A replica starts on what 0.3, and the build between that and 0.4, left on its disk.

use std::fs;
use std::path::Path;
use std::time::Duration;

use tessa_clock::{Mono, Now, Wall};
use tessa_config::Member;
use tessa_control::{Action, Credentials, Replica, Setup};
use tessa_ops::{Snapshot, metric_sum};
use tessa_store::Disk;

const NOW: Now = Now { mono: Mono::START, wall: Wall::from_secs(1_799_559_227 + 600) };

fn start(fixture: &str) -> Replica {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests").join(fixture);
    let (member, data) = (Member::load(&folder).unwrap(), tempfile::tempdir().unwrap());
    fs::copy(folder.join("data/store.log"), data.path().join("store.log")).unwrap();
    let (_disk, log) = Disk::open(data.path(), drop).unwrap();
    let (master_key, internal_key) = (member.dir.master0(), member.dir.internal_key());
    let (master_key, internal_key) = (master_key.unwrap(), internal_key.unwrap());
    let credentials = Credentials::load(&member).unwrap();
    Replica::new(Setup { member, master_key, internal_key, credentials }, 0, &log, 1, NOW)
}

/// Lets it run alone for 20 s, on a disk that takes everything.
fn run(replica: &mut Replica) -> Snapshot {
    let at = |tenths| {
        let time = Duration::from_millis(100) * tenths;
        Now { mono: NOW.mono + time, wall: NOW.wall + time }
    };
    for now in (0..200).map(at) {
        replica.poll(now);
        while let Some(action) = replica.next_action() {
            if let Action::Disk(_) = action {
                replica.on_written(Ok(()), now);
            }
        }
    }
    replica.snapshot(at(200))
}

#[test]
fn of_an_address_revocation_and_its_copy_by_0_3_the_one_with_the_address_lasts() {
    let replica = start("revoked-through-0.3");
    let (trust, member) = (replica.trust(), replica.member().topology.isd_as);
    let revoked = Some([127, 0, 2, 21].into());
    assert!(trust.revoked_hosts(member).iter().map(|it| it.address).eq([revoked, None]));
    assert!(trust.lasting_revocations(member).map(|it| it.address).eq([revoked]));
}

#[test]
fn names_from_before_claims_are_kept_and_wait_for_no_other_root_holder() {
    let mut replica = start("names-of-4f7809c1");
    replica.on_saved_names(include_bytes!("names-of-4f7809c1/data/names"));
    let snapshot = run(&mut replica);
    assert_eq!(metric_sum(&snapshot.metrics_text(), "tessa_names_entries"), 2.0);
    let alarms = snapshot.alarms();
    assert!(!alarms.iter().any(|it| it.contains("yet to")), "{alarms:?}");
}
