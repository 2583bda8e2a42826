//! Every short history of the audit file, with each kind of fault at each of its system calls.

use std::sync::Arc;
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::Relaxed;

use super::*;
use crate::audit::target::{Lines, Target};
use crate::log::Disk;
use crate::log::disk::{Access, DiskFile, Stamp, if_found};

const NAME: &str = "audit";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Pay,
    Sync,
    Rename,
    Reopen,
    Kill,
    PowerCut,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    /// So many calls fail in a row.
    Errors(i32),
    /// All fail, and then this happens.
    Crash(Event),
}

/// A disk on which a fault begins once so many calls have been made.
#[derive(Clone)]
struct Faulty {
    disk: SimDisk,
    fault: Fault,
    calls_left: Arc<AtomicI32>,
}

struct FaultyFile(Faulty, Box<dyn DiskFile>);

impl Faulty {
    fn call(&self) -> io::Result<&SimDisk> {
        let since = -self.calls_left.fetch_sub(1, Relaxed);
        let lasts = if let Fault::Errors(count) = self.fault { count } else { i32::MAX };
        if (0..lasts).contains(&since) { Err(io::Error::other("fault")) } else { Ok(&self.disk) }
    }

    /// The crash, once, if it has come.
    fn crash(&self) -> Option<Event> {
        let Fault::Crash(event) = self.fault else { return None };
        let end = |left| (left < 0).then_some(i32::MAX);
        self.calls_left.fetch_update(Relaxed, Relaxed, end).is_ok().then_some(event)
    }

    fn open(&self, name: &str) -> io::Result<FaultyFile> {
        let found = if_found(self.call()?.open(name, Access::Write))?;
        let file = found.map_or_else(|| self.disk.open(name, Access::Create), Ok)?;
        Ok(FaultyFile(self.clone(), file))
    }
}

impl Target for Faulty {
    type File = FaultyFile;

    fn take(&self) -> io::Result<FaultyFile> {
        self.open(NAME)
    }

    fn stamp(&self) -> io::Result<Option<Stamp>> {
        if_found(self.call()?.open(NAME, Access::Read).and_then(|it| it.stamp()))
    }

    fn find(&self, file: Stamp) -> io::Result<Option<FaultyFile>> {
        let stamp = |name: &str| self.disk.open(name, Access::Read).unwrap().stamp().unwrap();
        let name = self.call()?.list()?.into_iter().find(|name| stamp(name) == file);
        name.map(|name| self.open(&name)).transpose()
    }

    fn sync_name(&self) -> io::Result<()> {
        self.call()?.sync_names()
    }
}

impl DiskFile for FaultyFile {
    fn stamp(&self) -> io::Result<Stamp> {
        self.0.call().and_then(|_| self.1.stamp())
    }

    fn size(&self) -> io::Result<u64> {
        self.0.call().and_then(|_| self.1.size())
    }

    fn read(&self, at: u64, len: usize) -> io::Result<Vec<u8>> {
        self.0.call().and_then(|_| self.1.read(at, len))
    }

    fn write(&self, at: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.call().and_then(|_| self.1.write(at, bytes))
    }

    fn reserve(&self, _: u64, _: u64) -> io::Result<()> {
        unreachable!("the copy sets no room aside")
    }

    fn cut(&self, len: u64) -> io::Result<()> {
        self.0.call().and_then(|_| self.1.cut(len))
    }

    /// One that fails loses some sectors, and takes them for written.
    fn sync(&self) -> io::Result<()> {
        match (self.0.call(), self.0.fault) {
            (Err(error), Fault::Crash(_)) => return Err(error),
            (call, _) => self.0.disk.fail_syncs(call.is_err().into()),
        }
        self.1.sync()
    }
}

impl Lines for FaultyFile {
    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        self.overwrite(self.1.size()?, bytes)
    }

    /// One that fails writes a part.
    fn overwrite(&self, at: u64, bytes: &[u8]) -> io::Result<()> {
        let call = self.0.call().map(drop);
        let part = if call.is_ok() { bytes } else { &bytes[..bytes.len() * 2 / 3] };
        if !part.is_empty() {
            self.1.write(at, part)?;
        }
        call
    }

    fn is_deleted(&self) -> io::Result<bool> {
        self.0.call().map(|_| false)
    }
}

/// A gateway's copy, with the audit files on one disk and the mark on another.
struct Run {
    payer: Payer,
    files: Faulty,
    marks: Faulty,
    copy: Option<Copy<Faulty>>,
}

impl Run {
    fn new(fault: Fault, calls: i32) -> Run {
        let (disk, calls_left) = (SimDisk::new(calls as u64), Arc::new(calls.into()));
        let files = Faulty { disk, fault, calls_left };
        let marks = Faulty { disk: SimDisk::with_sectors(calls as u64, 512), ..files.clone() };
        MarkFile::open(&marks.disk).unwrap();
        Run { payer: Payer::on(SimDisk::new(1)), files, marks, copy: None }
    }

    fn copy(&mut self) -> Result<&mut Copy<Faulty>, AuditError> {
        if self.copy.is_none() {
            let marks = MarkFile(Box::new(self.marks.open(mark::NAME)?));
            self.copy = Some(Copy::open(self.payer.log.clone(), marks, self.files.clone())?);
        }
        Ok(self.copy.as_mut().unwrap())
    }

    fn play(&mut self, event: Event) -> Result<(), AuditError> {
        match event {
            Event::Pay => {
                self.payer.pay(2);
                self.copy()?.add_batch()?;
            }
            Event::Sync => self.copy()?.sync()?,
            Event::Rename => {
                let disk = &self.files.disk;
                if_found(disk.rename(NAME, &disk.list()?.len().to_string()))?;
            }
            Event::Reopen => self.copy()?.reopen()?,
            Event::Kill => self.copy = None,
            Event::PowerCut => {
                self.copy = None;
                [&self.files, &self.marks].iter().for_each(|it| it.disk.power_cut());
            }
        }
        Ok(())
    }

    /// Lets a sound gateway catch up and stop, and returns what then outlasts a power cut.
    fn finish(&mut self) -> String {
        self.files.calls_left.store(i32::MAX, Relaxed);
        [Event::Pay, Event::Sync, Event::PowerCut].iter().for_each(|&it| self.play(it).unwrap());
        let disk: &dyn Disk = &self.files.disk;
        let text = |name: String| String::from_utf8(disk.read_whole(&name).unwrap()).unwrap();
        disk.list().unwrap().into_iter().map(text).collect()
    }
}

/// Returns whether the history has over so many calls.
fn check(events: &[Event], fault: Fault, calls: i32) -> bool {
    let mut run = Run::new(fault, calls);
    for &event in events {
        let _ = run.play(event);
        run.files.crash().into_iter().for_each(|crash| run.play(crash).unwrap());
    }
    let has_struck = !(0..=calls).contains(&run.files.calls_left.load(Relaxed));
    let text = run.finish();
    run.payer.check(&text, &format!("{events:?} with {fault:?} after {calls} calls"));
    has_struck
}

/// Each history is a payment, and then so many events.
fn sweep(length: u32) {
    use Event::*;
    let all = [Pay, Sync, Rename, Reopen, Kill, PowerCut];
    for number in 0..all.len().pow(length) {
        let later = (0..length).map(|place| all[number / all.len().pow(place) % all.len()]);
        let events: Vec<_> = [Pay].into_iter().chain(later).collect();
        let errors = [1, 2, 1000].map(Fault::Errors);
        for fault in errors.into_iter().chain([Kill, PowerCut].map(Fault::Crash)) {
            let calls = (0..).take_while(|&calls| check(&events, fault, calls)).count();
            assert!(calls > 10, "the faults reach the copy's calls");
        }
    }
}

#[test]
fn no_fault_at_any_system_call_repeats_tears_or_loses_a_line() {
    sweep(3);
}

#[test]
#[ignore = "takes minutes"]
fn nor_does_one_in_a_longer_history() {
    sweep(5);
}

/// The rotated file has the only record of the payments since the backup.
#[test]
fn no_fault_at_a_start_on_a_restored_log_cuts_a_rotated_file() {
    for calls in 0..60 {
        let (mut run, disk) = (Run::new(Fault::Errors(1), i32::MAX), SimDisk::new(1));
        run.payer = Payer::on(disk.clone());
        run.play(Event::Pay).unwrap();
        let (backup, mark) =
            (disk.backup(), MarkFile::open(&run.marks.disk).unwrap().read().unwrap());
        [Event::Pay, Event::Sync, Event::Rename, Event::Kill]
            .iter()
            .for_each(|&it| run.play(it).unwrap());
        let files: &dyn Disk = &run.files.disk.clone();
        let before = files.read_whole("1").unwrap();

        run.payer = Payer::restored(backup, 2);
        MarkFile::open(&run.marks.disk).unwrap().write(&mark).unwrap();
        run.files.calls_left.store(calls, Relaxed);
        let _ = run.copy();
        assert!(files.read_whole("1").unwrap() == before, "after {calls} calls");
    }
}
