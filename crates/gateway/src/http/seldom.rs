//! Keeps failures that others can cause from filling the log.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{SystemTime, UNIX_EPOCH};

/// The second in which one kind of line was last logged.
#[derive(Default)]
pub(super) struct Seldom(AtomicU64);

impl Seldom {
    /// Whether this is the first call in its second.
    pub fn allows(&self, now: SystemTime) -> bool {
        let second = now.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        self.0.swap(second, Relaxed) != second
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn it_allows_one_line_a_second() {
        let seldom = Seldom::default();
        let allows = |ms| seldom.allows(UNIX_EPOCH + Duration::from_millis(ms));
        assert_eq!([1000, 1999, 2000, 2001].map(allows), [true, false, true, false]);
    }
}
