//! The time, as protocol logic is given it.
//!
//! Protocol logic never reads a clock: the daemon or the simulator passes it a [`Now`].

mod budget;
mod deadline;
mod remote;
mod stops;
mod text;

use std::fmt;
use std::ops::{Add, AddAssign, Sub};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

pub use budget::Budget;
pub use deadline::Deadline;
pub use remote::RemoteClock;
pub use stops::Stops;
pub use text::{BadDuration, parse_duration};

/// How far two members' wall clocks may differ.
pub const MAX_SKEW: Duration = Duration::from_secs(2);

/// Periodic work falls on multiples of this on the wall clock: idle links' keepalives, and what
/// replicas send regularly. One wake-up then serves a process's timers and its neighbours' packets.
pub const TICK: Duration = Duration::from_micros(427_500);

/// One reading of both clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// For timeouts and ages.
    pub mono: Mono,
    /// For expiry and validity.
    pub wall: Wall,
}

impl Now {
    /// When the wall clock next shows a multiple of `period`. The two clocks are not read at the
    /// same instant, so a multiple that is under a millisecond away counts as the present one.
    pub fn next_multiple(self, period: Duration) -> Mono {
        let (margin, period) = (1_000_000, nanos(period).max(1));
        let past = self.wall.0.saturating_add(margin) % period;
        self.mono + Duration::from_nanos(period - past + margin)
    }

    /// How far the wall clock has been set since `earlier`: forward, and back. It is also set after a machine
    /// was stopped in a way that the monotonic clock does not count.
    pub fn set_since(self, earlier: Now) -> [Duration; 2] {
        let unset = earlier.wall + (self.mono - earlier.mono) - (earlier.mono - self.mono);
        [self.wall - unset, unset - self.wall]
    }
}

impl Add<Duration> for Now {
    type Output = Now;
    fn add(self, by: Duration) -> Now {
        Now { mono: self.mono + by, wall: self.wall + by }
    }
}

macro_rules! instant {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        ///
        /// Arithmetic saturates.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub u64);

        impl $name {
            /// Later than every real time.
            pub const NEVER: Self = Self(u64::MAX);
        }

        impl Add<Duration> for $name {
            type Output = Self;
            #[inline]
            fn add(self, by: Duration) -> Self {
                Self(self.0.saturating_add(nanos(by)))
            }
        }

        impl AddAssign<Duration> for $name {
            #[inline]
            fn add_assign(&mut self, by: Duration) {
                *self = *self + by;
            }
        }

        impl Sub<Duration> for $name {
            type Output = Self;
            #[inline]
            fn sub(self, by: Duration) -> Self {
                Self(self.0.saturating_sub(nanos(by)))
            }
        }

        impl Sub for $name {
            type Output = Duration;
            #[inline]
            fn sub(self, earlier: Self) -> Duration {
                Duration::from_nanos(self.0.saturating_sub(earlier.0))
            }
        }
    };
}

instant! {
    /// Nanoseconds on one process's monotonic clock, which counts time spent suspended.
    Mono
}

instant! {
    /// Nanoseconds since the Unix epoch.
    Wall
}

#[inline]
fn nanos(duration: Duration) -> u64 {
    u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)
}

impl Mono {
    /// What a process's clock shows at its start, which leaves room to date what happened before.
    pub const START: Mono = Mono(86_400_000_000_000);

    /// Makes what this dates older.
    pub fn backdate(&mut self, by: Duration) {
        *self = *self - by;
    }
}

impl Wall {
    /// The time `secs` after the Unix epoch.
    pub const fn from_secs(secs: u64) -> Wall {
        Wall(secs.saturating_mul(1_000_000_000))
    }

    /// Whole seconds since the Unix epoch.
    pub const fn as_secs(self) -> u64 {
        self.0 / 1_000_000_000
    }
}

/// RFC 3339, to the second.
impl fmt::Display for Wall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_nanos(self.0)).fmt(f)
    }
}

/// Where a daemon reads the time. Clones share one monotonic origin.
#[derive(Clone)]
pub struct Clock {
    origin: Deadline,
    offset_ns: Option<Arc<dyn Fn() -> i64 + Send + Sync>>,
}

impl Clock {
    /// The machine's clocks.
    pub fn system() -> Clock {
        Clock { origin: Deadline::now(), offset_ns: None }
    }

    /// The machine's clocks, with the wall clock shifted by what `offset_ns` returns.
    pub fn skewed(offset_ns: impl Fn() -> i64 + Send + Sync + 'static) -> Clock {
        Clock { origin: Deadline::now(), offset_ns: Some(Arc::new(offset_ns)) }
    }

    /// Reads both clocks.
    pub fn now(&self) -> Now {
        let unix = SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, nanos);
        let offset = self.offset_ns.as_ref().map_or(0, |offset| offset());
        Now { mono: self.mono(), wall: Wall(unix.saturating_add_signed(offset)) }
    }

    /// Reads the monotonic clock alone.
    #[inline]
    pub fn mono(&self) -> Mono {
        self.mono_at(Deadline::now())
    }

    /// What the monotonic clock shows at `deadline`. No clock is read, so no pause can move it.
    #[inline]
    pub fn mono_at(&self, deadline: Deadline) -> Mono {
        Mono::START + (deadline - self.origin) - (self.origin - deadline)
    }

    /// The reverse of that.
    #[inline]
    pub fn deadline(&self, at: Mono) -> Deadline {
        self.origin + (at - Mono::START) - (Mono::START - at)
    }

    /// `at` as the standard library's type, for sleeping. Capped at a day from now.
    pub fn instant(&self, at: Mono) -> Instant {
        self.deadline(at).min(Deadline::after(Duration::from_secs(86_400))).instant()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arithmetic_saturates() {
        assert_eq!(Mono::NEVER + Duration::from_secs(1), Mono::NEVER);
        assert_eq!(Mono(5) - Mono(9), Duration::ZERO);
        assert_eq!(Wall(5) - Duration::MAX, Wall(0));
    }

    #[test]
    fn the_next_multiple_is_on_the_wall_clock_and_never_the_present_one() {
        let next = |wall_us: u64| {
            let now = Now { mono: Mono::START, wall: Wall(wall_us * 1_000) };
            (now.next_multiple(Duration::from_secs(1)) - now.mono).as_micros()
        };
        assert_eq!([7_250_000, 8_000_000, 7_999_990].map(next), [750_000, 1_000_000, 1_000_010]);
    }

    #[test]
    fn skew_shifts_the_wall_clock() {
        let ahead = Clock::skewed(|| 3_600_000_000_000).now().wall;
        assert!((3_590..=3_600).contains(&(ahead - Clock::system().now().wall).as_secs()));
    }
}
