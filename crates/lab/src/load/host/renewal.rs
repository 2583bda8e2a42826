//! After a rollover, watches for the moment when every flow has a path under the new TRC.

use tessa_check::history::{Nanos, SECOND};
use tessa_clock::{Clock, Wall};
use tessa_endpoint::{Driver, Path};
use tessa_trust::TrustStore;
use tessa_wire::Isd;

use super::pen::Pen;
use crate::load::duty::Duty;
use crate::load::note::Note;

/// The rollovers that some flow has not caught up with.
#[derive(Default)]
pub struct Renewal {
    watched: Vec<Rollover>,
    next: Nanos,
}

struct Rollover {
    index: usize,
    isd: Isd,
    serial: u64,
    /// How many of the outgoing flows, from the first on, have caught up.
    renewed: usize,
}

const EVERY: Nanos = SECOND / 50;

impl Renewal {
    /// The event at `index` gives the domain a TRC with this serial number.
    pub fn expect(&mut self, index: usize, isd: Isd, serial: u32) {
        self.watched.push(Rollover { index, isd, serial: serial.into(), renewed: 0 });
    }

    /// Looks again if it is time, and returns when to look next.
    #[inline]
    pub fn check(
        &mut self,
        t: Nanos,
        clock: &Clock,
        duty: &Duty,
        driver: &Driver,
        pen: &mut Pen,
    ) -> Nanos {
        if !self.watched.is_empty() && t >= self.next {
            self.next = t + EVERY;
            let wall = clock.now().wall;
            for rollover in &mut self.watched {
                let behind = duty.outgoing[rollover.renewed..].iter().position(|out| {
                    let paths = driver.paths(out.route.local, out.route.peer_address());
                    let trust = driver.known().trust();
                    out.reachable
                        && !paths.is_some_and(|paths| {
                            paths.iter().any(|path| rollover.covers(path, trust, wall))
                        })
                });
                rollover.renewed =
                    behind.map_or(duty.outgoing.len(), |behind| rollover.renewed + behind);
            }
            for Rollover { index, .. } in
                self.watched.extract_if(.., |r| r.renewed == duty.outgoing.len())
            {
                pen.note(t, &Note::Renewed { index });
            }
        }
        if self.watched.is_empty() { Nanos::MAX } else { self.next }
    }
}

impl Rollover {
    /// Whether the new TRC vouches for every signature on the path that comes from its domain.
    fn covers(&self, path: &Path, trust: &TrustStore, now: Wall) -> bool {
        path.segments().all(|segment| {
            let Some(segment) = tessa_check::Segment::parse(segment.bytes()) else { return false };
            segment.signers().filter(|(name, _)| name.domain() == self.isd).all(|(name, key_id)| {
                let trc = trust.vouching_trc(tessa_wire::IsdAs(name.0), key_id, now);
                trc.is_some_and(|trc| trc.serial >= self.serial)
            })
        })
    }
}
