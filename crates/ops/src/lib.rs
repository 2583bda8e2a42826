//! What every daemon shows its operator: metrics, health and logs; and what keeps it small.

mod histogram;
mod http;
mod memory;
mod snapshot;
mod version;

pub use histogram::Histogram;
pub use http::{Page, get, serve};
pub use memory::{Trimmer, map_large_blocks};
pub use snapshot::{Snapshot, metric_sum};
pub use version::Build;

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tracing::level_filters::LevelFilter;

/// Sends this process's logs to standard error, one JSON object a line.
///
/// `TESSA_LOG` names the least level shown; the default is `info`.
pub fn init_logs() {
    let level = std::env::var("TESSA_LOG").ok().and_then(|level| level.parse().ok());
    tracing_subscriber::fmt()
        .json()
        .flatten_event(true)
        .with_writer(std::io::stderr)
        .with_max_level(level.unwrap_or(LevelFilter::INFO))
        .init();
    let Build { version, commit } = Build::this();
    tracing::info!(version, commit, "starting");
}

/// Lets this process open as many files as it may, and returns that number.
pub fn raise_file_limit() -> std::io::Result<usize> {
    let (_, most) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, most, most)?;
    Ok(most.try_into().unwrap_or(usize::MAX))
}
