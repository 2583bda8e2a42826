//! What every daemon shows its operator: metrics, health and logs; and what keeps it small.

#[allow(unsafe_code)]
mod heap;
mod histogram;
mod http;
mod log;
mod memory;
mod snapshot;
mod stdio;
mod version;

pub use heap::Heap;
pub use histogram::Histogram;
pub use http::{Page, Pages, get, serve};
pub use log::{Output, flush_logs, init_logs, print_logs, write_note};
pub use memory::{Trimmer, map_large_blocks};
pub use snapshot::{Snapshot, metric_sum};
pub use stdio::{Blocking, stderr, stdout, write_blocking};
pub use version::Build;

use nix::sys::resource::{Resource, getrlimit, setrlimit};

/// Lets this process open as many files as it may, and returns that number.
pub fn raise_file_limit() -> std::io::Result<usize> {
    let (_, most) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, most, most)?;
    Ok(most.try_into().unwrap_or(usize::MAX))
}
