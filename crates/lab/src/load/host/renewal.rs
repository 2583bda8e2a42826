//! After a rollover, watches for the moment when every flow has a path under the new TRC.

use foldhash::{HashMap, HashSet};
use tessa_check::history::{Nanos, SECOND};
use tessa_clock::{Clock, Wall};
use tessa_endpoint::{Driver, Path};
use tessa_trust::TrustStore;
use tessa_wire::{Isd, IsdAs};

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

const EVERY: Nanos = SECOND / 20;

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
                // A host's flows share their paths, and their paths share most signers.
                let (mut sets, mut signers) = (HashSet::default(), HashMap::default());
                let trust = driver.known().trust();
                let behind = duty.outgoing[rollover.renewed..].iter().position(|out| {
                    let paths = driver.paths(out.route.local, out.route.peer_address());
                    let covered = |path| rollover.covers(path, trust, wall, &mut signers);
                    out.reachable
                        && paths.is_none_or(|paths| {
                            sets.insert(paths.as_ptr()) && !paths.iter().any(covered)
                        })
                });
                rollover.renewed =
                    behind.map_or(duty.outgoing.len(), |behind| rollover.renewed + behind);
            }
            for Rollover { index, .. } in
                self.watched.extract_if(.., |r| r.renewed == duty.outgoing.len())
            {
                pen.note(t, Note::Renewed { index });
            }
        }
        if self.watched.is_empty() { Nanos::MAX } else { self.next }
    }
}

impl Rollover {
    /// Whether the new TRC vouches for every signature on the path that comes from its domain, or
    /// the path expires within the grace period and so needs no replacement.
    fn covers<'a>(
        &self,
        path: &'a Path,
        trust: &TrustStore,
        now: Wall,
        signers: &mut HashMap<(IsdAs, &'a [u8]), bool>,
    ) -> bool {
        let trc = trust.trcs(self.isd).iter().find(|trc| trc.id().serial == self.serial);
        if trc.is_some_and(|trc| path.expiry() <= trc.payload().replaces_at()) {
            return true;
        }
        path.segments().all(|segment| {
            let mut inside =
                segment.hops().iter().enumerate().filter(|(_, hop)| hop.isd_as.isd() == self.isd);
            inside.all(|(place, hop)| {
                *signers.entry((hop.isd_as, segment.key_id(place))).or_insert_with_key(
                    |(name, key_id)| {
                        trust
                            .vouching_trc(*name, key_id, now)
                            .is_some_and(|trc| trc.serial >= self.serial)
                    },
                )
            })
        })
    }
}
