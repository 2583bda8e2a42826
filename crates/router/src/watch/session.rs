//! One link's BFD session (RFC 5880), quick when the link is busy and slow when it is idle.
//!
//! Silence is judged in two steps. After a few missed intervals the link is *in doubt*, which
//! only warns its users. It is *down* after the detection time, which is the same whether the
//! link is busy or not, and long enough that a starved process is not taken for a dead link.
//! Since the detection time does not change with the pace, a change needs no poll sequence; the
//! reference router discards those.
//!
//! A stalled router waits longer before it calls a link down. From the plain detection time on,
//! such a link is *overdue*: it still forwards, but nobody may vouch for it.
//!
//! Hearing the far end proves only its direction. Ours is proven for as long as it does not say that
//! it has missed a keepalive, so that a cut one way is noticed in time even if it falls silent next.
//!
//! Our own detection time bounds all this, whatever the far end's: see [`Polling`]. An idle link
//! that swallows packets is in doubt sooner than its intervals would have it: see [`Challenge`].

use std::ops::RangeInclusive;
use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_config::Bfd;
use tessa_wire::bfd::{Control, State};
use tessa_wire::status::LAG;

use super::challenge::Challenge;
use super::patience::Patience;
use super::polling::Polling;

/// The longest silence of a busy link.
const QUICK: Duration = Duration::from_millis(25);
/// The longest silence of an idle one. Three of these mean down.
const SLOW: Duration = Duration::from_millis(475);
/// The pace while the session is not up, as the RFC demands.
const NOT_UP: Duration = Duration::from_secs(1);
/// Keepalives of busy links go out together, on multiples of this.
const GRID: Duration = Duration::from_millis(10);
/// Silence for so many tenths of the far end's interval puts the link in doubt.
const DOUBT_TENTHS: u32 = 28;
/// One stalled router must not delay the warnings of a real cut by much.
const MAX_DOUBT_GRACE: Duration = Duration::from_millis(20);

/// A link is busy from so many packets in one [`BUSY_WINDOW`], until a window has half as many.
/// Filling a thin link's gaps with keepalives is the first thing that a crowded machine gives up,
/// so the bar rises with each millisecond of extra batching wait.
const BUSY_PACKETS: RangeInclusive<u64> = 20..=140;
const BUSY_PACKETS_PER_MS: u64 = 12;
const BUSY_WINDOW: Duration = Duration::from_millis(500);

/// What is read this soon after a stall may have waited in the socket since the stall began.
const BACKLOG_LASTS: Duration = Duration::from_millis(100);

/// The RFC's diagnostic codes. While up, `PATH_DOWN` tells the far end of our doubt, `STALLED` that
/// it is overdue, and `EXPIRED` both. `MISSED` only says that its next keepalive has not come.
const EXPIRED: u8 = 1;
const FAR_END_SAID_DOWN: u8 = 3;
const STALLED: u8 = 4;
const PATH_DOWN: u8 = 5;
const MISSED: u8 = 6;

/// A keepalive that is this much later than the longest silence counts as missed.
const MISSED_AFTER: Duration = Duration::from_millis(50);

#[derive(Clone, Debug)]
pub struct Session {
    settings: Bfd,
    discriminator: u32,
    /// Another by which the far end calls us. The reference router keeps the one from before our
    /// restart for as long as it hears us, and the socket names the session anyway.
    alias: u32,
    /// The wall clock less the monotonic one.
    phase_ns: u64,
    /// Added to the detection time.
    grace: Duration,
    state: State,
    diagnostic: u8,
    /// The far end's latest keepalive, while it counts.
    far: Option<Control>,
    last_heard: Mono,
    silent: bool,
    /// The far end was heard at this time or later. Unlike `last_heard`, no excuse moves it.
    proven_at: Mono,
    overdue: bool,
    missed: bool,
    /// The same while it had not missed us, and how long ago that is.
    mutual: (Mono, Duration),
    /// Silence up to this time has been judged or excused.
    accounted_until: Mono,
    /// When the last stall began, and until when packets may date from then.
    backlog: (Mono, Mono),
    patience: Patience,
    /// When anything last went over the link, and when a keepalive last did, and which.
    last_sent: Mono,
    last_keepalive: Option<(Mono, Control)>,
    owes_final: bool,
    /// While the far end's settings would have either end notice a cut later than ours allow.
    polling: Option<Polling>,
    challenge: Challenge,
    busy: bool,
    busy_packets: u64,
    window_ends: Mono,
    /// Sent and received.
    window_packets: [u64; 2],
}

impl Session {
    /// `discriminator` is random, and not zero.
    pub fn new(settings: Bfd, discriminator: u32, Now { mono: now, wall }: Now) -> Session {
        Session {
            settings,
            discriminator,
            alias: 0,
            phase_ns: wall.0.saturating_sub(now.0),
            grace: Duration::ZERO,
            state: State::Down,
            diagnostic: 0,
            far: None,
            last_heard: now,
            silent: false,
            proven_at: now,
            overdue: false,
            missed: false,
            mutual: (now, Duration::ZERO),
            accounted_until: now,
            backlog: Default::default(),
            patience: Patience::new(now, SLOW),
            last_sent: now,
            last_keepalive: None,
            owes_final: false,
            polling: None,
            challenge: Challenge::default(),
            busy: false,
            busy_packets: *BUSY_PACKETS.start(),
            window_ends: now,
            window_packets: [0; 2],
        }
    }

    pub fn reconfigure(&mut self, settings: Bfd) {
        self.settings = settings;
    }

    pub fn is_up(&self) -> bool {
        self.state == State::Up && self.polling.is_none_or(|polling| !polling.has_lapsed)
    }

    /// The interval that the far end sends at or asks for, if that is why the link is not up.
    pub fn too_slow(&self) -> Option<Duration> {
        self.polling.filter(|polling| polling.has_lapsed && !polling.answers)?;
        Some(self.slower_interval(self.far?)).filter(|interval| *interval >= self.own_detection())
    }

    /// The least time in which the far end has answered a poll, if it is up.
    pub fn round_trip(&self) -> Option<Duration> {
        self.challenge.round_trip.filter(|_| self.is_up())
    }

    pub fn is_busy(&self) -> bool {
        self.busy
    }

    /// Whether the far end's keepalives arrive.
    pub fn hears_far_end(&self) -> bool {
        self.far.is_some() && self.polling.is_none_or(|polling| !polling.has_lapsed)
    }

    /// Whether either end has missed the other for a moment.
    pub fn is_in_doubt(&self) -> bool {
        self.silent || self.far_end_says([PATH_DOWN, EXPIRED])
    }

    /// Whether it is up only by the patience of one end or the other.
    pub fn is_overdue(&self) -> bool {
        let is_one_way = self.mutual.1 >= self.own_detection();
        self.is_up() && (self.overdue || is_one_way || self.far_end_says([STALLED, EXPIRED]))
    }

    /// Whether our direction may have been cut for up to [`LAG`] longer than replicas allow for. The
    /// far end's last word may have left just before it would have missed us.
    pub fn is_lagging(&self) -> bool {
        self.is_up() && !self.is_overdue() && self.mutual.1 + LAG >= self.own_detection()
    }

    fn far_end_says<const N: usize>(&self, codes: [u8; N]) -> bool {
        self.far.is_some_and(|far| far.state == State::Up && codes.contains(&far.diagnostic))
    }

    /// Any packet that passed its checks shows that the link works, even if an overloaded
    /// socket dropped the keepalives.
    pub fn heard(&mut self, now: Mono) {
        self.patience.on_heard(now, now - self.last_heard);
        (self.last_heard, self.silent) = (self.last_heard.max(now), false);
        self.challenge.unanswered = 0;
        let (stalled_at, backlog_ends) = self.backlog;
        self.proven_at = self.proven_at.max(if now < backlog_ends { stalled_at } else { now });
        if !self.far_end_says([MISSED, PATH_DOWN, STALLED, EXPIRED]) {
            self.mutual.0 = self.proven_at;
        }
    }

    /// Packets went over the link.
    pub fn sent(&mut self, now: Mono) {
        self.last_sent = self.last_sent.max(now);
    }

    /// The link's socket could not send until now.
    pub fn resend(&mut self) {
        self.last_keepalive = None;
    }

    /// This process did not run for `stall`, and the far end may have been stopped with it.
    pub fn excuse(&mut self, now: Mono, stall: Duration) {
        let stall = stall.min(now - self.accounted_until);
        if stall.is_zero() {
            return;
        }
        (self.last_heard, self.accounted_until) = ((self.last_heard + stall).min(now), now);
        if now >= self.backlog.1 {
            self.backlog = (now - stall, now + BACKLOG_LASTS.min(stall));
        }
    }

    /// Section 6.8.6.
    pub fn receive(&mut self, now: Mono, far: Control) {
        if ![0, self.discriminator, self.alias].contains(&far.your_discriminator) {
            if self.state == State::Up {
                return;
            }
            self.alias = far.your_discriminator;
        }
        self.far = Some(far);
        if far.is_final {
            self.challenge.answered(now, self.silent);
        }
        self.heard(now);
        self.owes_final |= far.poll;
        (self.state, self.diagnostic) = match (self.state, far.state) {
            (State::Init | State::Up, State::AdminDown) | (State::Up, State::Down) => {
                (State::Down, FAR_END_SAID_DOWN)
            }
            (State::Down, State::Down) => (State::Init, self.diagnostic),
            (State::Down, State::Init) | (State::Init, State::Init | State::Up) => (State::Up, 0),
            _ => (self.state, self.diagnostic),
        };
        let notices_ours =
            micros(far.required_min_rx_us) * self.settings.detect_mult.unwrap_or(0).max(3).into();
        let is_slow = self.far_detection(far).max(notices_ours) > self.own_detection();
        self.polling = (is_slow && self.state == State::Up)
            .then(|| self.polling.unwrap_or(Polling::new(self.proven_at)));
        if let Some(polling) = self.polling.as_mut().filter(|_| far.is_final) {
            polling.answered(self.proven_at);
        }
    }

    /// Judges the silence. Call it only after reading what waits at the link's socket. `grace` is
    /// added to the detection time, and a little of it to the time before doubt.
    pub fn judge(&mut self, now: Mono, grace: Duration) {
        (self.grace, self.accounted_until) = (grace, self.accounted_until.max(now));
        self.patience.on_empty(self.expected_at().map_or(Duration::ZERO, |at| now - at));
        self.turn_window(now);
        if let Some((doubt_at, down_at)) = self.verdicts_at() {
            self.silent = now >= doubt_at;
            if now >= down_at {
                (self.state, self.diagnostic, self.far, self.silent) =
                    (State::Down, EXPIRED, None, false);
                self.polling = None;
            }
        }
        let has_lapsed = now >= self.lapses_at();
        self.polling.iter_mut().for_each(|polling| polling.has_lapsed = has_lapsed);
    }

    /// Lets the proof of the link grow old. Unlike judging, this is right whatever waits unread.
    pub fn age(&mut self, now: Mono) {
        self.overdue = now >= self.overdue_at();
        self.missed = now >= self.missed_at();
        self.mutual.1 = now - self.mutual.0;
    }

    /// The keepalive to send now, if one is due.
    pub fn take_keepalive(&mut self, now: Mono) -> Option<Control> {
        let control = self.keepalive();
        let is_news = self.last_keepalive.is_none_or(|(_, last)| last != control);
        if !is_news && !self.owes_final && now < self.keepalive_at() {
            let (detection, is_idle) =
                (self.own_detection(), self.is_up() && self.is_far_end_idle());
            let has_spoken = self.last_keepalive.is_some_and(|(at, _)| at == now);
            let poll = match &mut self.polling {
                Some(polling) => polling.take(now, detection),
                None => is_idle && !self.silent && self.challenge.take(now, has_spoken),
            };
            return poll.then_some(Control { poll, ..control });
        }
        (self.last_sent, self.last_keepalive) = (now, Some((now, control)));
        Some(Control { is_final: std::mem::take(&mut self.owes_final), ..control })
    }

    /// When to judge and take a keepalive at the latest.
    pub fn deadline(&self) -> Mono {
        let verdict =
            self.verdicts_at().map(|(doubt, down)| if self.silent { down } else { doubt });
        let overdue_at = if self.overdue { Mono::NEVER } else { self.overdue_at() };
        let overdue_at = if self.missed { overdue_at } else { overdue_at.min(self.missed_at()) };
        let polling = self.polling.map_or(Mono::NEVER, |polling| match polling.has_lapsed {
            true => polling.due,
            false => polling.due.min(self.lapses_at()),
        });
        self.keepalive_at().min(verdict.unwrap_or(Mono::NEVER)).min(overdue_at).min(polling)
    }

    /// Counts endpoints' packets. The senders of those received are warned by our silence, so they make the
    /// link busy too. The router waits so much `extra` between rounds for lack of a free core.
    pub fn count(&mut self, now: Mono, [sent, received]: [u64; 2], extra: Duration) {
        let raised = BUSY_PACKETS.start() + extra.as_millis() as u64 * BUSY_PACKETS_PER_MS;
        self.busy_packets = raised.min(*BUSY_PACKETS.end());
        self.turn_window(now);
        self.challenge.unanswered += if self.last_heard < now { sent } else { 0 };
        self.window_packets[0] += sent;
        self.window_packets[1] += received;
        self.busy |= self.window_packets.iter().any(|count| *count >= self.busy_packets);
    }

    fn turn_window(&mut self, now: Mono) {
        if now >= self.window_ends {
            self.busy &= self.window_packets.iter().any(|count| *count >= self.busy_packets / 2);
            (self.window_ends, self.window_packets) = (now + BUSY_WINDOW, [0; 2]);
        }
    }

    /// When silence means doubt, and when it means down.
    fn verdicts_at(&self) -> Option<(Mono, Mono)> {
        let far = self.far?;
        let down_at = self.last_heard + self.far_detection(far) + self.grace;
        let allowed = |it: Duration| it * DOUBT_TENTHS / 10 + (self.grace / 4).min(MAX_DOUBT_GRACE);
        let mut patience = allowed(self.far_interval(far));
        if !self.is_far_end_idle() {
            patience = patience.min(self.patience.if_steady());
        } else if let Some(expected_at) = self.challenge.expected_at() {
            patience = patience.min(expected_at - self.last_heard + allowed(QUICK));
        }
        Some(((self.last_heard + patience + self.patience.margin()).min(down_at), down_at))
    }

    /// When a busy link should next be heard.
    fn expected_at(&self) -> Option<Mono> {
        let busy = self.far.filter(|_| !self.is_far_end_idle())?;
        Some(self.last_heard + self.far_interval(busy))
    }

    fn missed_at(&self) -> Mono {
        let longest_silence = |far| self.far_interval(far).max(SLOW);
        self.far.map_or(Mono::NEVER, |far| self.proven_at + longest_silence(far) + MISSED_AFTER)
    }

    fn overdue_at(&self) -> Mono {
        let agreed = self.far.map_or(Mono::NEVER, |far| self.proven_at + self.far_detection(far));
        agreed.min(self.unproven_at(self.proven_at).unwrap_or(Mono::NEVER))
    }

    /// When a link to a slow neighbour counts as down, although its session lasts.
    fn lapses_at(&self) -> Mono {
        self.unproven_at(self.last_heard).map_or(Mono::NEVER, |at| at + self.grace)
    }

    fn unproven_at(&self, heard: Mono) -> Option<Mono> {
        let (polling, detection) = (self.polling?, self.own_detection());
        Some(polling.proven_at(heard, self.slower_interval(self.far?) < detection) + detection)
    }

    /// The longest that our own settings let a cut go unnoticed.
    fn own_detection(&self) -> Duration {
        let Bfd { desired_min_tx_interval, detect_mult, .. } = self.settings;
        let interval = desired_min_tx_interval.unwrap_or(SLOW).max(self.required_rx());
        (interval * detect_mult.unwrap_or(3).into()).max(SLOW * 3)
    }

    /// The detection time that the far end asks for.
    fn far_detection(&self, far: Control) -> Duration {
        self.far_interval(far) * far.detect_mult.into()
    }

    fn far_interval(&self, far: Control) -> Duration {
        micros(far.desired_min_tx_us).max(self.required_rx())
    }

    fn is_far_end_idle(&self) -> bool {
        self.far.is_some_and(|far| self.far_interval(far) > QUICK)
    }

    fn slower_interval(&self, far: Control) -> Duration {
        self.far_interval(far).max(micros(far.required_min_rx_us))
    }

    fn keepalive(&self) -> Control {
        let as_micros =
            |interval: Duration| u32::try_from(interval.as_micros()).unwrap_or(u32::MAX);
        Control {
            diagnostic: match self.state {
                State::Up if self.overdue && self.silent => EXPIRED,
                State::Up if self.overdue => STALLED,
                State::Up if self.silent => PATH_DOWN,
                State::Up if self.missed => MISSED,
                _ => self.diagnostic,
            },
            state: self.state,
            poll: false,
            is_final: false,
            detect_mult: self.detect_mult(),
            my_discriminator: self.discriminator,
            your_discriminator: self.far.map_or(0, |far| far.my_discriminator),
            desired_min_tx_us: as_micros(self.desired_tx()),
            required_min_rx_us: as_micros(self.required_rx()),
        }
    }

    /// Traffic stands in for the keepalives of a busy link, but not for three per detection time.
    fn keepalive_at(&self) -> Mono {
        let Some((last, _)) = self.last_keepalive else { return Mono(0) };
        let interval = self.interval();
        if let Some(mult) = self.shortened_mult() {
            return self.next_multiple(last, interval * mult.into() * 3 / 10);
        }
        let regular = self
            .next_multiple(last, interval.max(interval * self.detect_mult().into() / 3) * 9 / 10);
        if interval >= SLOW || interval <= GRID {
            return regular.min(self.next_multiple(last, interval * 9 / 10));
        }
        regular.min(self.next_multiple(self.last_sent + (interval - GRID), GRID))
    }

    /// The first multiple of `period` on the wall clock after `time`. Sessions of one pace thus
    /// send in one wake-up, and their neighbours' keepalives all arrive for the next.
    fn next_multiple(&self, time: Mono, period: Duration) -> Mono {
        let period = period.as_nanos() as u64;
        Mono(time.0 + period - (time.0 + self.phase_ns) % period)
    }

    fn desired_tx(&self) -> Duration {
        let usual = if self.busy { QUICK } else { SLOW };
        let wish = self.settings.desired_min_tx_interval.unwrap_or(usual);
        if self.is_up() { wish } else { wish.max(NOT_UP) }
    }

    fn required_rx(&self) -> Duration {
        self.settings.required_min_rx_interval.unwrap_or(QUICK)
    }

    fn interval(&self) -> Duration {
        self.desired_tx().max(self.far.map_or(Duration::ZERO, |far| micros(far.required_min_rx_us)))
    }

    fn detect_mult(&self) -> u8 {
        self.shortened_mult().unwrap_or_else(|| self.plain_mult())
    }

    /// A neighbour that answers no poll proves our direction only by not missing us, so it has to
    /// miss us within our own detection time. It then gets more keepalives than it asked for.
    fn shortened_mult(&self) -> Option<u8> {
        self.polling.filter(|polling| !polling.answers)?;
        let fits = self.own_detection().as_micros() / self.interval().as_micros();
        u8::try_from(fits).ok().filter(|fits| (1..self.plain_mult()).contains(fits))
    }

    fn plain_mult(&self) -> u8 {
        let usual = || {
            ((SLOW * 3).as_micros() as u64 / self.interval().as_micros() as u64).clamp(3, 255) as u8
        };
        match self.settings {
            Bfd { detect_mult: Some(mult @ 1..), desired_min_tx_interval: Some(_), .. } => mult,
            Bfd { desired_min_tx_interval: Some(_), .. } => 3,
            Bfd { detect_mult, .. } => usual().max(detect_mult.unwrap_or(0)),
        }
    }
}

fn micros(count: u32) -> Duration {
    Duration::from_micros(count.into())
}
