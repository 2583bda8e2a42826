mod releases;
mod restores;
mod retention;
mod runs;
mod trials;

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use tessa_endpoint::IsdAs;

use super::sim::SimDisk;
use super::*;

const MINUTE: Duration = Duration::from_secs(60);
const BANK: IsdAs = IsdAs::new(1, 10);
const OTHER_BANK: IsdAs = IsdAs::new(1, 20);

fn epoch() -> SystemTime {
    UNIX_EPOCH + Duration::from_secs(1_900_000_000)
}

fn key(number: u32) -> Key {
    Key { from: None, text: format!("payment-{number}").into() }
}

fn entry(number: u32, stage: Stage) -> Entry {
    let (deadline, record) = (epoch() + MINUTE, Bytes::from(vec![number as u8; 200]));
    Entry { key: key(number), member: BANK, deadline, stage, kept_since: None, record }
}

/// A log that is stepped by hand.
struct Rig {
    log: Log,
    writer: Writer,
    now: Now,
}

impl Rig {
    fn open(disk: impl Disk, setup: Setup) -> Result<Rig, LogError> {
        let (log, writer) = Log::open(disk, setup)?;
        let mut rig = Rig { log, writer, now: Now { running: Duration::ZERO, wall: epoch() } };
        rig.step();
        Ok(rig)
    }

    fn on(disk: &SimDisk) -> Rig {
        Rig::open(disk.clone(), Setup::seeded(1)).unwrap()
    }

    fn with(disk: &SimDisk, limits: Limits) -> Rig {
        Rig::open(disk.clone(), Setup { limits, ..Setup::seeded(1) }).unwrap()
    }

    fn step(&mut self) {
        self.writer.step(self.now);
    }

    /// Lets the gateway run, with its wall clock standing still.
    fn run_for(&mut self, time: Duration) {
        self.now.running += time;
        for _ in 0..4 {
            self.step();
            self.now.running += Duration::from_millis(100);
        }
    }

    fn commit(&mut self, entry: Entry) {
        let seq = self.log.put(entry);
        self.step();
        assert!(self.log.durable() >= seq, "{:?}", self.log.trouble());
    }

    fn pay(&mut self, numbers: impl IntoIterator<Item = u32>) {
        for number in numbers {
            self.commit(entry(number, Stage::Open));
            self.commit(entry(number, Stage::Ended));
        }
    }

    fn stage(&self, number: u32) -> Option<Stage> {
        self.log.get(&key(number)).unwrap().map(|(entry, _)| entry.stage)
    }
}

fn all(mut history: History) -> Result<Vec<Stored>, LogError> {
    std::iter::from_fn(|| history.read().transpose()).map(|it| Ok(it?.1)).collect()
}

fn refusal(disk: &SimDisk) -> LogError {
    Rig::open(disk.clone(), Setup::seeded(2)).err().expect("the log was opened")
}

fn flip(disk: &SimDisk, name: &str, at: u64) {
    let file = disk.open(name, disk::Access::Write).unwrap();
    file.write(at, &[file.read(at, 1).unwrap()[0] ^ 1]).unwrap();
}

#[test]
fn a_changed_byte_is_never_passed_over() {
    let disk = SimDisk::new(1);
    let mut rig = Rig::on(&disk);
    rig.pay(0..12);
    rig.step();
    let whole = all(History::of_folder(disk.clone()).unwrap()).unwrap();
    assert_eq!(disk.list().unwrap().iter().filter(|it| it.ends_with(".log")).count(), 2);
    for name in disk.list().unwrap() {
        for at in (0..disk.open(&name, disk::Access::Read).unwrap().size().unwrap()).step_by(7) {
            let disk = disk.backup();
            flip(&disk, &name, at);
            let history = History::of_folder(disk.clone()).and_then(all);
            assert!(history.as_ref().map_or(true, |it| *it == whole), "{name} at {at}");
            let Ok(rig) = Rig::open(disk, Setup { new_id: true, ..Setup::seeded(2) }) else {
                assert!(history.is_err(), "{name} at {at}");
                continue;
            };
            for number in 0..12 {
                match rig.log.get(&key(number)) {
                    Ok(found) => assert_eq!(found.unwrap().0, entry(number, Stage::Ended)),
                    Err(_) => assert!(rig.log.trouble().unwrap().contains("is damaged at byte")),
                }
            }
        }
    }
}

#[test]
fn a_segment_that_was_removed_is_missed() {
    for number in 1..=3 {
        let disk = SimDisk::new(1);
        let mut rig = Rig::on(&disk);
        rig.pay(0..20);
        rig.run_for(MINUTE);
        disk.remove(&segment::name(number)).unwrap();
        let error = refusal(&disk).to_string();
        assert!(error.contains("lacks records") || error.contains("2.log is missing"), "{error}");
    }
}

#[test]
fn a_copy_opens_only_under_a_new_id() {
    let disk = SimDisk::new(1);
    let mut rig = Rig::on(&disk);
    rig.pay(0..3);
    let copy = disk.backup();
    assert!(matches!(refusal(&copy), LogError::Copied(_)));
    let id = Rig::open(copy.clone(), Setup { new_id: true, ..Setup::seeded(2) }).unwrap().log.id();
    let restored = Rig::on(&copy);
    assert!(id != rig.log.id() && id == restored.log.id());
    assert_eq!((restored.stage(2), restored.log.inherited()), (Some(Stage::Ended), 6));
}

#[test]
fn a_backup_is_noticed_when_it_is_written_over_the_real_files() {
    let (folder, setup) = (tempfile::tempdir().unwrap(), || Setup::seeded(1));
    let mut rig = Rig::open(Folder::lock(folder.path()).unwrap(), setup()).unwrap();
    assert!(matches!(Folder::lock(folder.path()), Err(LogError::InUse(_))));
    rig.pay(0..2);
    let files =
        std::fs::read_dir(&folder).unwrap().map(|it| it.unwrap().path()).filter(|it| it.is_file());
    let backup: Vec<_> = files.map(|it| (std::fs::read(&it).unwrap(), it)).collect();
    rig.pay(2..4);
    rig.run_for(MINUTE);
    drop(rig);
    backup.iter().for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap());
    let opened = Rig::open(Folder::unlocked(folder.path()).unwrap(), setup());
    assert!(matches!(opened, Err(LogError::Copied(_))));
}

#[test]
fn so_is_one_that_is_only_a_record_behind() {
    let disk = SimDisk::new(1);
    let mut rig = Rig::on(&disk);
    rig.pay([0]);
    let backup = disk.backup();
    rig.commit(entry(1, Stage::Open));
    for name in backup.list().unwrap() {
        let bytes = (&backup as &dyn Disk).read_whole(&name).unwrap();
        disk.open(&name, disk::Access::Write).unwrap().write(0, &bytes).unwrap();
    }
    assert!(matches!(refusal(&disk), LogError::Copied(_)));
}

#[test]
fn a_log_whose_files_are_taken_from_under_it_takes_no_new_key() {
    for (number, is_removed) in [(1, true), (2, true), (2, false)] {
        let (disk, name) = (SimDisk::new(1), segment::name(number));
        let mut rig = Rig::on(&disk);
        rig.pay(0..12);
        match is_removed {
            true => disk.remove(&name).unwrap(),
            false => disk.open(&name, disk::Access::Write).unwrap().cut(100).unwrap(),
        }
        rig.run_for(if number == 1 { MINUTE } else { Duration::ZERO });
        assert_eq!(rig.log.admit(BANK), Err(NoRoom::Tampered(name)));
        rig.commit(entry(12, Stage::Ended));
    }
}

#[test]
fn a_full_disk_takes_no_new_key_and_the_end_of_each_open_one() {
    let disk = SimDisk::new(1);
    let mut rig = Rig::on(&disk);
    disk.set_full(true);
    let mut open = 0;
    while rig.log.admit(BANK).is_ok() {
        rig.commit(entry(open, Stage::Open));
        open += 1;
    }
    assert!(open > 0 && rig.log.admit(BANK) == Err(NoRoom::Full));
    assert!(rig.log.trouble().unwrap().contains("full"));
    (0..open).for_each(|number| rig.commit(entry(number, Stage::Ended)));
    rig.step();

    let mut rig = Rig::on(&disk);
    assert!(rig.stage(0) == Some(Stage::Ended) && rig.log.admit(BANK).is_err());
    disk.set_full(false);
    rig.run_for(MINUTE);
    assert_eq!((rig.log.admit(BANK), rig.log.trouble()), (Ok(()), None));
}

#[test]
fn a_failed_sync_ends_its_segment() {
    let disk = SimDisk::new(1);
    let mut rig = Rig::on(&disk);
    rig.pay([0]);
    disk.fail_syncs(1);
    let seq = rig.log.put(entry(1, Stage::Open));
    rig.step();
    assert!(rig.log.durable() < seq && matches!(rig.log.admit(BANK), Err(NoRoom::Failing(_))));
    rig.step();
    assert!(rig.log.durable() == seq && disk.list().unwrap().contains(&segment::name(2)));
    disk.power_cut();
    assert_eq!(Rig::on(&disk).log.open_entries(), [(entry(1, Stage::Open), seq)]);
}

#[test]
fn old_keys_are_forgotten_but_not_open_ones_nor_any_record() {
    let disk = SimDisk::new(1);
    let mut rig = Rig::with(&disk, Limits { keep: 60 * MINUTE, ..Limits::tiny() });
    rig.commit(entry(100, Stage::Open));
    rig.pay(0..30);
    let far = epoch() + 1000 * MINUTE;
    let received = Key { from: Some(OTHER_BANK), ..key(0) };
    rig.commit(Entry { deadline: far, key: received, ..entry(0, Stage::Ended) });
    rig.pay([30]);
    let before = all(History::of_folder(disk.clone()).unwrap()).unwrap();

    rig.now.wall += 1000 * 60 * MINUTE;
    rig.run_for(61 * MINUTE);
    assert_eq!((rig.stage(0), rig.log.horizon(None)), (Some(Stage::Ended), UNIX_EPOCH));
    rig.run_for(62 * MINUTE);
    for rig in [rig, Rig::on(&disk)] {
        assert_eq!([0, 30, 100].map(|it| rig.stage(it)), [None, None, Some(Stage::Open)]);
        let horizons = [None, Some(BANK), Some(OTHER_BANK)].map(|from| rig.log.horizon(from));
        assert_eq!(horizons, [epoch() + MINUTE, UNIX_EPOCH, far]);
    }
    assert!(all(History::of_folder(disk.clone()).unwrap()).unwrap().starts_with(&before));

    let retired = disk.list().unwrap().into_iter().filter(|name| name.ends_with(".audit"));
    assert!(retired.map(|name| disk.remove(&name).unwrap()).count() > 3);
    let rig = Rig::on(&disk);
    assert_eq!(rig.stage(100), Some(Stage::Open));
    assert!(History::after(&rig.log, 0).unwrap().start() > before.len() as u64);
}

#[test]
fn a_sent_key_is_not_forgotten_before_its_deadline() {
    let disk = SimDisk::new(1);
    let mut rig = Rig::with(&disk, Limits { keep: 10 * MINUTE, ..Limits::tiny() });
    let deadline = epoch() + 60 * MINUTE;
    rig.commit(Entry { deadline, ..entry(0, Stage::Ended) });
    for minute in 1..=100 {
        rig.now.wall += MINUTE;
        rig.run_for(MINUTE);
        let is_known = rig.stage(0).is_some();
        assert!(is_known || minute > 70, "after {minute} minutes");
        assert_eq!(rig.log.horizon(None), if is_known { UNIX_EPOCH } else { deadline });
    }
    let items = all(History::of_folder(disk).unwrap()).unwrap().into_iter().map(|it| it.item);
    let ends = items.filter(|it| matches!(it, Item::Entry(it, _) if it.stage == Stage::Ended));
    assert_eq!((rig.stage(0), ends.count()), (None, 1));
}

#[test]
fn one_members_flood_does_not_take_the_last_of_the_disk() {
    let disk = SimDisk::new(1);
    disk.set_size(1 << 20);
    let (mut rig, mut numbers) = (Rig::on(&disk), 0..);
    while rig.log.admit(BANK).is_ok() {
        rig.pay(numbers.next());
    }
    assert_eq!([BANK, OTHER_BANK].map(|it| rig.log.admit(it)), [Err(NoRoom::Disk(BANK)), Ok(())]);
    assert!(rig.log.trouble().unwrap().contains("nearly full") && numbers.start > 1000);
    for number in numbers.take(20) {
        assert_eq!(rig.log.admit(OTHER_BANK), Ok(()));
        rig.commit(Entry { member: OTHER_BANK, ..entry(number, Stage::Ended) });
    }
}

#[test]
fn the_disk_is_shared_by_bytes_and_not_by_keys() {
    let disk = SimDisk::new(1);
    disk.set_size(4 << 20);
    let mut rig = Rig::on(&disk);
    (0..500).for_each(|it| rig.commit(Entry { member: OTHER_BANK, ..entry(it, Stage::Ended) }));
    for number in 500.. {
        if rig.log.admit_extra(BANK).is_err() {
            break;
        }
        rig.commit(Entry { record: vec![0; 16 << 10].into(), ..entry(number, Stage::Ended) });
    }
    for _ in 0..2 {
        let admitted = [BANK, OTHER_BANK].map(|it| rig.log.admit_extra(it));
        assert_eq!(admitted, [Err(NoRoom::Disk(BANK)), Ok(())]);
        rig = Rig::on(&disk);
    }
}

#[test]
fn open_keys_with_one_member_leave_room_for_others() {
    let mut rig = Rig::with(&SimDisk::new(1), Limits { max_open: 34, ..Limits::tiny() });
    (0..32).for_each(|number| rig.commit(entry(number, Stage::Open)));
    assert_eq!([BANK, OTHER_BANK].map(|it| rig.log.admit(it)), [Err(NoRoom::Open(BANK)), Ok(())]);
    rig.commit(entry(0, Stage::Ended));
    assert_eq!(rig.log.admit(BANK), Ok(()));
}

#[test]
fn an_overdue_try_is_noted_once() {
    let disk = SimDisk::new(1);
    let mut rig = Rig::on(&disk);
    rig.commit(entry(0, Stage::Open));
    for _ in 0..2 {
        rig.now.wall += 2 * MINUTE;
        rig.run_for(MINUTE);
        rig.commit(entry(0, Stage::Open));
        rig = Rig::on(&disk);
    }
    let notes = all(History::of_folder(disk).unwrap()).unwrap().into_iter().map(|it| it.item);
    let expected = [Overdue::No, Overdue::Now, Overdue::Earlier, Overdue::Earlier];
    assert!(notes.eq(expected.map(|it| Item::Entry(entry(0, Stage::Open), it))));
}

#[test]
fn history_starts_anywhere() {
    let limits = Limits { segment_bytes: 400 << 10, ..Limits::tiny() };
    let mut rig = Rig::with(&SimDisk::new(1), limits);
    rig.pay(0..2000);
    rig.log.put(entry(2000, Stage::Open));
    for after in (0..4000).step_by(97).chain([3999, 4000, 4001, u64::MAX]) {
        let found = all(History::after(&rig.log, after).unwrap()).unwrap();
        assert!(found.iter().map(|it| it.seq).eq(after.saturating_add(1)..=4000), "{after}");
    }
}
