//! Backups that come back, and logs that only look so.

use std::fs;
use std::path::Path;

use super::*;

fn restoring() -> Setup {
    Setup { new_id: true, ..Setup::seeded(2) }
}

/// As `cp -r` does. A child process would hold other tests' locks for a moment.
fn copy(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        if from.is_dir() {
            copy(&from, &to)
        } else {
            fs::write(to, fs::read(from).unwrap()).unwrap()
        }
    }
}

#[test]
fn a_backup_with_the_present_head_is_noticed_however_it_is_put_back() {
    // `rsync --inplace --delete` deletes the newer tag, and a backup may have missed its own.
    for restore in [&[][..], &["log/tag"], &["log/tag", "backup/tag"]] {
        let folder = tempfile::tempdir().unwrap();
        let log = folder.path().join("log");
        fs::create_dir(&log).unwrap();
        let open = |setup| Rig::open(Folder::unlocked(&log).unwrap(), setup);
        let mut rig = open(Setup::seeded(1)).unwrap();
        rig.pay([0]);
        // The link keeps the tag's inode from a file that is born in the same tick of the clock.
        fs::hard_link(&tag::list(&log).unwrap()[0].0, folder.path().join("link")).unwrap();
        copy(&log, &folder.path().join("backup"));
        rig.commit(entry(1, Stage::Open));
        drop(rig);
        restore.iter().for_each(|it| fs::remove_dir_all(folder.path().join(it)).unwrap());
        copy(&folder.path().join("backup"), &log);
        assert!(matches!(open(Setup::seeded(1)), Err(LogError::Copied(_))), "{restore:?}");
        drop(open(restoring()).unwrap());
        fs::File::open(&tag::list(&log).unwrap()[0].0).unwrap().set_modified(epoch()).unwrap();
        assert_eq!(open(Setup::seeded(1)).unwrap().stage(0), Some(Stage::Ended), "{restore:?}");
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
fn a_copy_with_a_hole_goes_on_from_there_once_it_is_named() {
    let disk = SimDisk::new(1);
    let mut rig = Rig::on(&disk);
    rig.pay([1]);
    let (name, original): (_, &dyn Disk) = (segment::name(1), &disk);
    let end = original.read_whole(&name).unwrap().iter().rposition(|&it| it != 0).unwrap();
    rig.pay(2..4);
    original.open(&name, disk::Access::Write).unwrap().write(end as u64 + 1, &[0; 100]).unwrap();
    let named = || Setup { old_id: Some(rig.log.id()), ..restoring() };
    let copy = disk.backup();
    let refusal = Rig::open(disk, named()).err();
    assert!(matches!(refusal, Some(LogError::Damaged { .. })), "{refusal:?}");
    assert!(matches!(
        Rig::open(copy.clone(), restoring()),
        Err(LogError::CutShort { from: 3, .. })
    ));
    drop(Log::open(copy.clone(), named()).unwrap());
    copy.power_cut();
    let rig = Rig::on(&copy);
    assert_eq!([1, 3].map(|key| rig.stage(key)), [Some(Stage::Ended), None]);
}

/// An earlier release does not list the ids that a copy replaces.
#[test]
fn a_copy_that_an_earlier_release_renamed_has_a_predecessor() {
    let original = head::Head::new(LogId([1; 16]), [7; 16]);
    let copy = head::Head { id: LogId([2; 16]), inherited: 5, ..original.clone() };
    assert!(copy.has_predecessor() && !original.has_predecessor());
}
