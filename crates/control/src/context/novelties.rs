//! When the cores last had something new to serve, so that a cached set is compared with its source only after that.
//!
//! Each core dates the [novelties](tessa_store::Store::take_novelties) on its own shelves. The dates travel with the
//! reports, and the latest wins, so a server that has not listened for a while misses none.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_path::set::SetKind;
use tessa_proto::tessa::links::Novelties as Message;
use tessa_store::Shelf;
use tessa_wire::Isd;

/// The oldest that a served set may be, counted from its source through every cache. Age can only hide newer
/// segments: expiry, trust and links are judged at each answer.
pub(crate) const MAX_AGE: Duration = Duration::from_secs(3_600);

#[derive(Default)]
pub(crate) struct Novelties {
    /// By the domain of the segment's origin. Core segments are those that end in the own domain.
    down: BTreeMap<Isd, Mono>,
    core: BTreeMap<Isd, Mono>,
    /// When some core last answered that does not tell of its own, so that anything may have been new.
    untold: Option<Mono>,
}

impl Novelties {
    /// This replica's own shelf has one.
    pub fn on_own(&mut self, shelf: Shelf, origin: Isd, now: Mono) {
        match shelf {
            Shelf::Down => drop(self.down.insert(origin, now)),
            Shelf::Core => drop(self.core.insert(origin, now)),
            Shelf::Up | Shelf::Beacon => {}
        }
    }

    /// Takes what an answer has said `at` that time, of the domains that `are_known`.
    pub fn on_told(
        &mut self,
        told: Option<&Message>,
        is_own_domain: bool,
        are_known: impl Fn(Isd) -> bool,
        at: Mono,
    ) {
        let Some(told) = told else { return self.untold = self.untold.max(Some(at)) };
        let date = |age_ms: u32| at - Duration::from_millis(age_ms.into());
        let merge = |dates: &mut BTreeMap<Isd, Mono>, ages: &BTreeMap<u32, u32>| {
            for (&isd, &age_ms) in ages {
                if let Some(isd) = Isd::try_from(isd).ok().filter(|&it| are_known(it)) {
                    let latest = dates.entry(isd).or_default();
                    *latest = date(age_ms).max(*latest);
                }
            }
        };
        merge(&mut self.down, &told.down_ms);
        if is_own_domain {
            merge(&mut self.core, &told.core_ms);
        }
        self.untold = self.untold.max(told.untold_ms.map(date));
    }

    /// Ages are rounded up, or dates would creep forward as they pass to and fro.
    pub fn to_tell(&self, now: Mono) -> Message {
        let age_ms = |at: Mono| (now - at < MAX_AGE).then(|| (now - at).as_millis() as u32 + 1);
        let ages = |dates: &BTreeMap<Isd, Mono>| {
            dates.iter().filter_map(|(&isd, &at)| Some((isd.into(), age_ms(at)?))).collect()
        };
        let untold_ms = self.untold.and_then(age_ms);
        Message { down_ms: ages(&self.down), core_ms: ages(&self.core), untold_ms }
    }

    /// The last that a set of this kind may have had.
    pub fn last_in(&self, kind: SetKind) -> Option<Mono> {
        let own = match kind {
            SetKind::Up => None,
            SetKind::Down(network) => self.down.get(&network.isd()),
            SetKind::Core(isd) => self.core.get(&isd),
            SetKind::Origin(core) => self.core.get(&core.isd()),
        };
        own.copied().max(self.untold)
    }
}

#[cfg(test)]
mod tests {
    use tessa_wire::IsdAs;

    use super::*;

    fn at(seconds: u64) -> Mono {
        Mono::START + Duration::from_secs(seconds)
    }

    #[test]
    fn a_date_concerns_one_domains_sets_and_never_creeps_forward() {
        let (mut core, mut near, mut far): (Novelties, Novelties, Novelties) = Default::default();
        core.on_own(Shelf::Down, 1, at(5));
        core.on_own(Shelf::Core, 2, at(6));
        for second in 10..20 {
            near.on_told(Some(&core.to_tell(at(second))), true, |_| true, at(second));
            core.on_told(Some(&near.to_tell(at(second))), true, |_| true, at(second));
            far.on_told(Some(&core.to_tell(at(second))), false, |_| true, at(second));
        }
        let (down, early) = (SetKind::Down(IsdAs::new(1, 7)), Duration::from_millis(1));
        assert_eq!([core.last_in(down), near.last_in(down)], [Some(at(5)), Some(at(5) - early)]);
        assert_eq!(far.last_in(down), near.last_in(down));
        assert_eq!(near.last_in(SetKind::Core(2)), Some(at(6) - early));
        assert_eq!([far.last_in(SetKind::Core(2)), near.last_in(SetKind::Core(1))], [None; 2]);
    }

    #[test]
    fn behind_a_core_of_an_earlier_release_every_set_may_be_new() {
        let (mut core, mut member): (Novelties, Novelties) = Default::default();
        core.on_told(None, false, |_| true, at(5));
        member.on_told(Some(&core.to_tell(at(6))), true, |_| true, at(6));
        assert!(member.last_in(SetKind::Core(3)) > Some(at(4)));
    }
}
