//! A disk of which other threads can see how long its present call has taken.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tessa_clock::Deadline;

use super::disk::{Disk, Handle, Mode, Stat};

/// When the present call began, in milliseconds on the boot clock; 0 between calls.
#[derive(Clone, Default)]
pub(super) struct Watch(Arc<AtomicU64>);

/// A disk, or one of its files.
pub(super) struct Watched<T>(pub T, pub Watch);

impl Watch {
    pub fn waited(&self) -> Duration {
        match self.0.load(Relaxed) {
            0 => Duration::ZERO,
            began => Deadline::now().since_boot().saturating_sub(Duration::from_millis(began)),
        }
    }

    fn time<T>(&self, call: impl FnOnce() -> T) -> T {
        self.0.store(Deadline::now().since_boot().as_millis() as u64, Relaxed);
        let result = call();
        self.0.store(0, Relaxed);
        result
    }
}

macro_rules! timed {
    ($(fn $name:ident($($argument:ident: $kind:ty),*) -> $result:ty;)*) => {$(
        fn $name(&self, $($argument: $kind),*) -> io::Result<$result> {
            self.1.time(|| self.0.$name($($argument),*))
        }
    )*};
}

impl<D: Disk> Disk for Watched<D> {
    type File = Watched<D::File>;

    fn open(&self, path: &Path, mode: Mode) -> io::Result<Self::File> {
        self.1.time(|| self.0.open(path, mode)).map(|file| Watched(file, self.1.clone()))
    }

    timed! {
        fn read(path: &Path) -> Vec<u8>;
        fn stat(path: &Path) -> Stat;
        fn beside(path: &Path) -> Vec<PathBuf>;
        fn rename(from: &Path, to: &Path) -> ();
        fn remove(path: &Path) -> ();
        fn sync_name(path: &Path) -> ();
    }
}

impl<F: Handle> Handle for Watched<F> {
    timed! {
        fn stat() -> Stat;
        fn read_from(at: u64) -> Vec<u8>;
        fn append(bytes: &[u8]) -> ();
        fn put(at: u64, bytes: &[u8]) -> ();
        fn reserve(len: u64) -> ();
        fn cut(len: u64) -> ();
        fn sync() -> ();
        fn lock() -> bool;
    }
}
