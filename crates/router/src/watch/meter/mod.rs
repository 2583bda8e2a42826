//! Each link's loss in both directions, and its round trip.
//!
//! The two routers tell each other how many packets they have sent, so all traffic is the sample, and
//! forwarding does nothing more. A link with little traffic is topped up: with copies of each report, so that
//! a first loss comes soon, and after a loss with frequent reports, called *probes*, to learn the rate.
//! Only spare room is used for that: a line is *crowded*, and gets neither, while its reports wait in a queue.
//! None of this counts as a sign of life. journal/measuring-links.md has the alternatives.

mod report;
mod window;

use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_underlay::Outbox;

pub(crate) use self::report::Report;
pub use self::window::Loss;
use self::window::{Sample, WINDOW, Window};
use super::{Watch, Watched};
use crate::table::{Link, Table};

/// Reports leave with the first keepalives after each multiple of this on the wall clock, and so wake nobody.
const REPORT_EVERY_S: u64 = 2;
/// An idle link reports only once in so many of those periods, and copies then make up so many packets
/// since the last time. One that loses 2% thus shows it within 42 s, in 999 cases of 1,000.
const IDLE_PERIODS: u64 = 3;
const LEAST_PACKETS: u64 = 50;
/// A router probes at most so many links at a time, in turn, so trouble adds at most 400 packets a second.
const PROBE_EVERY: Duration = Duration::from_millis(25);
const PROBED_AT_ONCE: usize = 10;
/// A loss asks for probes for so long, and one request holds for so long.
const SUSPECT_FOR: Duration = Duration::from_secs(10);
const REQUEST_HOLDS: Duration = Duration::from_secs(5);
/// What goes missing so soon after our own socket's overflow is no reason for probes.
const OVERFLOW_EXPLAINS: Duration = Duration::from_secs(2);

/// What is known of one link to a neighbour.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Quality {
    /// Whether the neighbour's router takes part. One of 0.4, or of another make, does not.
    pub is_measured: bool,
    /// From the neighbour.
    pub incoming: Option<Loss>,
    /// To the neighbour, on its word.
    pub outgoing: Option<Loss>,
    /// The least of the last few.
    pub round_trip: Option<Duration>,
}

/// One link's reports.
#[derive(Clone, Debug, Default)]
pub(crate) struct Meter {
    run: u32,
    /// The far end's keepalives say that it takes reports.
    pub is_taken: bool,
    /// Its latest report, and when that came.
    far: Option<(Report, Mono)>,
    window: Window,
    round_trips: [Option<Duration>; 3],
    suspect_until: Mono,
    explained_until: Mono,
    /// Its latest report waited for longer than lies between two probes.
    is_crowded: bool,
    /// Our latest report, and the last period that has been seen to.
    told: Report,
    period: u64,
    /// The packets sent up to the link's last turn for copies.
    counted: u64,
}

/// A report as a forwarder found it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reported {
    pub link: usize,
    pub report: Report,
    pub arrived: Mono,
    /// The link's packets that came before it, and of which the watch has not been told yet.
    pub after: u64,
}

/// Whose turn it is to be probed, and when.
#[derive(Debug)]
pub(super) struct Probing {
    pub due: Mono,
    next: usize,
}

impl Probing {
    pub const NONE: Probing = Probing { due: Mono::NEVER, next: 0 };
}

impl Meter {
    pub fn new(run: u32) -> Meter {
        Meter { run, ..Meter::default() }
    }

    /// The link has gone down, or come up. A lossy one does that often, so the window stays.
    pub fn note_outage(&mut self) {
        self.window.note_outage();
    }

    fn hear(&mut self, report: Report, at: Mono, [packets, bytes_received]: [u64; 2]) {
        match self.far.filter(|(_, heard)| at - *heard < WINDOW) {
            Some((last, _)) if last.run == report.run && last.place() >= report.place() => return,
            Some((last, _)) if last.run == report.run => {}
            _ => (self.window, self.round_trips) = Default::default(),
        }
        let last = self.far.replace((report, at));
        if report.echo_run == self.run {
            self.round_trips.rotate_right(1);
            self.round_trips[0] =
                Some(Duration::from_micros(micros(at).saturating_sub(report.echo_us)));
        }
        let missing = report.sent.wrapping_sub(packets).cast_signed();
        let delay_us = micros(at).wrapping_sub(report.clock_us).cast_signed();
        // The last of a train has waited behind the others, which says nothing of other traffic.
        if last.is_none_or(|(last, _)| last.clock_us != report.clock_us) {
            self.is_crowded = self.window.wait_of(delay_us) > PROBE_EVERY;
        }
        if self.window.take(Sample { at, sent: report.sent, missing, delay_us, bytes_received })
            && at >= self.explained_until
        {
            self.suspect_until = at + SUSPECT_FOR;
        }
    }

    fn is_heard(&self) -> bool {
        self.far.is_some_and(|(report, _)| report.echo_run == self.run)
    }

    /// Whether the way to the far end may be topped up.
    fn has_room(&self) -> bool {
        self.far.is_none_or(|(report, _)| !report.is_crowded)
    }

    fn owes_probes(&self, now: Mono) -> bool {
        self.has_room()
            && self.far.is_some_and(|(report, at)| report.wants_probes && now < at + REQUEST_HOLDS)
    }

    fn report(&self, now: Mono, sent: u64) -> Report {
        let (far, heard) = self.far.unwrap_or((Report::default(), now));
        Report {
            run: self.run,
            sent,
            clock_us: micros(now),
            echo_run: far.run,
            echo_us: far.clock_us.wrapping_add((now - heard).as_micros() as u64),
            wants_probes: now < self.suspect_until,
            loss: self.window.loss,
            is_crowded: self.is_crowded,
        }
    }
}

fn micros(time: Mono) -> u64 {
    time.0 / 1000
}

impl Watched {
    pub fn quality(&self, now: Mono) -> Quality {
        let meter = &self.meter;
        let far = meter.far.filter(|(_, at)| self.is_reported_on() && now - *at < WINDOW);
        let far = far.map(|(report, _)| report);
        let round_trip = far.and(meter.round_trips.into_iter().flatten().min());
        Quality {
            is_measured: meter.is_taken,
            incoming: far.and(meter.window.loss),
            outgoing: far.and_then(|report| report.loss),
            round_trip: round_trip.or(self.session.round_trip()),
        }
    }

    fn is_reported_on(&self) -> bool {
        self.meter.is_taken && self.session.is_up()
    }

    fn next_report(&self, now: Mono) -> Report {
        self.meter.report(now, (self.packets_out + self.others_out).saturating_sub(self.unsent))
    }

    /// A lone report goes behind the packets that it counts, and shares their datagram. The last of
    /// several counts the others, so that their loss shows at once.
    fn send(&mut self, table: &Table, link: &Link, report: Report, copies: u64, out: &mut Outbox) {
        let last = Report { sent: report.sent + copies - 1, ..report };
        if copies == 1 {
            out.queue(link.route, |out| last.write(table, link, out));
        } else {
            out.queue_apart(link.route, copies as usize - 1, |out| report.write(table, link, out));
            out.queue_apart(link.route, 1, |out| last.write(table, link, out));
        }
        self.others_out += copies;
        self.meter.told = report;
    }
}

impl Watch {
    /// What is known of each of the router's own interfaces.
    pub fn qualities(&self, now: Mono) -> impl Iterator<Item = (tessa_wire::IfId, Quality)> {
        self.links().filter_map(move |(link, it)| Some((link.interface()?.id, it.quality(now))))
    }

    /// Call it before the watch [observes](Self::observe) the packets that came with the report.
    pub(crate) fn hear_report(&mut self, Reported { link, report, arrived, after }: Reported) {
        let link = &mut self.links[link];
        // The first comes with the keepalive that brings the link up, and shows its delay before any load.
        if link.meter.is_taken {
            let received = [link.packets_in + link.others_in + after, link.bytes_in];
            link.meter.hear(report, arrived, received);
            if report.wants_probes {
                self.probing.due = self.probing.due.min(arrived + PROBE_EVERY);
            }
            self.suspect_until = self.suspect_until.max(link.meter.suspect_until);
        }
    }

    /// Whether any link misses packets, so that overflows of the router's own sockets matter.
    pub(crate) fn has_suspects(&self, now: Mono) -> bool {
        now < self.suspect_until
    }

    /// A socket of the router's own had no room for what came.
    pub fn overflowed(&mut self, now: Mono, socket: usize) {
        if let Some(link) = self.table.link_at(socket).or(self.table.lane_link(socket)) {
            let meter = &mut self.links[link].meter;
            (meter.suspect_until, meter.explained_until) = (now, now + OVERFLOW_EXPLAINS);
            meter.window.overflowed();
        }
    }

    /// Sends the reports that are due, or that have news.
    pub(super) fn send_reports(&mut self, now: Now, out: &mut Outbox) {
        let period = now.wall.as_secs() / REPORT_EVERY_S;
        let gist = |it: Report| {
            (it.wants_probes, it.is_crowded, it.loss.is_some_and(|loss| loss.is_lossy))
        };
        let links = self.table.links.iter().zip(&mut self.links);
        for (link, watched) in links.filter(|(_, it)| it.is_reported_on()) {
            let (report, meter) = (watched.next_report(self.present), &mut watched.meter);
            let mut copies = 0;
            if std::mem::replace(&mut meter.period, period) != period {
                let lacking =
                    LEAST_PACKETS.saturating_sub(report.sent.saturating_sub(meter.counted));
                // Links take turns, so that a router's copies come in smaller bursts.
                let has_turn = (period + u64::from(meter.run)).is_multiple_of(IDLE_PERIODS);
                if !meter.has_room() {
                    copies = 1;
                } else if has_turn {
                    (copies, meter.counted) = (lacking.max(1), report.sent + lacking);
                } else if lacking == 0 || report.wants_probes || !meter.is_heard() {
                    copies = 1;
                }
            }
            if copies > 0 || gist(report) != gist(meter.told) {
                watched.send(&self.table, link, report, copies.max(1), out);
            }
        }
    }

    /// Sends the probes that are due.
    pub(super) fn send_probes(&mut self, now: Mono, out: &mut Outbox) {
        if now < self.probing.due {
            return;
        }
        let (count, mut probed) = (self.links.len(), 0);
        for at in (self.probing.next..).take(count).map(|at| at % count) {
            let watched = &mut self.links[at];
            if probed < PROBED_AT_ONCE && watched.is_reported_on() && watched.meter.owes_probes(now)
            {
                let report = watched.next_report(self.present);
                watched.send(&self.table, &self.table.links[at], report, 1, out);
                (probed, self.probing.next) = (probed + 1, at + 1);
            }
        }
        self.probing.due =
            if probed > 0 { now + PROBE_EVERY + self.extra_wait } else { Mono::NEVER };
    }
}
