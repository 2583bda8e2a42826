//! Backups that come back, and logs that only look so.

use std::fs;
use std::path::Path;
use std::process::Command;

use super::*;

fn restoring() -> Setup {
    Setup { new_id: true, ..Setup::seeded(2) }
}

fn shell(folder: &Path, line: &str) {
    assert!(Command::new("sh").args(["-ec", line]).current_dir(folder).status().unwrap().success());
}

#[test]
fn a_backup_with_the_present_head_is_noticed_however_it_is_put_back() {
    for restore in [
        "cp -a backup/. log",
        "tar -cC backup . | tar -xC log --overwrite",
        // As `rsync --inplace --delete` does, from a backup that has the tag, or has missed it.
        "rm log/tag/*; cp -r backup/. log",
        "rm -r log/tag backup/tag; cp -r backup/. log",
    ] {
        let folder = tempfile::tempdir().unwrap();
        let log = folder.path().join("log");
        fs::create_dir(&log).unwrap();
        let open = |setup| Rig::open(Folder::unlocked(&log).unwrap(), setup);
        let mut rig = open(Setup::seeded(1)).unwrap();
        rig.pay([0]);
        // The link keeps the tag's inode from a file that is born in the same tick of the clock.
        shell(folder.path(), "cp -a log backup; ln log/tag/* .");
        rig.commit(entry(1, Stage::Open));
        drop(rig);
        shell(folder.path(), restore);
        assert!(matches!(open(Setup::seeded(1)), Err(LogError::Copied(_))), "{restore}");
        drop(open(restoring()).unwrap());
        shell(folder.path(), "chmod -R g+r log; touch log/* log/tag/*");
        assert_eq!(open(Setup::seeded(1)).unwrap().stage(0), Some(Stage::Ended), "{restore}");
    }
}

#[test]
fn a_backup_that_is_mixed_with_later_segments_is_refused() {
    for is_retired in [false, true] {
        let disk = SimDisk::new(1);
        let mut rig = Rig::with(&disk, Limits { keep: 10 * MINUTE, ..Limits::tiny() });
        rig.pay([0]);
        let backup: &dyn Disk = &disk.backup();
        rig.pay(1..12);
        if is_retired {
            rig.run_for(60 * MINUTE);
        }
        let (name, mut bytes) = (segment::name(1), backup.read_whole(&segment::name(1)).unwrap());
        bytes.resize(1 << 20, 0);
        (&disk as &dyn Disk).create(&name).unwrap().write(0, &bytes).unwrap();
        assert!(matches!(Rig::open(disk, restoring()), Err(LogError::Mixed { .. })));
    }
}

#[test]
fn a_record_keeps_the_id_under_which_it_was_written() {
    let disk = SimDisk::new(1);
    let mut rig = Rig::on(&disk);
    rig.pay([0]);
    let copy = disk.backup();
    drop(Log::open(copy.clone(), restoring()).unwrap());
    copy.power_cut();
    let mut history = History::after(&Rig::on(&copy).log, 1).unwrap();
    assert_eq!(history.read().unwrap().unwrap().0, rig.log.id());
}

#[test]
fn a_log_is_one_members() {
    let disk = SimDisk::new(1);
    let open = |member, setup| Rig::open(disk.clone(), Setup { member: Some(member), ..setup });
    open(BANK, Setup::seeded(1)).unwrap();
    assert!(matches!(open(OTHER_BANK, Setup::seeded(1)), Err(LogError::OtherMember { .. })));
    open(OTHER_BANK, restoring()).unwrap();
    open(OTHER_BANK, Setup::seeded(1)).unwrap();
}

#[test]
fn an_option_that_was_left_in_gives_no_second_new_id() {
    let disk = SimDisk::new(1);
    let open = |old_id, seed| {
        Rig::open(disk.clone(), Setup { new_id: true, old_id, ..Setup::seeded(seed) })
    };
    let id = open(None, 1).unwrap().log.id();
    assert!(matches!(open(None, 2), Err(LogError::Renamed { .. })));
    assert_ne!(open(Some(id), 2).unwrap().log.id(), id);
    assert!(matches!(open(Some(id), 3), Err(LogError::Renamed { .. })));
    Rig::on(&disk);
    open(None, 3).unwrap();
}

#[test]
fn no_segment_can_be_moved_away_before_the_audit_file_has_it() {
    let (disk, limits) = (SimDisk::new(1), Limits { keep: 10 * MINUTE, ..Limits::tiny() });
    let has_retired = || disk.list().unwrap().iter().any(|it| it.ends_with(".audit"));
    Rig::with(&disk, limits.clone()).pay(0..12);
    for copied in [1, 1, 24] {
        let (log, writer) =
            Log::open(disk.clone(), Setup { limits: limits.clone(), ..Setup::seeded(1) }).unwrap();
        log.keep_for_copy(copied);
        let mut rig = Rig { log, writer, now: Now { running: Duration::ZERO, wall: epoch() } };
        rig.run_for(60 * MINUTE);
        assert_eq!((rig.stage(0), has_retired()), (None, copied == 24));
    }
}
