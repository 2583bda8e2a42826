//! A disk in memory that fails as real ones do, and in the same way for the same seed.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use fastrand::Rng;

use super::disk::{Access, Disk, DiskFile, Stamp};
use super::tag::Tag;

/// What a disk writes whole or not at all. Real ones have 512 bytes; less tears more frames.
const SECTOR: usize = 64;

/// Clones are the same disk.
#[derive(Clone)]
pub struct SimDisk(Arc<Mutex<State>>);

#[derive(Clone)]
struct State {
    rng: Rng,
    birth: u64,
    sector: usize,
    files: Vec<SimFile>,
    names: Names,
    /// The names on the disk, and after each change since. A power cut leaves one of these.
    past_names: Vec<Names>,
    tag: Option<Tag>,
    size: Option<u64>,
    failing_syncs: u32,
    calls_left: Option<u32>,
}

type Names = BTreeMap<String, usize>;

#[derive(Clone, Default)]
struct SimFile {
    cached: Vec<u8>,
    synced: Vec<u8>,
    dirty: BTreeSet<usize>,
}

struct Handle(SimDisk, usize);

impl SimDisk {
    /// An empty one.
    pub fn new(seed: u64) -> SimDisk {
        SimDisk::with_sectors(seed, SECTOR)
    }

    /// The same, with sectors of so many bytes.
    pub fn with_sectors(seed: u64, sector: usize) -> SimDisk {
        let mut rng = Rng::with_seed(seed);
        SimDisk(Arc::new(Mutex::new(State {
            birth: rng.u64(..),
            rng,
            sector,
            files: Vec::new(),
            names: Names::new(),
            past_names: vec![Names::new()],
            tag: None,
            size: None,
            failing_syncs: 0,
            calls_left: None,
        })))
    }

    /// The next `count` syncs write some sectors, take the others for written, and fail.
    pub fn fail_syncs(&self, count: u32) {
        self.state().failing_syncs = count;
    }

    /// While it is full, no file can grow.
    pub fn set_full(&self, is_full: bool) {
        self.state().size = is_full.then_some(0);
    }

    /// Its files can have so many bytes in all.
    pub fn set_size(&self, bytes: u64) {
        self.state().size = Some(bytes);
    }

    /// After so many more calls that change it, all such fail until a kill or a power cut.
    pub fn crash_after(&self, calls: u32) {
        self.state().calls_left = Some(calls);
    }

    /// The process has ended. What it wrote stays in the page cache.
    pub fn kill(&self) {
        self.state().calls_left = None;
    }

    /// Each sector that was not synced is kept or lost, and so are the last changes of names.
    pub fn power_cut(&self) {
        let State { rng, files, names, past_names, calls_left, sector, .. } = &mut *self.state();
        for file in files {
            let (len, share) = (file.cached.len(), rng.u8(..=4));
            file.flush(*sector, || rng.u8(..4) < share);
            if rng.bool() {
                file.synced.resize(len, 0);
            }
            file.cached = file.synced.clone();
        }
        *names = past_names.swap_remove(rng.usize(..past_names.len()));
        (*past_names, *calls_left) = (vec![names.clone()], None);
    }

    /// Another disk, with a copy of each file.
    pub fn backup(&self) -> SimDisk {
        let mut copy = self.state().clone();
        (copy.birth, copy.past_names) = (copy.birth.wrapping_add(1), vec![copy.names.clone()]);
        (copy.size, copy.failing_syncs, copy.calls_left) = (None, 0, None);
        copy.tag.iter_mut().for_each(|tag| tag.is_original = false);
        copy.files.iter_mut().for_each(|file| file.synced = file.cached.clone());
        SimDisk(Arc::new(Mutex::new(copy)))
    }

    /// The same disk as it is now, for a later time. Nothing tells it from one whose power was cut.
    pub fn snapshot(&self) -> SimDisk {
        let image = State { size: None, failing_syncs: 0, ..self.state().clone() };
        let image = SimDisk(Arc::new(Mutex::new(image)));
        image.power_cut();
        image
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics while it holds the disk")
    }

    fn change(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.state();
        if let Some(left) = &mut state.calls_left {
            *left = left.checked_sub(1).ok_or(io::Error::other("the machine has crashed"))?;
        }
        Ok(state)
    }
}

impl State {
    fn names_changed(&mut self) {
        self.past_names.push(self.names.clone());
    }

    fn sync_fails(&mut self) -> bool {
        let fails = self.failing_syncs > 0;
        self.failing_syncs -= u32::from(fails);
        fails
    }

    fn free_bytes(&self) -> Option<u64> {
        let used = self.names.values().map(|&file| self.files[file].cached.len() as u64);
        self.size.map(|size| size.saturating_sub(used.sum()))
    }

    fn grow(&mut self, file: usize, len: usize) -> io::Result<()> {
        let (free, bytes) = (self.free_bytes(), &mut self.files[file].cached);
        if len > bytes.len() {
            if free.is_some_and(|free| free < (len - bytes.len()) as u64) {
                return Err(ErrorKind::StorageFull.into());
            }
            bytes.resize(len, 0);
        }
        Ok(())
    }
}

impl SimFile {
    fn flush(&mut self, size: usize, mut is_written: impl FnMut() -> bool) {
        for sector in std::mem::take(&mut self.dirty).into_iter().filter(|_| is_written()) {
            let range = sector * size..((sector + 1) * size).min(self.cached.len());
            if !range.is_empty() {
                self.synced.resize(self.synced.len().max(range.end), 0);
                self.synced[range.clone()].copy_from_slice(&self.cached[range]);
            }
        }
    }
}

fn io_error() -> io::Error {
    io::Error::from_raw_os_error(nix::libc::EIO)
}

impl Disk for SimDisk {
    fn path(&self) -> &Path {
        Path::new("sim")
    }

    fn stamp(&self) -> io::Result<Stamp> {
        Ok([0, self.state().birth])
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.state().names.keys().cloned().collect())
    }

    fn open(&self, name: &str, access: Access) -> io::Result<Box<dyn DiskFile>> {
        if access == Access::Create {
            let mut state = self.change()?;
            if state.names.contains_key(name) {
                return Err(ErrorKind::AlreadyExists.into());
            }
            let file = state.files.len();
            state.files.push(SimFile::default());
            state.names.insert(name.to_owned(), file);
            state.names_changed();
        }
        let file = *self.state().names.get(name).ok_or(ErrorKind::NotFound)?;
        Ok(Box::new(Handle(self.clone(), file)))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.change()?;
        let file = state.names.remove(from).ok_or(ErrorKind::NotFound)?;
        state.names.insert(to.to_owned(), file);
        state.names_changed();
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.change()?;
        state.names.remove(name).ok_or(ErrorKind::NotFound)?;
        state.names_changed();
        Ok(())
    }

    fn free_bytes(&self) -> Option<u64> {
        self.state().free_bytes()
    }

    fn tags(&self) -> io::Result<Vec<Tag>> {
        Ok(Vec::from_iter(self.state().tag.clone()))
    }

    fn set_tag(&self, text: &str) -> io::Result<()> {
        let mut state = self.change()?;
        state.tag = Some(Tag { text: text.to_owned(), is_original: true });
        if state.sync_fails() { Err(io_error()) } else { Ok(()) }
    }

    fn sync_names(&self) -> io::Result<()> {
        let mut state = self.change()?;
        if state.sync_fails() {
            return Err(io_error());
        }
        state.past_names = vec![state.names.clone()];
        Ok(())
    }
}

impl DiskFile for Handle {
    fn stamp(&self) -> io::Result<Stamp> {
        Ok([self.1 as u64, self.0.state().birth])
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.0.state().files[self.1].cached.len() as u64)
    }

    fn read(&self, at: u64, len: usize) -> io::Result<Vec<u8>> {
        let bytes = &self.0.state().files[self.1].cached;
        let rest = bytes.get(at as usize..).unwrap_or_default();
        Ok(rest[..len.min(rest.len())].to_vec())
    }

    fn write(&self, at: u64, bytes: &[u8]) -> io::Result<()> {
        let (mut state, range) = (self.0.change()?, at as usize..at as usize + bytes.len());
        state.grow(self.1, range.end)?;
        let (size, file) = (state.sector, &mut state.files[self.1]);
        file.dirty.extend(range.start / size..range.end.div_ceil(size));
        file.cached[range].copy_from_slice(bytes);
        Ok(())
    }

    fn reserve(&self, _: u64, to: u64) -> io::Result<()> {
        self.0.change()?.grow(self.1, to as usize)
    }

    fn cut(&self, len: u64) -> io::Result<()> {
        self.0.change()?.files[self.1].cached.resize(len as usize, 0);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.0.change()?;
        let fails = state.sync_fails();
        let State { rng, files, sector, .. } = &mut *state;
        let file = &mut files[self.1];
        file.flush(*sector, || !fails || rng.bool());
        if fails {
            return Err(io_error());
        }
        file.synced.resize(file.cached.len(), 0);
        Ok(())
    }
}
