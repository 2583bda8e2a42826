//! One folder on a disk that fails as Linux's do.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use crate::http::audit::disk::{Disk, Handle, Mode, Stat};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// The process ends, halfway through a write.
    Kill,
    /// So does the machine.
    Power(Kept),
    /// No file can grow, until it is healed.
    Full,
    /// One call fails.
    Error,
    /// Every sync fails, until it is healed.
    Unwritable,
}

/// What a power cut leaves of all that was not synced.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kept {
    Nothing,
    /// Names, lengths, and the later half of each file's new bytes.
    Holes,
}

#[derive(Default)]
struct Node {
    cached: Vec<u8>,
    on_disk: Vec<u8>,
    /// Where the bytes start that the next sync writes.
    dirty_from: Option<usize>,
    reserved: usize,
    handles: usize,
    is_locked: bool,
}

#[derive(Default)]
pub struct State {
    nodes: Vec<Node>,
    names: BTreeMap<PathBuf, usize>,
    names_on_disk: BTreeMap<PathBuf, usize>,
    pub calls: usize,
    /// By the number of the call that each meets.
    pub faults: BTreeMap<usize, Fault>,
    /// How the process has ended, if it has.
    pub end: Option<Fault>,
    pub is_full: bool,
    pub is_unwritable: bool,
    /// As after `chattr +a` on the audit file.
    pub is_append_only: bool,
    pub sync_time: Duration,
}

#[derive(Clone, Default)]
pub struct Sim(Arc<Mutex<State>>);

pub struct SimFile {
    sim: Sim,
    node: usize,
    has_lock: Cell<bool>,
}

impl State {
    pub fn strike(&mut self, fault: Fault) {
        match fault {
            Fault::Kill | Fault::Power(_) => self.end = Some(fault),
            Fault::Full => self.is_full = true,
            Fault::Unwritable => self.is_unwritable = true,
            Fault::Error => drop(self.faults.insert(self.calls, fault)),
        }
    }

    pub fn lose_power(&mut self, kept: Kept) {
        if kept == Kept::Holes {
            self.names_on_disk = self.names.clone();
            for node in &mut self.nodes {
                node.dirty_from = node.dirty_from.map(|from| from.midpoint(node.cached.len()));
                node.write_back();
            }
        }
        self.names = self.names_on_disk.clone();
        for node in &mut self.nodes {
            (node.cached, node.dirty_from) = (node.on_disk.clone(), None);
        }
    }

    /// The names and contents of the audit files, and whether each is open.
    pub fn audit_files(&self) -> Vec<(PathBuf, Vec<u8>, bool)> {
        let is_own = |name: &Path| {
            ["wal", "new", "lock"].iter().any(|it| name.extension() == Some(it.as_ref()))
        };
        let files = self.names.iter().filter(|(name, _)| !is_own(name));
        let file =
            |name: &PathBuf, node: &Node| (name.clone(), node.cached.clone(), node.handles > 0);
        files.map(|(name, &node)| file(name, &self.nodes[node])).collect()
    }

    /// As an operator would, who then syncs the folder.
    pub fn rename(&mut self, from: &Path, to: Option<PathBuf>) {
        if let Some(node) = self.names.remove(from) {
            self.names.extend(to.map(|to| (to, node)));
            self.names_on_disk = self.names.clone();
        }
    }

    fn stat(&self, node: usize) -> Stat {
        let is_deleted = !self.names.values().any(|&it| it == node);
        Stat {
            inode: node as u64,
            len: self.nodes[node].cached.len() as u64,
            is_regular: true,
            is_deleted,
        }
    }

    fn find(&self, path: &Path) -> io::Result<usize> {
        self.names.get(path).copied().ok_or(ErrorKind::NotFound.into())
    }

    /// Inodes are given out again at once, as on ext4.
    fn new_node(&mut self) -> usize {
        let is_named =
            |node| self.names.values().chain(self.names_on_disk.values()).any(|&it| it == node);
        let free =
            (0..self.nodes.len()).find(|&node| !is_named(node) && self.nodes[node].handles == 0);
        let node = free.unwrap_or(self.nodes.len());
        self.nodes.resize_with(self.nodes.len().max(node + 1), Node::default);
        self.nodes[node] = Node::default();
        node
    }
}

impl Node {
    fn write_back(&mut self) {
        self.on_disk.resize(self.cached.len(), 0);
        if let Some(from) = self.dirty_from.take() {
            self.on_disk[from..].copy_from_slice(&self.cached[from..]);
        }
    }

    fn dirty(&mut self, from: usize) {
        self.dirty_from = Some(self.dirty_from.map_or(from, |it| it.min(from)));
    }
}

impl Sim {
    /// Every call hangs while this is held.
    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    /// Counts a call, and says whether it succeeds. `None` if the process had ended before it.
    fn attempt(&self) -> Option<(MutexGuard<'_, State>, bool)> {
        let mut state = self.state();
        if state.end.is_some() {
            return None;
        }
        let call = state.calls;
        let fault = state.faults.remove(&call);
        state.calls += 1;
        fault.into_iter().filter(|&it| it != Fault::Error).for_each(|it| state.strike(it));
        let succeeds = state.end.is_none() && fault != Some(Fault::Error);
        Some((state, succeeds))
    }

    fn call(&self) -> io::Result<MutexGuard<'_, State>> {
        self.attempt().and_then(|(state, succeeds)| succeeds.then_some(state)).ok_or_else(failed)
    }
}

fn failed() -> io::Error {
    ErrorKind::Other.into()
}

impl Disk for Sim {
    type File = SimFile;

    fn open(&self, path: &Path, mode: Mode) -> io::Result<SimFile> {
        let mut state = self.call()?;
        if mode != Mode::Append && state.find(path).is_err() {
            let node = state.new_node();
            state.names.insert(path.to_owned(), node);
        }
        let node = state.find(path)?;
        state.nodes[node].handles += 1;
        Ok(SimFile { sim: self.clone(), node, has_lock: false.into() })
    }

    fn read(&self, path: &Path) -> io::Result<Vec<u8>> {
        let state = self.call()?;
        let node = &state.nodes[state.find(path)?];
        Ok([&node.cached[..], &vec![0; node.reserved.min(9)]].concat())
    }

    fn stat(&self, path: &Path) -> io::Result<Stat> {
        let state = self.call()?;
        Ok(state.stat(state.find(path)?))
    }

    fn beside(&self, _: &Path) -> io::Result<Vec<PathBuf>> {
        Ok(self.call()?.names.keys().cloned().collect())
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let mut state = self.call()?;
        let node = state.names.remove(from).ok_or(ErrorKind::NotFound)?;
        state.names.insert(to.to_owned(), node);
        Ok(())
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.call()?.names.remove(path).map(drop).ok_or(ErrorKind::NotFound.into())
    }

    fn sync_name(&self, _: &Path) -> io::Result<()> {
        let mut state = self.call()?;
        if state.is_unwritable {
            return Err(failed());
        }
        state.names_on_disk = state.names.clone();
        Ok(())
    }
}

impl Handle for SimFile {
    fn stat(&self) -> io::Result<Stat> {
        Ok(self.sim.call()?.stat(self.node))
    }

    fn read_from(&self, at: u64) -> io::Result<Vec<u8>> {
        Ok(self.sim.call()?.nodes[self.node].cached[at as usize..].to_vec())
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        let len = self.sim.state().nodes[self.node].cached.len();
        self.put(len as u64, bytes)
    }

    fn put(&self, at: u64, bytes: &[u8]) -> io::Result<()> {
        let (mut state, succeeds) = self.sim.attempt().ok_or_else(failed)?;
        let (at, is_full, node) = (at as usize, state.is_full, &mut state.nodes[self.node]);
        assert_eq!(at, node.cached.len(), "a write is not at the end of the text");
        let succeeds = succeeds && (!is_full || at + bytes.len() <= node.reserved);
        node.cached.extend(&bytes[..if succeeds { bytes.len() } else { bytes.len() * 2 / 3 }]);
        node.dirty(at);
        succeeds.then_some(()).ok_or_else(failed)
    }

    fn reserve(&self, len: u64) -> io::Result<()> {
        let mut state = self.sim.call()?;
        if state.is_full {
            return Err(ErrorKind::StorageFull.into());
        }
        state.nodes[self.node].reserved = len as usize;
        Ok(())
    }

    fn cut(&self, len: u64) -> io::Result<()> {
        let mut state = self.sim.call()?;
        if state.is_append_only {
            return Err(ErrorKind::PermissionDenied.into());
        }
        let node = &mut state.nodes[self.node];
        node.cached.resize(len as usize, 0);
        node.dirty(len as usize);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let (mut state, succeeds) = self.sim.attempt().ok_or_else(failed)?;
        std::thread::sleep(state.sync_time);
        if state.end.is_some() {
            return Err(failed());
        }
        let (succeeds, node) = (succeeds && !state.is_unwritable, &mut state.nodes[self.node]);
        if succeeds {
            node.write_back();
        }
        node.dirty_from = None;
        succeeds.then_some(()).ok_or_else(failed)
    }

    fn lock(&self) -> io::Result<bool> {
        let is_locked = &mut self.sim.call()?.nodes[self.node].is_locked;
        let was_free = !std::mem::replace(is_locked, true);
        self.has_lock.replace(was_free);
        Ok(was_free)
    }
}

impl Drop for SimFile {
    fn drop(&mut self) {
        let node = &mut self.sim.state().nodes[self.node];
        node.handles -= 1;
        node.is_locked &= !self.has_lock.take();
    }
}
