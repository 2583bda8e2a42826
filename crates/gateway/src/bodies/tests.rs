use std::time::{Duration, UNIX_EPOCH};

use super::*;
use crate::log::sim::SimDisk;
use crate::log::{self, Disk, Setup};

const MEMBERS: [IsdAs; 2] = [IsdAs(1), IsdAs(2)];
const LIMITS: Limits = Limits { bytes: 17_000, messages: 170, file_bytes: 1000 };

fn open(disk: &SimDisk, kept: &[Place]) -> Bodies {
    let (log, mut writer) = Log::open(disk.clone(), Setup::seeded(1)).unwrap();
    writer.step(log::Now { running: Duration::ZERO, wall: UNIX_EPOCH });
    Bodies::open(&log, LIMITS, kept.iter().map(|&place| (MEMBERS[0], place))).unwrap()
}

fn store(bodies: &Bodies, member: IsdAs, body: &[u8]) -> Result<Place, String> {
    bodies.write(&[(member, Bytes::copy_from_slice(body))]).remove(0).map(|it| it.take())
}

fn files(disk: &SimDisk) -> usize {
    disk.list().unwrap().iter().filter(|name| name.ends_with(".outbox")).count()
}

#[test]
fn a_member_that_fills_it_leaves_room_for_another_and_gets_its_own_back() {
    for (body, words) in [(&[1; 500][..], "of this disk"), (&[], "170 messages")] {
        let disk = SimDisk::new(1);
        let bodies = open(&disk, &[]);
        let all: Vec<_> = std::iter::from_fn(|| store(&bodies, MEMBERS[0], body).ok()).collect();
        assert!(store(&bodies, MEMBERS[0], body).unwrap_err().contains(words));
        store(&bodies, MEMBERS[1], b"pay").unwrap();
        assert!(bodies.files().refusal.is_some());
        all.into_iter().for_each(|place| bodies.free(place, 0));
        bodies.tidy();
        assert_eq!((files(&disk), bodies.files().refusal.take()), (1, None));
        store(&bodies, MEMBERS[0], body).unwrap();
    }
}

#[test]
fn half_of_a_small_disk_is_left_to_the_log() {
    let disk = SimDisk::new(1);
    let bodies = open(&disk, &[]);
    disk.set_size(20_000);
    let free = disk.free_bytes().unwrap();
    while store(&bodies, MEMBERS[0], &[1; 100]).is_ok() {}
    assert!((free / 2..free * 6 / 10).contains(&disk.free_bytes().unwrap()));
}

#[test]
fn what_was_written_outlasts_a_failed_sync_and_a_power_cut_and_nothing_else_stays() {
    for seed in 0..50 {
        let disk = SimDisk::new(seed);
        let bodies = open(&disk, &[]);
        let first = store(&bodies, MEMBERS[0], &[1; 100]).unwrap();
        disk.fail_syncs(1);
        assert!(store(&bodies, MEMBERS[0], &[2; 100]).unwrap_err().contains("cannot be written"));
        let last = store(&bodies, MEMBERS[0], &[3; 100]).unwrap();
        store(&bodies, MEMBERS[1], b"no record names this").unwrap();
        disk.power_cut();
        let bodies = open(&disk, &[first, last]);
        bodies.tidy();
        assert_eq!(
            [first, last].map(|it| bodies.read(it, 100).unwrap()),
            [&[1; 100][..], &[3; 100]]
        );
        assert_eq!(files(&disk), 2);
    }
}

#[test]
fn a_file_stays_until_the_record_that_ends_its_message_is_durable() {
    let disk = SimDisk::new(1);
    let bodies = open(&disk, &[]);
    bodies.free(store(&bodies, MEMBERS[0], b"pay").unwrap(), 1);
    bodies.tidy();
    assert_eq!(files(&disk), 1);
}

#[test]
fn a_file_that_is_gone_or_cut_short_raises_an_alarm_at_the_start() {
    let disk = SimDisk::new(1);
    let place = store(&open(&disk, &[]), MEMBERS[0], b"pay").unwrap();
    let alarms = [place, Place { offset: 4, ..place }, Place { file: 2, ..place }].map(|kept| {
        let mut snapshot = Snapshot::default();
        open(&disk, &[kept]).report(&mut snapshot);
        snapshot.alarms().len()
    });
    assert_eq!(alarms, [0, 1, 1]);
}
