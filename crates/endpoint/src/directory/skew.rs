//! Whether a host's wall clock agrees with its replicas'. Only one that is sure of its own answers.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::{Mono, Now, RemoteClock, Wall};
use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::links::links_message::Kind;
use tessa_proto::tessa::links::{ClockAnswer, ClockQuestion, LinksMessage};

/// Clocks drift by 30 ms in this time at most, and a step of our own needs no question.
const ASK_EVERY: Duration = Duration::from_secs(30);
/// While they disagree, since it may be the replicas' clocks that are set right.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// A reading outlasts two questions that get no answer.
const FORGET_AFTER: Duration = Duration::from_secs(100);

#[derive(Default)]
pub(super) struct Skew {
    /// By replica, with when each was taken.
    readings: BTreeMap<usize, (RemoteClock, Mono)>,
    asked_at: Mono,
}

impl Skew {
    /// What a replica is asked as it is connected to, and in each round.
    pub fn question(now: Mono) -> Body {
        let question = ClockQuestion { token: now.0, ask_back: false };
        Body::Links(LinksMessage { kind: Some(Kind::ClockQuestion(question)) })
    }

    /// Whether to ask each connected replica now. It is worth no wake-up of its own.
    pub fn begin_round(&mut self, now: Now) -> bool {
        let gap = if self.lead_s(now).is_some() { ASK_AGAIN_AFTER } else { ASK_EVERY };
        let is_due = now.mono - self.asked_at >= gap;
        if is_due {
            self.asked_at = now.mono;
        }
        is_due
    }

    pub fn on_answer(&mut self, replica: usize, answer: &ClockAnswer, now: Mono) {
        let wall = Wall(answer.wall);
        let clock = RemoteClock::new(wall..=wall, Mono(answer.token)..=now);
        self.readings.insert(replica, (clock, now));
    }

    pub fn alarm(&self, now: Now) -> Option<String> {
        let lead_s = self.lead_s(now)?;
        let way = if lead_s > 0.0 { "behind" } else { "ahead of" };
        Some(format!(
            "this host's clock is {:.1} s {way} its replicas', so it misjudges deadlines and expiry",
            lead_s.abs()
        ))
    }

    pub fn is_confirmed(&self, now: Now) -> bool {
        self.nearest(now).is_some_and(|clock| clock.agrees(now))
    }

    fn nearest(&self, now: Now) -> Option<&RemoteClock> {
        let recent = self.readings.values().filter(|(_, at)| now.mono - *at < FORGET_AFTER);
        recent.map(|(clock, _)| clock).min_by_key(|clock| clock.lead_ns(now).abs())
    }

    /// How far the nearest replica's clock is ahead, if none agrees.
    fn lead_s(&self, now: Now) -> Option<f64> {
        let nearest = self.nearest(now)?;
        (!nearest.agrees(now)).then(|| nearest.lead_ns(now) as f64 / 1e9)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const START: Now = Now { mono: Mono::START, wall: Wall::from_secs(1_800_000_000) };

    fn answer(ahead_s: u32) -> ClockAnswer {
        let wall = (START.wall + ahead_s * SECOND).0;
        ClockAnswer { token: START.mono.0, wall, ..ClockAnswer::default() }
    }

    #[test]
    fn a_slow_answer_is_no_skew_and_one_agreeing_replica_is_enough() {
        let (mut skew, later) = (Skew::default(), START + 9 * SECOND);
        skew.on_answer(0, &answer(60), later.mono);
        assert!(skew.alarm(later).unwrap().contains("51.0 s behind"));
        skew.on_answer(1, &answer(0), later.mono);
        assert_eq!(skew.alarm(later), None);
    }

    #[test]
    fn replicas_that_have_gone_prove_nothing_for_long() {
        let mut skew = Skew::default();
        skew.on_answer(0, &answer(60), START.mono);
        assert!(skew.alarm(START + (FORGET_AFTER - SECOND)).is_some());
        assert_eq!(skew.alarm(START + FORGET_AFTER), None);
    }
}
