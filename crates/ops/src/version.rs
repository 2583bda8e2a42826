//! Which build this process runs.

use std::sync::OnceLock;

static THIS: OnceLock<Build> = OnceLock::new();

/// A release and the commit that it was built from.
#[derive(Clone, Copy, Debug)]
pub struct Build {
    /// As in `0.1.0`.
    pub version: &'static str,
    /// An abbreviated id, or `unknown`.
    pub commit: &'static str,
}

impl Build {
    /// Makes this the build that logs and pages show. Only the first call counts.
    pub fn declare(self) {
        THIS.get_or_init(|| self);
    }

    pub(crate) fn this() -> Build {
        *THIS.get().unwrap_or(&Build { version: env!("CARGO_PKG_VERSION"), commit: "unknown" })
    }
}
