//! A file that several processes share as atomic words.

use std::fs::File;
use std::io;
use std::ops::Deref;
use std::path::Path;
use std::sync::atomic::AtomicU64;

use memmap2::MmapRaw;

/// A mapped file. A store is seen at once by every process, and wakes none.
#[derive(Debug)]
pub struct SharedWords(MmapRaw);

impl SharedWords {
    /// Makes a new file of `words` zeros. Whoever has the old one mapped keeps the old one.
    pub fn create(path: &Path, words: usize) -> io::Result<SharedWords> {
        let file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(Path::new(".")))?;
        file.as_file().set_len((words.max(1) * size_of::<u64>()) as u64)?;
        Ok(SharedWords(MmapRaw::map_raw(&file.persist(path)?)?))
    }

    /// Maps a file that [`create`](Self::create) made.
    pub fn open(path: &Path) -> io::Result<SharedWords> {
        Ok(SharedWords(MmapRaw::map_raw(&File::options().read(true).write(true).open(path)?)?))
    }
}

impl Deref for SharedWords {
    type Target = [AtomicU64];

    #[inline]
    fn deref(&self) -> &[AtomicU64] {
        // SAFETY: the mapping is page-aligned, writable and lives as long as `self`. Any bits are
        // a valid `AtomicU64`, every process uses them only so, and none truncates the file.
        unsafe {
            std::slice::from_raw_parts(self.0.as_mut_ptr().cast(), self.0.len() / size_of::<u64>())
        }
    }
}
