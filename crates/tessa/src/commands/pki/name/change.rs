//! Changes one slot, starting from the last confirmed change. A [`Claim`] says how that holds when commands meet.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tessa_clock::{Clock, Wall};
use tessa_proto::tessa::names::Scope;
use tessa_trust::names::{Bic, Claim, Entry, Says, Services, Slot, Source, Witnesses};
use tessa_wire::{Isd, IsdAs};

use super::replicas::{self, Held, Reading};
use super::{NO_COPY, Net, lock};

/// How long a command goes on while others keep getting ahead of it.
const PATIENCE: Duration = Duration::from_secs(30);
/// A date's last nanoseconds are its root holder's place, so that no two claim the same.
const PLACES: u64 = 1000;

const UNCHANGED: &str = "nothing was changed";
pub const IN_DOUBT: &str = "the change may or may not hold, so run the command again";

/// A locked folder, and all that it and a majority of its replicas know.
pub struct Known<'a> {
    pub net: &'a Net,
    pub me: IsdAs,
    pub held: Held,
    saved: Vec<Entry>,
    /// The services as the operator has published them.
    pub said: Option<Entry>,
    pub now: Wall,
    /// Whether this command has handed an entry over, so that what it reads may be its own work.
    pub has_tried: bool,
    /// Whether its claims end the wait for former root holders.
    pub takes_over: bool,
    _lock: tessa_disk::Lock,
}

impl Known<'_> {
    pub fn open(net: &Net) -> Result<Known<'_>> {
        let _lock = lock(&net.dir, false).with_context(|| net.dir.display().to_string())?;
        let (me, now) =
            (tessa_config::Member::load(&net.dir)?.topology.isd_as, Clock::system().now().wall);
        let (saved, said) = (net.folder().names()?, net.folder().said_services()?);
        let held = Held::new(net.installed(now)?);
        Ok(Known { net, me, held, saved, said, now, has_tried: false, takes_over: false, _lock })
    }

    /// Puts in force the entry that `plan` makes for a date. It is asked again whenever more is known.
    pub fn change(
        &mut self,
        slot: Slot,
        plan: impl Fn(&Known, Wall) -> Result<(Entry, Claim)>,
    ) -> Result<Entry> {
        let began = Instant::now();
        for lost in 1.. {
            let round = Instant::now();
            if let Some(entry) = self.try_once(slot, &plan)? {
                self.net.folder().merge_names(self.held.table.kept_by(self.me)).context(NO_COPY)?;
                return Ok(entry);
            }
            let left = PATIENCE.saturating_sub(began.elapsed());
            if left.is_zero() {
                break;
            }
            thread::sleep((round.elapsed() * 2 * lost).mul_f64(fastrand::f64()).min(left));
        }
        anyhow::bail!("{}: other commands keep changing the names", self.outcome())
    }

    /// `None` if another command has got ahead.
    fn try_once(
        &mut self,
        slot: Slot,
        plan: impl Fn(&Known, Wall) -> Result<(Entry, Claim)>,
    ) -> Result<Option<Entry>> {
        let claimed = self.read(slot, Scope::Member)?;
        if slot.is_of_bic() {
            self.restore_bics()?;
        }
        let at = self.next_date(slot, claimed);
        let is_staked = replicas::stake(self.net, &plan(self, at)?.1, self.takes_over)
            .context(self.outcome())?;
        let before = self.scope(slot, Scope::BeforeMove);
        if !is_staked || self.read(slot, before)? > at || self.last_date(slot) >= at {
            return Ok(None);
        }
        let (entry, _) = plan(self, at)?;
        let Held { table, trust } = &self.held;
        table.check_share(&entry).context(self.outcome())?;
        table.clone().add(&entry, Source::Anywhere, trust, self.now).context(self.outcome())?;
        self.has_tried = true;
        let handed = replicas::hand_over(self.net, std::slice::from_ref(&entry));
        let after = if handed.is_ok() { self.scope(slot, Scope::AfterMove) } else { Scope::Member };
        if self.read(slot, after)? > at {
            return Ok(None);
        }
        handed.context(IN_DOUBT).map(|()| Some(entry))
    }

    /// A BIC's first gift takes it from nobody.
    fn scope(&self, slot: Slot, of_move: Scope) -> Scope {
        match (slot.is_of_bic(), self.last(slot)) {
            (false, _) => Scope::Member,
            (true, None) => Scope::Domain,
            (true, Some(_)) => of_move,
        }
    }

    /// Hands over the folder's BICs that the replicas lack. They may have lost their disks.
    fn restore_bics(&self) -> Result<()> {
        let (mut table, trust) = (self.held.table.clone(), &self.held.trust);
        let mut lost = self.saved.clone();
        lost.retain(|it| {
            it.slot().is_of_bic() && table.add(it, Source::Anywhere, trust, self.now) == Ok(true)
        });
        if lost.is_empty() {
            return Ok(());
        }
        replicas::hand_over(self.net, &lost).context(self.outcome())
    }

    /// Learns what the replicas hold, and returns the latest date that is claimed.
    fn read(&mut self, slot: Slot, scope: Scope) -> Result<Wall> {
        let Reading { claimed, decided } =
            self.held.read(self.net, slot, scope).context(self.outcome())?;
        self.now = Clock::system().now().wall;
        let start = if slot.is_of_bic() { self.last(slot) } else { self.list() };
        ensure!(
            start.map_or(Wall(0), Entry::decided_at) >= decided,
            "{}: the replicas hold a later change, which cannot be verified; see their /health",
            self.outcome()
        );
        Ok(claimed)
    }

    fn outcome(&self) -> &'static str {
        if self.has_tried { IN_DOUBT } else { UNCHANGED }
    }

    fn entries(&self, slot: Slot) -> impl Iterator<Item = &Entry> {
        self.saved.iter().filter(move |it| it.slot() == slot).chain(self.held.table.get(slot))
    }

    pub fn last(&self, slot: Slot) -> Option<&Entry> {
        self.entries(slot).max_by_key(|it| it.decided_at())
    }

    fn last_date(&self, slot: Slot) -> Wall {
        self.last(slot).map_or(Wall(0), Entry::decided_at)
    }

    /// One after all that are known, whatever the clock says.
    fn next_date(&self, slot: Slot, claimed: Wall) -> Wall {
        let witnesses = Witnesses::of(self.me.isd(), &self.held.trust, self.now);
        let place = witnesses.all().iter().position(|&it| it == self.me).unwrap_or(0);
        let latest = self.now.max(claimed).max(self.last_date(slot));
        Wall((latest.0 / PLACES + 1) * PLACES + place as u64)
    }

    pub fn owner(&self, isd: Isd, bic: Bic) -> Option<IsdAs> {
        match self.last(Slot::of_bic(isd, bic))?.says() {
            Says::Owner(_, owner) => *owner,
            Says::Services(_) => None,
        }
    }

    /// The last list, but for one that may be the word of a revoked key's thief.
    pub fn list(&self) -> Option<&Entry> {
        let is_sound = |it: &&Entry| !it.is_by_revoked_key(&self.held.trust);
        let sound = self.entries(Slot::of_member(self.me)).filter(is_sound);
        self.said.iter().chain(sound).max_by_key(|it| it.decided_at())
    }

    pub fn services(&self) -> Services {
        self.list().and_then(Entry::services).cloned().unwrap_or_default()
    }
}
