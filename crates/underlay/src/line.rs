//! How long a datagram the line to one peer really carries (after RFC 8899).
//!
//! Every bundle tells the longest datagram that its sender has just received, so a line that works
//! costs nothing. If a long datagram stays unconfirmed, a short question is sent after it. Only if
//! the answer does not confirm it either, padded questions search for what passes. A line that
//! drops everything answers nothing, and is left as it is.

use std::time::{Duration, Instant};

use smallvec::SmallVec;

use crate::bundle::HEADER_LEN;

/// Every IP network carries this (RFC 791's 576, less the headers).
pub(crate) const FLOOR: u16 = 512;
/// How long a confirmation may take before we ask for it: a long round trip. A narrow line loses
/// packets for this time and two round trips.
const PATIENCE: Duration = Duration::from_millis(200);
/// How often a narrow line is tried at its declared size.
const RECHECK: Duration = Duration::from_secs(2);
/// A search divides the sizes in doubt by this in each round.
const RUNGS: u16 = 4;
/// So many rounds, of two probes at the declared size, rule out chance: at 20% loss, one in ten million.
const CERTAIN: u8 = 5;

/// The lengths of the questions to send, in this order, and the number that they share.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Questions {
    pub lengths: SmallVec<[u16; 6]>,
    pub number: u32,
}

/// What is known of one line, in our direction.
#[derive(Debug, Default)]
pub(crate) struct Line {
    unconfirmed: Option<Unconfirmed>,
    /// The number of the latest round of probes.
    round: u32,
    /// Until that round has its first answer: the distance between its rungs.
    spacing: Option<u16>,
    narrow: Option<Narrow>,
    /// What the kernel sends whole, if it has refused more since that round was sent.
    whole_up_to: Option<u16>,
}

#[derive(Clone, Copy, Debug)]
struct Unconfirmed {
    len: u16,
    ask_at: Instant,
    is_asked: bool,
}

#[derive(Clone, Copy, Debug)]
struct Narrow {
    /// The longest datagram that is known to pass, and the shortest that is known not to.
    fits: u16,
    too_long: u16,
    rounds: u8,
    probe_at: Instant,
}

impl Line {
    /// The longest datagram to send, unless the line carries what is declared.
    #[inline]
    pub fn fits(&self) -> Option<u16> {
        self.narrow.map(|narrow| narrow.fits)
    }

    /// The same, once chance has been ruled out.
    pub fn certainly_fits(&self) -> Option<u16> {
        self.narrow.filter(Narrow::is_settled).map(|narrow| narrow.fits)
    }

    /// A datagram of `len` bytes is being sent.
    #[inline]
    pub fn sent(&mut self, len: u16, now: Instant) {
        match &mut self.unconfirmed {
            Some(Unconfirmed { len: longest, is_asked: false, .. }) => *longest = len.max(*longest),
            None if len > FLOOR => {
                self.unconfirmed =
                    Some(Unconfirmed { len, ask_at: now + PATIENCE, is_asked: false });
            }
            _ => {}
        }
    }

    /// The peer has received a datagram of `len` bytes.
    #[inline]
    pub fn confirmed(&mut self, len: u16) {
        self.unconfirmed.take_if(|unconfirmed| unconfirmed.len <= len);
    }

    /// The questions that are due.
    #[inline]
    pub fn poll(&mut self, declared: u16, now: Instant) -> Option<Questions> {
        if let Some(unconfirmed) = self.unconfirmed.as_mut().filter(|it| now >= it.ask_at) {
            (unconfirmed.ask_at, unconfirmed.is_asked) = (now + PATIENCE, true);
            return Some(Questions::short());
        }
        let narrow = self.narrow.as_mut().filter(|narrow| now >= narrow.probe_at)?;
        narrow.probe_at = now + RECHECK;
        let (from, below) = (narrow.fits, narrow.too_long.min(declared));
        Some(self.probe(from, below, declared))
    }

    /// The peer has answered a question of `len` bytes.
    pub fn answered(
        &mut self,
        number: u32,
        len: u16,
        declared: u16,
        now: Instant,
    ) -> Option<Questions> {
        if len < FLOOR {
            self.unconfirmed.take_if(|unconfirmed| unconfirmed.is_asked)?;
            return Some(self.probe(FLOOR, declared, declared));
        }
        if number != self.round || self.whole_up_to.is_some_and(|most| len > most) {
            return None;
        }
        match (self.spacing.take(), &mut self.narrow) {
            _ if len >= declared => self.narrow = None,
            // The longest are sent first, so the first answer is for the longest that passed.
            (Some(spacing), before) => {
                let rounds = before.map_or(0, |narrow| narrow.rounds).saturating_add(1);
                let too_long = len.saturating_add(spacing).min(declared);
                let mut narrow = Narrow { fits: len, too_long, rounds, probe_at: now + PATIENCE };
                if narrow.is_settled() {
                    narrow.probe_at = now + RECHECK;
                }
                self.narrow = Some(narrow);
                // What was sent before the line was known to be narrow is explained.
                self.unconfirmed.take_if(|unconfirmed| unconfirmed.len > len);
            }
            (None, Some(narrow)) if len > narrow.fits => {
                (narrow.fits, narrow.too_long) = (len, declared);
            }
            _ => {}
        }
        None
    }

    /// The kernel knows that the route carries only `fits` bytes whole. It splits probes that are
    /// longer, so their answers mean nothing.
    pub fn refused(&mut self, fits: u16, now: Instant) {
        let fits = fits.clamp(FLOOR, u16::MAX - 1);
        self.whole_up_to = Some(fits);
        if self.fits().is_none_or(|known| known > fits) {
            let probe_at = now + RECHECK;
            self.narrow = Some(Narrow { fits, too_long: fits + 1, rounds: CERTAIN, probe_at });
        }
    }

    /// Two probes of the declared size, which leave as a train like packets do, and a few that
    /// divide the sizes `from..below`.
    fn probe(&mut self, from: u16, below: u16, declared: u16) -> Questions {
        let spacing = below.saturating_sub(from).div_ceil(RUNGS).max(1);
        self.whole_up_to = None;
        // A repeated round keeps its number, since the answers may only be slow.
        if self.spacing.replace(spacing) != Some(spacing) {
            self.round = self.round.wrapping_add(1);
        }
        let rungs = (from..below).step_by(spacing.into()).rev();
        Questions { lengths: [declared; 2].into_iter().chain(rungs).collect(), number: self.round }
    }
}

impl Narrow {
    fn is_settled(&self) -> bool {
        self.rounds >= CERTAIN && self.too_long <= self.fits + 1
    }
}

impl Questions {
    /// One question with no padding.
    pub fn short() -> Questions {
        Questions { lengths: SmallVec::from_slice(&[HEADER_LEN as u16]), number: 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DECLARED: u16 = 1472;
    const TICK: Duration = Duration::from_millis(10);

    /// A sender of full datagrams, and a peer that answers after a round trip.
    struct Pair {
        line: Line,
        now: Instant,
        round_trip: Duration,
        /// When each arrives, the length that it confirms, and the question that it answers.
        replies: std::collections::VecDeque<(Instant, u16, Option<u32>)>,
        questions: usize,
        /// The kernel refuses a train of longer datagrams, and sends them in pieces, which pass.
        device: u16,
    }

    impl Pair {
        fn new(round_trip_ms: u64) -> Pair {
            let (round_trip, now) = (Duration::from_millis(round_trip_ms), Instant::now());
            Pair {
                line: Line::default(),
                now,
                round_trip,
                replies: [].into(),
                questions: 0,
                device: DECLARED,
            }
        }

        /// Returns for how long datagrams were lost.
        fn run(&mut self, ms: u32, mut passes: impl FnMut(u16) -> bool) -> Duration {
            let mut lost = Duration::ZERO;
            for _ in 0..ms / 10 {
                self.now += TICK;
                let mut asked = Vec::new();
                while let Some((_, len, number)) = self.replies.pop_front_if(|r| r.0 <= self.now) {
                    self.line.confirmed(len);
                    asked.extend(
                        number.and_then(|n| self.line.answered(n, len, DECLARED, self.now)),
                    );
                }
                asked.extend(self.line.poll(DECLARED, self.now));
                let (len, back) =
                    (self.line.fits().unwrap_or(DECLARED), self.now + self.round_trip);
                self.line.sent(len, self.now);
                if len > self.device || asked.iter().any(|it| it.lengths[0] > self.device) {
                    self.line.refused(self.device, self.now);
                }
                let mut passes = |len| len > self.device || passes(len);
                match passes(len) {
                    true => self.replies.push_back((back, len, None)),
                    false => lost += TICK,
                }
                for Questions { lengths, number } in asked {
                    self.questions += lengths.len();
                    let passed = lengths.into_iter().filter(|len| passes(*len));
                    self.replies.extend(passed.map(|len| (back, len, Some(number))));
                }
            }
            lost
        }
    }

    #[test]
    fn a_line_that_works_is_never_probed() {
        let mut pair = Pair::new(150);
        pair.run(10_000, |_| true);
        assert_eq!((pair.questions, pair.line.fits()), (0, None));
    }

    #[test]
    fn a_narrow_line_is_measured_exactly_and_given_back_when_it_widens() {
        for (carries, round_trip_ms) in [(1372, 20), (1471, 20), (548, 100), (1252, 500)] {
            let mut pair = Pair::new(round_trip_ms);
            pair.run(1000, |_| true);
            let lost = pair.run(10_000, |len| len <= carries);
            assert!(lost <= PATIENCE + 3 * pair.round_trip + TICK, "{carries}: {lost:?}");
            assert_eq!(pair.line.certainly_fits(), Some(carries));
            assert_eq!(pair.run(10_000, |len| len <= carries), Duration::ZERO);
            pair.run(3000, |_| true);
            assert_eq!(pair.line.fits(), None);
        }
    }

    #[test]
    fn a_line_that_is_narrower_than_its_narrow_device_is_measured_too() {
        let mut pair = Pair { device: 1372, ..Pair::new(20) };
        pair.run(3000, |_| true);
        assert_eq!(pair.line.certainly_fits(), Some(1372));
        let lost = pair.run(10_000, |len| len <= 1272);
        assert!(lost <= PATIENCE + 3 * pair.round_trip + TICK, "{lost:?}");
        assert_eq!(pair.line.certainly_fits(), Some(1272));
        pair.device = DECLARED;
        pair.run(3000, |_| true);
        assert_eq!(pair.line.fits(), None);
    }

    #[test]
    fn neither_loss_nor_a_cut_is_taken_for_a_narrow_line() {
        let (mut pair, mut rng) = (Pair::new(300), fastrand::Rng::with_seed(1));
        for _ in 0..200 {
            pair.run(1000, |_| false);
            for _ in 0..30 {
                pair.run(100, |_| rng.f64() > 0.2);
                assert_eq!(pair.line.certainly_fits(), None);
            }
        }
    }
}
