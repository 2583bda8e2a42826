mod releases;
mod restores;
mod sweep;

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use serde::de::IgnoredAny;
use serde_json::Value;
use tempfile::TempDir;
use tessa_clock::Wall;

use super::copy::Copy;
use super::mark::{Mark, MarkFile};
use super::*;
use crate::log::{self, Entry, Folder, Log, Now, Setup, Writer, sim::SimDisk};
use crate::settle::{Content, Key, Record, State};

/// A log, and how many payments it has.
struct Payer {
    log: Log,
    writer: Writer,
    payments: usize,
}

/// With a folder for audit files, and one for those that are moved away.
struct Rig {
    payer: Payer,
    folders: [TempDir; 2],
}

impl Rig {
    fn new() -> Rig {
        Rig::on(SimDisk::new(1))
    }

    fn on(disk: impl log::Disk) -> Rig {
        Rig { payer: Payer::on(disk), folders: [(); 2].map(|()| TempDir::new().unwrap()) }
    }

    fn path(&self) -> PathBuf {
        self.folders[0].path().join("audit")
    }

    fn open(&self) -> Result<Copy<PathBuf>, AuditError> {
        thread::open_copy(&self.payer.log, &self.path())
    }

    fn marks(&self) -> (MarkFile, Mark) {
        let marks = MarkFile::open(self.payer.log.disk()).unwrap();
        marks.read().map(|mark| (marks, mark)).unwrap()
    }

    fn text(&self) -> String {
        let files = self.folders.iter().flat_map(|it| fs::read_dir(it).unwrap());
        files.map(|it| fs::read_to_string(it.unwrap().path()).unwrap()).collect()
    }

    fn check(&self, story: &str) {
        self.payer.check(&self.text(), story);
    }
}

impl Payer {
    fn on(disk: impl log::Disk) -> Payer {
        let (log, writer) = Log::open(disk, Setup::seeded(1)).unwrap();
        Payer { log, writer, payments: 0 }
    }

    fn put(&mut self, name: &str, state: State, stage: Stage) {
        let address = "1-1,127.0.0.1:4000/0".parse().unwrap();
        let [time, opened, deadline, voided] = [Wall(0); 4];
        let (from, to, content) = (address, vec![address], Some(Content::of("", b"payment")));
        let (key, bound, reason, route) = (Key::sent(name), None, None, None);
        let record = Record {
            plan: None,
            answer: None,
            marks: Default::default(),
            name: None,
            key,
            state,
            time,
            opened,
            deadline,
            voided,
            from,
            to,
            bound,
            content,
            reason,
            route,
        };
        let key = log::Key { from: None, text: name.to_owned().into() };
        let (member, deadline, record) = (address.isd_as, UNIX_EPOCH, record.encode());
        self.log.put(Entry { key, member, deadline, stage, kept_since: None, record });
    }

    fn commit(&mut self, wall: Duration) {
        (0..2).for_each(|_| {
            self.writer.step(Now { running: Duration::ZERO, wall: UNIX_EPOCH + wall })
        });
    }

    fn pay(&mut self, count: usize) {
        for number in self.payments..self.payments + count {
            self.put(&number.to_string(), State::Bound, Stage::Open);
            self.put(&number.to_string(), State::Acknowledged, Stage::Ended);
        }
        self.payments += count;
        self.commit(Duration::ZERO);
    }

    /// Asserts that `text` has one whole line for each payment.
    fn check(&self, text: &str, story: &str) {
        assert!(text.lines().all(|it| serde_json::from_str::<IgnoredAny>(it).is_ok()), "{story}");
        let keys = column(text, "key").into_iter().map(|key| key.parse::<usize>().unwrap());
        let mut keys: Vec<_> = keys.collect();
        keys.sort_unstable();
        assert_eq!(keys, Vec::from_iter(0..self.payments), "{story}");
    }
}

fn column(text: &str, name: &str) -> Vec<String> {
    let read = |line| serde_json::from_str::<Value>(line).unwrap_or_else(|_| panic!("{line:?}"));
    text.lines().map(|line| read(line)[name].as_str().unwrap().to_owned()).collect()
}

fn history(seed: u64) {
    let (mut rng, mut rig, mut story) = (fastrand::Rng::with_seed(seed), Rig::new(), String::new());
    let (mut copy, path) = (rig.open().unwrap(), rig.path());
    let mut name = path.clone();
    for step in 0..12 {
        rig.payer.pay(rng.usize(1..4));
        let event = rng.u8(..8);
        story += &format!(" {event}");
        let (before, len) = (rig.marks().1, fs::metadata(&name).unwrap().len());
        copy.add_batch().unwrap();
        let (file, (marks, after)) =
            (fs::File::options().write(true).open(&name).unwrap(), rig.marks());
        let end = file.metadata().unwrap().len();
        match event {
            0 => copy.sync().unwrap(),
            1 if name == path => {
                name = path.with_added_extension(step.to_string());
                fs::rename(&path, &name).unwrap();
            }
            2 => {
                copy.reopen().unwrap();
                name.clone_from(&path);
            }
            // logrotate's `copytruncate`.
            3 => {
                copy.sync().unwrap();
                fs::copy(&name, rig.folders[1].path().join(step.to_string())).unwrap();
                file.set_len(0).unwrap();
                rig.payer.pay(1);
                copy.add_batch().unwrap();
            }
            4..8 => {
                drop(copy);
                match event {
                    // A kill during the write.
                    4 => {
                        file.set_len(rng.u64(len..=end)).unwrap();
                        let written = before.written.max(after.synced);
                        marks.write(&Mark { written, ..after }).unwrap();
                    }
                    // A power cut, with a hole.
                    5 => {
                        let [from, to] = [(); 2].map(|()| rng.u64(after.len..=end));
                        file.write_all_at(&vec![0; to.saturating_sub(from) as usize], from)
                            .unwrap();
                        file.set_len(rng.u64(after.len..=end)).unwrap();
                        marks.write(&Mark { boot: "another".to_owned(), ..after }).unwrap();
                    }
                    // A kill, after which the file leaves the folder.
                    6 => fs::rename(&name, rig.folders[1].path().join(step.to_string())).unwrap(),
                    _ => {}
                }
                (copy, name) = (rig.open().unwrap(), path.clone());
                copy.add_batch().unwrap();
            }
            _ => {}
        }
    }
    copy.add_batch().unwrap();
    rig.check(&format!("seed {seed}:{story}"));
}

#[test]
fn rotations_and_crashes_neither_repeat_nor_lose_a_line() {
    (0..60).for_each(history);
}

/// GW-9: a kill between the write and its mark. Nothing says whether a file that has gone took those lines.
#[test]
#[should_panic(expected = "the last batch is repeated")]
fn known_issue_a_file_that_leaves_the_folder_after_a_crash_has_no_line_repeated() {
    let mut rig = Rig::new();
    let mut copy = rig.open().unwrap();
    rig.payer.pay(1);
    copy.add_batch().and_then(|()| copy.sync()).unwrap();
    let (marks, before) = rig.marks();
    rig.payer.pay(1);
    copy.add_batch().unwrap();
    drop(copy);
    marks.write(&before).unwrap();
    let archived = rig.folders[1].path().join("archived");
    fs::rename(rig.path(), &archived).unwrap();
    rig.open().unwrap().add_batch().unwrap();
    let [old, new] =
        [archived, rig.path()].map(|it| column(&fs::read_to_string(it).unwrap(), "key"));
    assert_eq!(old, ["0", "1"]);
    assert_ne!(new, ["1"], "the last batch is repeated");
    rig.check("another line is lost or doubled");
}

#[test]
fn a_file_that_is_deleted_or_written_to_by_others_loses_no_later_line() {
    let mut rig = Rig::new();
    let mut copy = rig.open().unwrap();
    fs::remove_file(rig.path()).unwrap();
    rig.payer.pay(1);
    copy.add_batch().unwrap();
    let mut other = fs::File::options().append(true).open(rig.path()).unwrap();
    other.write_all(b"a note").unwrap();
    rig.payer.pay(1);
    copy.add_batch().unwrap();
    let text = fs::read_to_string(rig.path()).unwrap();
    assert_eq!(column(&text.replace("a note\n", ""), "key"), ["0", "1"]);
    assert!(rig.open().err().unwrap().to_string().contains("another gateway"));
}

#[test]
fn a_try_is_printed_once_and_copied_again_if_it_settles_late() {
    let folder = TempDir::new().unwrap();
    let mut rig = Rig::on(Folder::lock(folder.path()).unwrap());
    ["late", "never"].iter().for_each(|name| rig.payer.put(name, State::Bound, Stage::Open));
    rig.payer.log.count_refusal(400);
    rig.payer.commit(Duration::from_secs(3));
    rig.payer.put("late", State::Acknowledged, Stage::Ended);
    rig.payer.put("late", State::Acknowledged, Stage::Noted);
    rig.payer.commit(Duration::from_secs(4));

    let [mut tries, mut refusals] = [Vec::new(), Vec::new()];
    let logs = || vec![History::of_folder(Folder::unlocked(folder.path()).unwrap()).unwrap()];
    print_tries(logs(), &mut tries).unwrap();
    print_refusals(logs(), &mut refusals).unwrap();
    let tries = String::from_utf8(tries).unwrap();
    assert_eq!(column(&tries, "key"), ["late", "never"]);
    assert_eq!(column(&tries, "outcome"), ["acknowledged", "unknown"]);
    assert!(refusals.ends_with(b"\"status\":400,\"refused\":1}\n"));

    rig.open().unwrap().add_batch().unwrap();
    let copied = fs::read_to_string(rig.path()).unwrap();
    assert_eq!(column(&copied, "key"), ["late", "never", "late"]);
    assert_eq!(column(&copied, "outcome"), ["unknown", "unknown", "acknowledged"]);
}
