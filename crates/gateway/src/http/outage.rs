//! Whether the application behind a server that answers is down.
//!
//! Without a ledger, a reply that decides nothing costs its payment the outcome. **So after one, no message is
//! spent on what a probe can find out.** A probe is a request with no message. While it fails as the message did,
//! nothing is handed over. A probe can mislead either way, so messages still test it, at pauses that double.
//! `journal/an-applications-outage.md` has the cases.

use std::collections::HashMap;
use std::time::Duration;

use hyper::StatusCode;
use tessa_endpoint::{Deadline, IsdAs};

/// So many requests in a row may decide nothing by chance, or through their own fault.
const CHANCES: u32 = 3;
/// The least and the greatest pause between messages, where the fault may be the messages' own.
const SHORT_PAUSES: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(64));
/// The same, where a probe shows that it is not.
const LONG_PAUSES: (Duration, Duration) = (SHORT_PAUSES.1, Duration::from_secs(1024));
/// These speak of a server, whatever the request (RFC 9110, sections 15.6.3 to 15.6.5).
const OF_SERVER: [StatusCode; 3] =
    [StatusCode::BAD_GATEWAY, StatusCode::SERVICE_UNAVAILABLE, StatusCode::GATEWAY_TIMEOUT];
/// These speak of one request's form, so the next may pass.
const OF_FORM: [StatusCode; 3] =
    [StatusCode::BAD_REQUEST, StatusCode::PAYLOAD_TOO_LARGE, StatusCode::UNSUPPORTED_MEDIA_TYPE];

/// A reply's, or `None` if a request got none.
pub(super) type Status = Option<StatusCode>;

#[derive(Default)]
pub(super) struct Outage {
    doubt: Option<Doubt>,
    /// What a probe has got just after a message was decided.
    healthy: Option<Status>,
    /// From when the next probe shows that.
    learns_from: Option<Deadline>,
}

/// It lasts from a lost outcome until a later message is decided.
struct Doubt {
    /// What the last such message got.
    status: Status,
    all: Losses,
    /// One member's bad messages must not hold up another's.
    by_member: HashMap<IsdAs, Losses>,
    /// When the last probe began, and what it got.
    probe: Option<(Deadline, Status)>,
}

#[derive(Clone, Copy)]
struct Losses {
    /// Messages that were under way together count once.
    rounds: u32,
    last: Deadline,
    /// When a message was last let through a pause, unless the application did not take it.
    tried: Option<Deadline>,
}

/// What becomes of a message.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Turn {
    Go(Pass),
    AwaitProbe,
    Held(String),
}

/// Lets one message be handed over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Pass {
    member: IsdAs,
    at: Deadline,
}

impl Outage {
    /// For a message that `came` then. Losses since then do not make it wait for a further probe.
    pub fn turn(&mut self, member: IsdAs, came: Deadline, now: Deadline) -> Turn {
        let (go, is_down) = (Turn::Go(Pass { member, at: now }), self.is_down());
        let Some(doubt) = &mut self.doubt else { return go };
        let Some((_, probed)) = doubt.probe.filter(|it| it.0 >= doubt.all.last.min(came)) else {
            return Turn::AwaitProbe;
        };
        // A proxy may fail every probe. So until a healthy one is known, messages must bear a probe out.
        let has_had_chances = doubt.by_member.get(&member).is_some_and(|it| it.rounds >= CHANCES);
        let is_borne_out = is_of_server(probed) && (probed == doubt.status || has_had_chances);
        let (losses, free, (least, most)) = match doubt.by_member.get_mut(&member) {
            _ if is_down && (self.healthy.is_some() || is_borne_out) => {
                (&mut doubt.all, 0, LONG_PAUSES)
            }
            _ if is_down => (&mut doubt.all, 0, SHORT_PAUSES),
            Some(losses) if losses.rounds >= CHANCES => (losses, CHANCES - 1, SHORT_PAUSES),
            _ => return go,
        };
        let pause = least.saturating_mul(2u32.saturating_pow(losses.rounds - free - 1)).min(most);
        if now >= losses.last.max(losses.tried.unwrap_or(losses.last)) + pause {
            losses.tried = Some(now);
            return go;
        }
        Turn::Held(self.trouble().unwrap_or_else(|| {
            format!("the last messages of {member} were not decided, so its next one waits")
        }))
    }

    /// The message's reply has decided it.
    pub fn decided(&mut self, pass: Pass, now: Deadline) {
        if self.doubt.take_if(|it| it.all.last <= pass.at).is_some() {
            self.learns_from = Some(now);
        }
    }

    /// The message has cost nothing, so the next may try in its place.
    pub fn not_taken(&mut self, pass: Pass) {
        let Some(Doubt { all, by_member, .. }) = &mut self.doubt else { return };
        for losses in by_member.get_mut(&pass.member).into_iter().chain([all]) {
            losses.tried.take_if(|at| *at == pass.at);
        }
    }

    /// The message got `status`, which leaves it unknown.
    pub fn lost(&mut self, pass: Pass, status: Status, now: Deadline) {
        let none = Losses { rounds: 0, last: pass.at, tried: None };
        let new = || Doubt { status, all: none, by_member: HashMap::new(), probe: None };
        let doubt = self.doubt.get_or_insert_with(new);
        let is_of_form = status.is_some_and(|it| OF_FORM.contains(&it));
        let own = (!is_of_form).then(|| doubt.by_member.entry(pass.member).or_insert(none));
        for losses in own.into_iter().chain([&mut doubt.all]) {
            (losses.rounds, losses.last) = (losses.rounds + u32::from(losses.last <= pass.at), now);
        }
        (doubt.status, self.learns_from) = (status, None);
    }

    /// Whether a probe is due at once. While it [is down](Self::is_down), more are.
    pub fn wants_probe(&self) -> bool {
        let is_unprobed = |it: &Doubt| it.probe.is_none_or(|(began, _)| began < it.all.last);
        self.learns_from.is_some() || self.doubt.as_ref().is_some_and(is_unprobed)
    }

    pub fn probed(&mut self, began: Deadline, got: Status) {
        let was_down = self.is_down();
        match &mut self.doubt {
            Some(doubt) => doubt.probe = Some((began, got)),
            None if self.learns_from.take_if(|from| *from <= began).is_some() => {
                self.healthy = Some(got)
            }
            None => {}
        }
        if was_down && !self.is_down() {
            self.doubt.iter_mut().for_each(|it| it.by_member.clear());
        }
    }

    /// Whether the last probe has failed, and not as probes always do there.
    pub fn is_down(&self) -> bool {
        let Some(Doubt { status, probe: Some((_, got)), .. }) = self.doubt else { return false };
        Some(got) != self.healthy && (got == status || got.is_none() || is_of_server(got))
    }

    pub fn trouble(&self) -> Option<String> {
        let (_, got) = self.doubt.as_ref().filter(|_| self.is_down())?.probe?;
        let got = got.map_or("no answer".to_owned(), |status| status.to_string());
        Some(format!(
            "the application seems to be down, so no message is handed over: OPTIONS gets {got}"
        ))
    }
}

fn is_of_server(status: Status) -> bool {
    status.is_some_and(|it| OF_SERVER.contains(&it))
}

/// The last requests to the application, if none of them has decided anything.
#[derive(Default)]
pub(super) struct Streak(Option<(u32, bool, String)>);

impl Streak {
    /// One more has not, for this reason. If it `is_grave`, that alone raises the alarm.
    pub fn add(&mut self, why: &str, is_grave: bool) {
        let (count, was_grave) = self.0.as_ref().map_or((0, false), |it| (it.0, it.1));
        self.0 = Some((count.saturating_add(1), was_grave || is_grave, why.to_owned()));
    }

    pub fn end(&mut self) {
        self.0 = None;
    }

    pub fn trouble(&self) -> Option<String> {
        let (_, _, why) = self.0.as_ref().filter(|it| it.0 >= CHANCES || it.1)?;
        Some(format!("no payment is being decided: {why}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(100);

    struct Play {
        outage: Outage,
        now: Deadline,
    }

    impl Play {
        fn new() -> Play {
            Play { outage: Outage::default(), now: Deadline::now() }
        }

        /// Offers a message of `member` at each tick, which gets `post`; 0 is no reply. Returns how many went.
        fn offer(&mut self, member: &str, seconds: u32, post: u16, probe: u16) -> u32 {
            let [post, probe] = [post, probe].map(|it| StatusCode::from_u16(it).ok());
            let mut handed = 0;
            for _ in 0..10 * seconds {
                if self.outage.wants_probe() || self.outage.is_down() {
                    self.outage.probed(self.now, probe);
                }
                let turn = self.outage.turn(member.parse().unwrap(), self.now, self.now);
                self.now = self.now + TICK;
                let Turn::Go(pass) = turn else { continue };
                handed += 1;
                match post {
                    Some(StatusCode::OK) => self.outage.decided(pass, self.now),
                    Some(StatusCode::TOO_MANY_REQUESTS) => self.outage.not_taken(pass),
                    status => self.outage.lost(pass, status, self.now),
                }
            }
            handed
        }
    }

    #[test]
    fn an_outage_that_probes_show_costs_a_few_messages_an_hour_and_ends_at_once() {
        for (status, in_a_minute, in_an_hour) in [(502, 1, 7), (400, 6, 62), (0, 6, 62)] {
            let mut play = Play::new();
            assert_eq!(play.offer("1-1", 60, status, status), in_a_minute);
            assert_eq!(in_a_minute + play.offer("1-2", 3540, status, status), in_an_hour);
            assert_eq!(play.offer("1-1", 1, 200, 405), 10);
            assert_eq!(play.offer("1-1", 60, status, status), 1, "it knows healthy probes by now");
        }
    }

    #[test]
    fn an_outage_that_probes_miss_costs_a_member_one_message_a_minute() {
        let mut play = Play::new();
        assert_eq!(play.offer("1-1", 600, 500, 200), 17);
        assert!(play.offer("1-1", 65, 200, 200) > 0);
        assert_eq!(play.offer("1-1", 1, 200, 200), 10);
    }

    #[test]
    fn one_members_bad_messages_hold_up_no_others() {
        let mut play = Play::new();
        play.offer("1-1", 600, 500, 200);
        assert_eq!(play.offer("1-2", 1, 200, 200), 10);
        assert_eq!(play.offer("1-1", 10, 400, 200), 100, "its next may be well formed");
    }

    #[test]
    fn an_application_that_fails_every_probe_is_held_up_once() {
        for (status, seconds) in [(400, 2), (0, 2), (503, 65)] {
            let mut play = Play::new();
            play.offer("1-1", 1, status, status);
            assert!(play.offer("1-2", seconds, 200, status) > 0);
            play.offer("1-1", 60, status, status);
            assert_eq!(play.offer("1-2", 1, 200, status), 10);
        }
    }

    #[test]
    fn a_bad_message_behind_a_proxy_that_fails_every_probe_holds_up_nobody_for_long() {
        for (bad_seconds, member) in [(1, "1-1"), (1, "1-2"), (60, "1-2")] {
            let mut play = Play::new();
            play.offer("1-1", bad_seconds, 500, 503);
            assert!(play.offer(member, 2, 200, 503) > 0);
            assert_eq!(play.offer(member, 1, 200, 503), 10);
        }
    }

    #[test]
    fn an_application_that_fails_messages_and_says_so_to_probes_costs_a_few_an_hour() {
        assert_eq!(Play::new().offer("1-1", 3600, 500, 503), 7);
    }

    #[test]
    fn a_probe_that_failed_by_chance_counts_as_healthy_for_one_outage_only() {
        let mut play = Play::new();
        play.offer("1-1", 1, 502, 502);
        play.offer("1-1", 65, 200, 502);
        play.offer("1-1", 20, 502, 502);
        play.offer("1-1", 65, 200, 204);
        assert_eq!(play.offer("1-1", 20, 502, 502), 1);
    }

    #[test]
    fn a_probe_from_before_the_recovery_does_not_count_as_healthy() {
        let mut play = Play::new();
        play.offer("1-1", 1, 0, 0);
        let (began, member, now) = (play.now, "1-1".parse().unwrap(), play.now + TICK);
        play.outage.decided(Pass { member, at: now }, now);
        play.outage.probed(began, None);
        play.now = now;
        assert_eq!(play.offer("1-1", 1, 200, 204), 10);
        assert_eq!(play.offer("1-1", 20, 0, 0), 1);
    }

    #[test]
    fn a_message_that_is_put_off_begins_no_further_pause() {
        let mut play = Play::new();
        play.offer("1-1", 1, 400, 400);
        play.offer("1-1", 10, 429, 400);
        assert_eq!(play.offer("1-1", 1, 200, 400), 10);
    }

    #[test]
    fn messages_that_were_under_way_at_the_loss_show_nothing() {
        let (mut outage, member, now) =
            (Outage::default(), "1-1".parse().unwrap(), Deadline::now());
        let (pass, later) = (Pass { member, at: now }, now + TICK);
        (0..10).for_each(|_| outage.lost(pass, Some(StatusCode::INTERNAL_SERVER_ERROR), later));
        outage.decided(pass, later);
        assert_eq!(outage.turn(member, later, later), Turn::AwaitProbe);
        outage.probed(later, Some(StatusCode::OK));
        assert!(matches!(outage.turn(member, later, later), Turn::Go(_)));
    }
}
