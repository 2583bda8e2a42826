//! The one budget that a process's beaconing, registration, lookups and handshakes draw on.
//!
//! Work is counted in signature checks. What a path is waiting for always goes ahead, and is
//! charged all the same. Each lesser [`Need`] leaves a larger part of the budget untouched, so it
//! goes on only once the greater ones have been met.

use std::time::Duration;

use tessa_clock::{Budget, Mono};

use super::Need;

/// Signature checks a second. At 50 µs each that is a fortieth of a core, and about a tenth with
/// the signing, storing and siblings' checks that they bring.
const RATE: u64 = 500;

/// What each need leaves for those above it: about one lookup's answer.
const STEP: usize = 128;

/// A handshake and the comparisons that follow it cost both ends and their routers 2 to 3 ms.
pub const HANDSHAKE: usize = 32;

/// No need waits longer than this for a turn, so that a flood of urgent work starves nothing.
const LONGEST_WAIT: Duration = Duration::from_millis(250);

/// One step for each need. The lowest is a debt, which only urgent work can run up.
const DEPTH: usize = STEP * Need::ALL.len();

/// How long it is remembered that the process was run late, and the most that this counts for.
const LATENESS_MEMORY: Duration = Duration::from_secs(5);
const MAX_STRAIN: Duration = Duration::from_secs(1);

/// A machine that is merely busy runs a process sooner than this.
const STARVED: Duration = Duration::from_millis(20);

/// A question waits for a processor to be sent, read and answered, and its answer to be read.
const WAITS_PER_ANSWER: u32 = 4;

/// The budget of one replica or host.
pub struct Work {
    budget: Budget,
    /// Since when each need has been refused, if it is.
    refused_since: [Option<Mono>; Need::ALL.len()],
    waits: Waits,
}

/// A thread's two longest recent waits for a processor, and when each is forgotten.
#[derive(Clone, Copy, Default)]
pub struct Waits([(Duration, Mono); 2]);

impl Waits {
    /// It was run this much later than it asked to be.
    pub fn note(&mut self, late: Duration, now: Mono) {
        let shorter = self.0.iter_mut().min_by_key(|(wait, until)| (now < *until, *wait));
        let late = late.min(MAX_STRAIN);
        if let Some(slot) = shorter.filter(|(wait, until)| *until <= now || *wait <= late) {
            *slot = (late, now + LATENESS_MEMORY);
        }
    }

    /// How long it has lately had to wait. One stall does not count.
    pub fn usual(&self, now: Mono) -> Duration {
        let [first, second] = self.recent(now);
        first.min(second)
    }

    /// The longest that it has lately had to wait, if only once.
    pub fn longest(&self, now: Mono) -> Duration {
        let [first, second] = self.recent(now);
        first.max(second)
    }

    fn recent(&self, now: Mono) -> [Duration; 2] {
        self.0.map(|(wait, until)| wait * u32::from(now < until))
    }
}

impl Default for Work {
    fn default() -> Work {
        Work::new()
    }
}

impl Work {
    /// One that is full.
    pub fn new() -> Work {
        Work {
            budget: Budget::new(RATE, DEPTH as u64),
            refused_since: [None; Need::ALL.len()],
            waits: Default::default(),
        }
    }

    /// How long the process has lately had to wait for a processor. One stall does not count.
    pub fn strain(&self, now: Mono) -> Duration {
        self.waits.usual(now)
    }

    /// Whether that is more than a busy machine explains.
    pub fn is_starved(&self, now: Mono) -> bool {
        self.strain(now) > STARVED
    }

    /// How much longer than usual to wait for an answer. On a starved machine, turning to another
    /// server only has the work done twice.
    pub fn allowance(&self, now: Mono) -> Duration {
        self.strain(now) * WAITS_PER_ANSWER
    }

    /// Whether one batch of work for `need` may start now; if not, when to ask again.
    pub fn allows(&mut self, need: Need, now: Mono) -> Result<(), Mono> {
        let refused_since = &mut self.refused_since[need as usize];
        let turn = *refused_since.get_or_insert(now) + LONGEST_WAIT;
        let reserve = STEP * need as usize;
        if self.budget.available(now) < reserve && now < turn {
            // Not for a single check: a wake-up costs more than one.
            return Err(self.budget.ready_at(reserve + STEP / 4).min(turn));
        }
        *refused_since = None;
        Ok(())
    }

    /// Charges for so many signature checks, done or about to be.
    pub fn spend(&mut self, checks: usize, now: Mono) {
        self.budget.spend(checks.min(self.budget.available(now)), now);
    }

    /// The process was run this much later than it asked to be. That time earns nothing, so work
    /// that can wait slows down on a machine that is short of processors.
    pub fn on_late(&mut self, late: Duration, now: Mono) {
        self.spend((late.as_secs_f64() * RATE as f64) as usize, now);
        self.waits.note(late, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many batches of 8 checks each need gets in ten seconds, if all ask all the time.
    fn shares(needs: &[Need], late: Duration) -> Vec<usize> {
        let (mut work, mut shares) = (Work::new(), vec![0; needs.len()]);
        for tick in 0..1_000 {
            let now = Mono::START + Duration::from_millis(10 * tick);
            work.on_late(late, now);
            for (&need, share) in needs.iter().zip(&mut shares) {
                if work.allows(need, now).is_ok() {
                    work.spend(8, now);
                    *share += 1;
                }
            }
        }
        shares
    }

    #[test]
    fn the_greatest_need_gets_the_rate_and_none_starves() {
        let [no_spare, too_few, refresh] = shares(&Need::ALL[1..], Duration::ZERO)[..] else {
            panic!()
        };
        assert!((550..650).contains(&no_spare), "{no_spare}");
        assert!((35..60).contains(&too_few) && (35..60).contains(&refresh), "{too_few} {refresh}");
        let flooded = shares(&Need::ALL, Duration::ZERO);
        assert!(flooded[0] == 1_000 && flooded[1..].iter().all(|&n| n >= 35), "{flooded:?}");
    }

    #[test]
    fn one_stall_is_no_strain_and_repeated_waits_are_until_they_end() {
        let (mut work, ms) = (Work::new(), Duration::from_millis);
        let at = |millis| Mono::START + ms(millis);
        work.on_late(ms(3_000), at(0));
        work.on_late(ms(1), at(10));
        assert!(!work.is_starved(at(10)));
        work.on_late(ms(200), at(300));
        work.on_late(ms(1), at(310));
        assert_eq!(work.allowance(at(310)), ms(800));
        assert_eq!(work.allowance(at(5_000)), ms(0));
    }

    #[test]
    fn a_starved_process_does_less() {
        let [on_time, late] =
            [0, 6].map(|ms| shares(&[Need::TooFew], Duration::from_millis(ms))[0]);
        assert!(on_time > 600 && late < on_time / 2, "{on_time} and {late}");
    }
}
