//! Giving freed memory back to the system.

use std::time::Duration;

use tessa_clock::Mono;

/// Buffers keep the size of their largest burst in this time, so a process's size follows its
/// present load only if that is short.
const GAP: Duration = Duration::from_secs(5);

/// Keeps a process that runs for months from staying as large as it was at its busiest moment.
/// The C library returns only the end of its heap unasked.
pub struct Trimmer {
    due: Mono,
}

impl Trimmer {
    /// Processes that start together take their turns at different times.
    pub fn new(now: Mono) -> Trimmer {
        Trimmer { due: now + GAP * (std::process::id() % 1_000) / 1_000 }
    }

    /// When it next has work.
    pub fn due(&self) -> Mono {
        self.due
    }

    /// If it is time, calls `shed` and then returns all free pages. It needs no wake-up: call it
    /// when awake.
    #[inline]
    pub fn keep_up(&mut self, now: Mono, shed: impl FnOnce()) {
        if now >= self.due {
            self.due = now + GAP;
            shed();
            trim();
        }
    }
}

fn trim() {
    #[cfg(target_env = "gnu")]
    #[allow(unsafe_code)]
    // SAFETY: it takes the allocator's own locks, and touches only memory that is free.
    unsafe {
        libc::malloc_trim(0)
    };
}

/// Has blocks of a MiB or more mapped on their own. For a process with several threads:
/// once such a block has been freed, the C library would put the next into the thread's own heap,
/// and keep that much in each of those heaps for good.
pub fn map_large_blocks() {
    #[cfg(target_env = "gnu")]
    set(libc::M_MMAP_THRESHOLD, 1 << 20);
}

#[cfg(target_env = "gnu")]
fn set(parameter: libc::c_int, value: libc::c_int) {
    #[allow(unsafe_code)]
    // SAFETY: it only sets a parameter, under the allocator's own lock.
    unsafe {
        libc::mallopt(parameter, value)
    };
}

#[cfg(all(test, target_env = "gnu"))]
mod tests {
    use super::*;

    fn resident_pages() -> usize {
        let statm = std::fs::read_to_string("/proc/self/statm").unwrap();
        statm.split(' ').nth(1).unwrap().parse().unwrap()
    }

    #[test]
    fn holes_in_the_heap_go_back_to_the_system_when_it_is_time() {
        let mut blocks = Vec::from_iter((0..1_024).map(|_| vec![1u8; 64 << 10]));
        let (mut trimmer, full) = (Trimmer::new(Mono(0)), resident_pages());
        trimmer.keep_up(Mono(0) + GAP, || {});
        trimmer.keep_up(Mono(0) + GAP * 3 / 2, || panic!("it is too early"));
        let mut count = 0;
        trimmer.keep_up(Mono(0) + GAP * 2, || {
            blocks.retain(|_| {
                count += 1;
                count % 16 == 0
            })
        });
        assert!(resident_pages() < full / 2, "{} of {full}", resident_pages());
        std::hint::black_box(blocks);
    }
}
