//! The real disk.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::mpsc;

use tessa_store::{Disk, DiskError, DiskWrite};

use crate::cluster::Cluster;

/// Opens the folder, writes, and returns what was there before.
fn open(dir: &Path, writes: impl IntoIterator<Item = DiskWrite>) -> Vec<u8> {
    let (done, outcomes) = mpsc::channel();
    let (disk, log) = Disk::open(dir, move |outcome| done.send(outcome).unwrap()).unwrap();
    for write in writes {
        disk.submit(write);
        outcomes.recv().unwrap().unwrap();
    }
    log.to_vec()
}

/// A log, and the same after one more segment.
fn two_logs() -> (Vec<u8>, Vec<u8>) {
    let mut cluster = Cluster::new(1);
    let (before, segment) = (cluster.replicas[0].log.clone(), cluster.segment(0));
    cluster.put(0, &segment);
    cluster.run_ms(100);
    (before, cluster.replicas[0].log.clone())
}

#[test]
fn a_torn_tail_is_cut_off_before_the_next_append() {
    let (dir, (short, long)) = (tempfile::tempdir().unwrap(), two_logs());
    assert_eq!(open(dir.path(), [DiskWrite::Append(long[..long.len() - 1].to_vec())]), b"");
    assert_eq!(open(dir.path(), [DiskWrite::Append(long[short.len()..].to_vec())]), short);
    assert_eq!(open(dir.path(), [DiskWrite::Replace(short.clone())]), long);
    assert_eq!(open(dir.path(), []), short);
    assert!(!dir.path().join("store.damaged").exists());
}

#[test]
fn a_damaged_log_is_set_aside_and_the_replica_catches_up() {
    let (dir, mut cluster) = (tempfile::tempdir().unwrap(), Cluster::new(3));
    let segment = cluster.segment(0);
    cluster.put(0, &segment);
    cluster.run_ms(200);
    cluster.kill(0);
    let mut damaged = cluster.replicas[0].log.clone();
    let near_the_end = damaged.len() - 100;
    damaged[near_the_end] ^= 1;
    fs::write(dir.path().join("store.log"), &damaged).unwrap();

    cluster.replicas[0].log = open(dir.path(), []);
    assert_eq!(fs::read(dir.path().join("store.damaged")).unwrap(), damaged);
    cluster.start(0);
    assert!(!cluster.holds(0, &segment));
    assert_eq!(cluster.sync(0), Some(false));
    assert!(cluster.holds(0, &segment));
}

#[test]
fn a_folder_in_use_or_from_a_later_release_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let first = Disk::open(dir.path(), drop).unwrap();
    assert!(matches!(Disk::open(dir.path(), drop), Err(DiskError::InUse(_))));
    drop(first);
    let start = b"tessa-store\n\0\0\0\x03";
    let header = [&start[..], &crc32fast::hash(start).to_be_bytes()].concat();
    fs::write(dir.path().join("store.log"), header).unwrap();
    assert!(matches!(Disk::open(dir.path(), drop), Err(DiskError::Newer { version: 3, .. })));
}

#[test]
fn a_restart_checks_the_signatures_of_just_those_entries_that_it_did_not_seal() {
    let mut cluster = Cluster::new(1);
    let segment = cluster.segment(0);
    cluster.put(0, &segment);
    cluster.run_ms(100);
    for (secret, checked) in [(&b"secret"[..], 0), (b"another", 2)] {
        cluster.kill(0);
        cluster.secret = secret;
        cluster.start(0);
        assert!(cluster.holds(0, &segment));
        assert_eq!(cluster.replicas[0].verifier.signatures_checked(), checked);
    }
}

#[test]
fn an_altered_entry_with_a_good_checksum_is_rejected() {
    let (before, mut log) = two_logs();
    let frame = &mut log[before.len()..];
    // The segment's last signature ends shortly before the entry's time and seal.
    frame[frame.len() - 50] ^= 1;
    let checksum = crc32fast::hash(&[&frame[..4], &frame[12..]].concat());
    frame[8..12].copy_from_slice(&checksum.to_be_bytes());
    let mut cluster = Cluster::new(1);
    cluster.kill(0);
    cluster.replicas[0].log = log;
    cluster.start(0);
    let counters = cluster.store(0).counters();
    assert_eq!((counters.segments, counters.rejected), (0, 1));
}

#[test]
fn a_damaged_length_or_version_is_set_aside_and_costs_no_other_record() {
    let (dir, (short, long)) = (tempfile::tempdir().unwrap(), two_logs());
    let header = 20;
    // The first frame's length then points past the end of the file.
    for (at, copy) in [(header + 1, "store.damaged"), (14, "store.damaged.2")] {
        let mut damaged = long.clone();
        damaged[at] ^= 1;
        fs::write(dir.path().join("store.log"), &damaged).unwrap();
        open(dir.path(), []);
        assert!(open(dir.path(), [DiskWrite::Append(Vec::new())]).ends_with(&long[short.len()..]));
        assert_eq!(fs::read(dir.path().join(copy)).unwrap(), damaged);
    }
    assert_eq!(open(dir.path(), []), long);
    assert_eq!(fs::read_dir(&dir).unwrap().count(), 4, "three logs, and the lock");
}

/// After a failed sync the kernel takes pages for written that are not, so syncing them is no use.
#[test]
fn what_a_start_has_read_is_written_again_before_anything_counts_as_saved() {
    let (dir, (short, long)) = (tempfile::tempdir().unwrap(), two_logs());
    let path = dir.path().join("store.log");
    fs::write(&path, &short).unwrap();
    let read = fs::File::open(&path).unwrap();
    open(dir.path(), [DiskWrite::Append(long[short.len()..].to_vec())]);
    assert_ne!(fs::metadata(&path).unwrap().ino(), read.metadata().unwrap().ino());
    assert_eq!(fs::read(&path).unwrap(), long);
}
