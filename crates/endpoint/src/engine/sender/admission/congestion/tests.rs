use tessa_wire::notice::{Load, Share};

use super::*;

const MS: Duration = Duration::from_millis(1);

/// A host that offers 1,000 bytes each millisecond to part 0.
struct Flow {
    known: Congestion,
    now: Mono,
}

fn over(parts: &[PartId]) -> Queues<'_> {
    let places = Places { parts, path: None };
    Queues { reported: places, guessed: places }
}

impl Flow {
    fn new() -> Flow {
        Flow { known: Congestion::default(), now: Mono::START }
    }

    /// Each packet that may leave is acked with the delay that `meets` gives its time, or else is lost.
    /// Returns how many left.
    fn run(&mut self, ms: u32, mut meets: impl FnMut(u32) -> Option<u32>) -> u32 {
        let mut left = 0;
        for tick in 0..ms {
            self.now += MS;
            let (queues, now) = (over(&[0]), self.now);
            self.known.age(now);
            if self.known.hold(queues).until > now {
                continue;
            }
            self.known.on_sent(queues, 1000.0, now);
            left += 1;
            let sample =
                |ms| Sample { sent: now, bytes: 1000.0, queued: MS * ms, ..Sample::default() };
            match meets(tick).map(sample) {
                Some(sample) => _ = self.known.on_ack(queues, sample, Symptoms::BEGUN, now),
                None => self.known.on_lost(queues.guessed, (1, now), now),
            }
        }
        left
    }

    fn tell(&mut self, share: u8, is_line: bool) {
        let load = Load { wait: Load::TARGET, share: Share(share) };
        self.known.hear(
            Place::Part(0),
            QueueReport { load, sent: self.now - MS, is_line },
            self.now,
        );
    }

    fn is_limited(&self) -> bool {
        self.known.hold(over(&[0])).is_limited()
    }
}

#[test]
fn a_line_that_serves_half_halves_the_rate_over_it_until_it_has_been_quiet() {
    let mut flow = Flow::new();
    flow.tell(32, true);
    flow.run(30, |_| Some(0));
    assert!((48..=56).contains(&flow.run(100, |_| Some(0))));
    assert_eq!(flow.known.hold(over(&[1, 2])), Hold::NONE);
    assert_eq!(flow.known.hold(over(&[1, 0])).reported, 1);
    flow.run(1600, |_| Some(0));
    assert!(!flow.known.has_reports() && !flow.known.has_limits());
}

#[test]
fn a_router_is_limited_for_a_lasting_overload_and_not_for_its_stalls() {
    let is_limited = |share, apart| {
        let mut flow = Flow::new();
        flow.tell(share, false);
        flow.run(apart, |_| Some(0));
        flow.tell(share, false);
        flow.is_limited()
    };
    assert_eq!(
        [is_limited(32, 100), is_limited(200, 100), is_limited(32, 500)],
        [true, false, false]
    );
}

#[test]
fn resends_leave_new_messages_a_second_of_loss_score_at_most() {
    let mut flow = Flow::new();
    flow.tell(1, true);
    flow.run(30, |_| Some(0));
    (0..10_000).for_each(|_| flow.known.on_sent(over(&[0]), 1000.0, flow.now));
    assert!((MS..=1000 * MS).contains(&(flow.known.hold(over(&[0])).until - flow.now)));
}

#[test]
fn a_queue_is_told_from_a_longer_way_from_jitter_and_from_a_lossy_link() {
    let is_limited = |meets: &dyn Fn(u32) -> Option<u32>| {
        let mut flow = Flow::new();
        flow.run(1000, meets);
        flow.is_limited()
    };
    assert!(is_limited(&|ms| Some(ms / 2)), "it grows");
    assert!(!is_limited(&|ms| Some(ms / 400 * 300)), "a reroute, each way");
    assert!(!is_limited(&|ms| Some([100, 250, 120, 300][ms as usize / 101 % 4])), "jitter");
    assert!(!is_limited(&|ms| (ms % 10 > 0).then_some(0)), "a lossy link");
    assert!(!is_limited(&|ms| (ms > 500).then_some(0)), "an outage");
}

#[test]
fn heavy_loss_sets_a_limit_which_ends_if_the_loss_stays_the_same() {
    for (one_in, delay) in [(4, 30), (2, 0)] {
        let (mut flow, mut count) = (Flow::new(), 0);
        let is_limited = [320, 1500].map(|ms| {
            flow.run(ms, |_| {
                count += 1;
                (count % one_in > 0).then_some(delay)
            });
            flow.is_limited()
        });
        assert_eq!(is_limited, [true, false], "one in {one_in}");
    }
}
