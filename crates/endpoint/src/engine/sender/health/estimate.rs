//! Which links lose a host's packets, by the losses and acks of all its peers.
//!
//! A loss does not say which part of its path is at fault. So the latest losses are kept, and their blame
//! is shared out afresh as more becomes known: each part takes a share by its rate of loss, which follows
//! from its shares. That is expectation maximisation. A sound link beside a hostile one is thus acquitted
//! in hindsight, by its acks elsewhere. Shiryaev's test then turns a part's record into the odds that
//! it has turned hostile.

use tessa_clock::{Budget, Mono};
use tessa_underlay::prefetch;

use super::loss_score::LossScore;
use super::weighing::{Weighed, Weighing};
use crate::engine::sender::paths::{PartId, PathKey, Sketch, entry};
use crate::engine::sender::recovery::slot;
use crate::engine::sender::tuning::{
    AFTERMATH, CLEARED, FORGOTTEN, HEAVY, HEAVY_SCORE, ONSET, PROOF, STRAY, TOGETHER, WEIGHED,
    WEIGHINGS,
};

/// Whether a packet of `size` shows that one as large as `lost` would pass. The same piece is up to
/// eight hops' fields smaller on another path.
pub(super) fn speaks_for(size: u16, lost: u16) -> bool {
    size >= lost.saturating_sub(8 * 12)
}

/// How many acks bring down these odds.
fn owed(odds: f32) -> u32 {
    if odds > CLEARED { ((CLEARED / odds).log(1.0 - HEAVY).ceil() as u32).min(PROOF) } else { 0 }
}

/// The acked packets that have crossed a part. Those that left together count once.
#[derive(Clone, Copy, Default)]
struct Acks {
    count: u32,
    /// The slot in which the latest left, and a bit for that and each earlier slot that has had one.
    latest: u64,
    slots: u128,
    /// The share of the latest that have not counted. As many of its losses must not.
    skipped: f32,
}

impl Acks {
    fn add(&mut self, sent: Mono) {
        let ahead = slot(sent).saturating_sub(self.latest);
        self.slots = self.slots.unbounded_shl(ahead.min(128) as u32);
        self.latest += ahead;
        let bit = 1u128.unbounded_shl((self.latest - slot(sent)).min(128) as u32);
        let counts = bit & !self.slots != 0;
        self.count = self.count.saturating_add(counts.into());
        self.skipped =
            (self.skipped + (f32::from(!counts) - self.skipped) / PROOF as f32).max(f32::EPSILON);
        self.slots |= bit;
    }

    /// The count of those that left before a packet.
    fn before(&self, sent: Mono) -> u32 {
        let since = (self.latest + 1).saturating_sub(slot(sent)).min(128) as u32;
        self.count - (self.slots & !u128::MAX.unbounded_shl(since)).count_ones()
    }
}

/// What acks change of one part, in one cache line.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Account {
    acks: Acks,
    loss_score: LossScore,
    /// The smallest of its lost packets.
    size: u16,
    /// Its place among the accused.
    accused: Option<u16>,
    /// It stands for several links, and fails whole or not at all. So each ack counts eight times.
    is_whole: bool,
}

const _: () = assert!(size_of::<Account>() == 64);

/// A part that had losses at the last weighing.
struct Accused {
    part: PartId,
    /// That it is hostile, or some part that no packet has told from it.
    odds: f32,
    /// Its largest share of any loss.
    share: f32,
    convicted_at: Option<Mono>,
}

/// What the last weighing has found of a part.
#[derive(Clone, Copy, Default)]
pub(super) struct Verdict {
    /// The chance that it is hostile. Those that no packet has told apart share it.
    pub guilt: f32,
    /// How many more acks it takes until nothing speaks against it.
    pub owed: u32,
}

struct Loss {
    path: PathKey,
    sent: Mono,
    size: u16,
    /// What it has added to the strays.
    surprise: f32,
    /// The part with the largest share of it.
    culprit: Option<PartId>,
    blames: Vec<Blame>,
    /// Their parts, and those that it has been cleared of.
    parts: Sketch,
}

struct Blame {
    part: PartId,
    /// The part's acks before the loss.
    acks: u32,
    /// The odds that it has been hostile ever since.
    odds: f32,
}

/// One host's estimate.
pub(super) struct Estimate {
    /// In the order in which they left. Neither one path nor one culprit can crowd out the rest.
    losses: Vec<Loss>,
    /// All by part. Acks are counted only for those that are watched, since they have had a loss.
    accounts: Vec<Account>,
    is_watched: Vec<bool>,
    verdicts: Vec<Verdict>,
    /// When the latest packet left that it may have lost.
    lost_at: Vec<Mono>,
    /// The share of the latest packets that were lost with no known cause.
    strays: f32,
    /// When the blame was last shared out, unless the losses have changed since.
    weighed_at: Option<Mono>,
    accused: Vec<Accused>,
    work: Budget,
    swept_at: Mono,
    /// How often a part has been convicted. A peer that has not seen the latest looks at its path.
    pub convictions: u32,
}

impl Default for Estimate {
    fn default() -> Estimate {
        Estimate {
            losses: Vec::new(),
            accounts: Vec::new(),
            is_watched: Vec::new(),
            verdicts: Vec::new(),
            lost_at: Vec::new(),
            strays: 0.0,
            weighed_at: None,
            accused: Vec::new(),
            work: WEIGHINGS,
            swept_at: Mono(0),
            convictions: 0,
        }
    }
}

impl Estimate {
    /// A packet has been lost on one of these `parts`. Returns whether it counts: those that leave
    /// together on one path do so once.
    pub fn blame(&mut self, path: PathKey, parts: &[PartId], sent: Mono, size: u16) -> bool {
        let on_path = || self.losses.iter().enumerate().filter(|it| it.1.path == path);
        if on_path().any(|it| slot(it.1.sent) == slot(sent)) {
            return false;
        }
        let oldest = on_path().rev().nth(WEIGHED / 16).map(|it| it.0);
        if let Some(place) = oldest.or_else(|| self.least_needed()) {
            self.remove(place);
        }
        let known: f32 = parts.iter().map(|&id| self.guilt(id)).sum();
        let surprise = (1.0 - known).max(0.0) * STRAY.0 / 2.0;
        self.strays += surprise;
        let misses = parts.iter().map(|&id| self.loss_score(id).misses).max().unwrap_or(0);
        let blame = |&part: &PartId| {
            let account = self.watch(part);
            // Beside a part that passes nothing, a loss says nothing.
            account
                .loss_score
                .miss(sent, misses.saturating_sub(account.loss_score.misses) >= HEAVY_SCORE);
            let acks = account.acks.before(sent);
            self.lost_at[part as usize] = self.lost_at[part as usize].max(sent);
            Blame { part, acks, odds: ONSET }
        };
        let (culprit, blames) = (parts.last().copied(), parts.iter().map(blame).collect());
        let loss =
            Loss { path, sent, size, surprise, culprit, blames, parts: parts.iter().collect() };
        self.losses.insert(self.losses.partition_point(|it| it.sent <= sent), loss);
        self.weighed_at = None;
        true
    }

    /// Takes a part for a router, a network or a border. Else it would be the simplest explanation of
    /// any two of its links that lose packets, and its sound ones would be left too.
    pub fn fails_whole(&mut self, part: PartId) {
        self.watch(part).is_whole = true;
    }

    /// If no more losses fit: the oldest of the part that takes the blame for most.
    fn least_needed(&self) -> Option<usize> {
        if self.losses.len() < WEIGHED {
            return None;
        }
        let mut culprits = Vec::from_iter(self.losses.iter().map(|it| it.culprit).zip(0..));
        culprits.sort_unstable();
        let groups = culprits.chunk_by(|a, b| a.0 == b.0);
        groups.min_by_key(|it| (WEIGHED - it.len(), it[0].1)).map(|it| it[0].1)
    }

    fn watch(&mut self, part: PartId) -> &mut Account {
        *entry(&mut self.is_watched, part) = true;
        entry(&mut self.verdicts, part);
        entry(&mut self.lost_at, part);
        entry(&mut self.accounts, part)
    }

    fn remove(&mut self, place: usize) -> Loss {
        self.weighed_at = None;
        self.losses.remove(place)
    }

    /// Takes back the losses that `is_false` picks by their path and time.
    pub fn withdraw(&mut self, is_false: impl Fn(PathKey, Mono) -> bool) {
        while let Some(place) = self.losses.iter().rposition(|it| is_false(it.path, it.sent)) {
            let loss = self.remove(place);
            self.strays = (self.strays - loss.surprise).max(0.0);
            loss.blames.iter().for_each(|it| self.accounts[it.part as usize].loss_score.remit());
        }
    }

    /// A part has been reported down, so it alone takes the blame for what it has lately lost.
    pub fn explain(&mut self, part: PartId, now: Mono) {
        for loss in self
            .losses
            .iter_mut()
            .filter(|it| now - it.sent < AFTERMATH && it.blame_of(part).is_some())
        {
            let others = loss.blames.iter().filter(|it| it.part != part);
            others.for_each(|it| self.accounts[it.part as usize].loss_score.remit());
            loss.blames.retain(|it| it.part == part);
            loss.culprit = Some(part);
            self.weighed_at = None;
        }
    }

    /// A part has been signed up again, which is as good as a proof.
    pub fn clear(&mut self, part: PartId) {
        if let Some(account) = self.accounts.get_mut(part as usize) {
            account.acks.count = account.acks.count.saturating_add(PROOF);
            account.loss_score = LossScore::default();
            self.weighed_at = None;
        }
    }

    /// A packet has crossed all these `parts`.
    #[inline]
    pub fn credit(&mut self, parts: &[PartId], sent: Mono, size: u16) {
        // Numbers that fade without end become slow to compute with.
        self.strays = (self.strays * (1.0 - STRAY.0 / 2.0)).max(f32::EPSILON);
        for &part in parts {
            if self.account(part).is_some_and(|it| speaks_for(size, it.size)) {
                self.accounts[part as usize].acks.add(sent);
            }
        }
    }

    /// Takes an ack off the loss scores of these `parts`. They count every loss, so also acks that come together.
    #[inline]
    pub fn repay(&mut self, parts: &[PartId], sent: Mono, size: u16) {
        for &part in parts {
            let counts = |it: &Account| {
                speaks_for(size, it.size) && slot(sent) != slot(it.loss_score.passed)
            };
            if self.account(part).is_some_and(counts) {
                self.accounts[part as usize].loss_score.pass(sent);
            }
        }
    }

    /// Starts loading the account of a part, if it has one.
    #[inline]
    pub fn prefetch(&self, part: PartId) {
        self.account(part).into_iter().for_each(prefetch);
    }

    /// Forgets what is old.
    pub fn age(&mut self, now: Mono) {
        if now - self.swept_at < AFTERMATH {
            return;
        }
        self.swept_at = now;
        while self.losses.first().is_some_and(|it| now - it.sent > FORGOTTEN) {
            self.remove(0);
        }
        for (id, is_watched) in self.is_watched.iter_mut().enumerate() {
            if *is_watched && now - self.lost_at[id] > FORGOTTEN {
                (*is_watched, self.accounts[id], self.verdicts[id], self.lost_at[id]) =
                    Default::default();
            }
        }
    }

    /// Brings the estimate up to date, unless a storm of timeouts has used up the time for that.
    pub fn weigh(&mut self, now: Mono) {
        if self.weighed_at.is_some_and(|at| now - at < TOGETHER)
            || self.work.ready_at(self.losses.len()) > now
        {
            return;
        }
        self.work.spend(self.losses.len(), now);
        self.weighed_at = Some(now);
        self.losses.iter().for_each(|it| prefetch(&it.blames[..]));
        let convicted = self.dismiss();
        let is_cleared = |it: &Blame| self.accounts[it.part as usize].since(it) >= PROOF;
        self.losses.retain(|loss| !loss.blames.iter().all(is_cleared));
        let weighed = self.accuse().finish(self.weight());
        for (part, at) in convicted {
            if let Some(place) = self.accounts[part as usize].accused {
                self.accused[usize::from(place)].convicted_at = Some(at);
            }
        }
        self.judge(weighed, now);
    }

    /// Takes back what the last weighing has found. Returns the parts that were convicted, and since when.
    fn dismiss(&mut self) -> Vec<(PartId, Mono)> {
        let dismiss = |it: Accused| {
            let account = &mut self.accounts[it.part as usize];
            (account.size, self.verdicts[it.part as usize]) = Default::default();
            account.accused.take().and(it.convicted_at).map(|at| (it.part, at))
        };
        self.accused.drain(..).filter_map(dismiss).collect()
    }

    /// Accuses each part that has a loss.
    fn accuse(&mut self) -> Weighing {
        let blames = self.losses.iter().map(|it| it.blames.len()).sum();
        let mut weighing = Weighing::with_room_for(self.losses.len(), blames);
        for loss in &self.losses {
            for blame @ &Blame { part, .. } in &loss.blames {
                let account = &mut self.accounts[part as usize];
                let place = *account.accused.get_or_insert_with(|| {
                    self.accused.push(Accused { part, odds: 0.0, share: 0.0, convicted_at: None });
                    account.size = u16::MAX;
                    weighing.accuse(1.0 - account.acks.skipped)
                });
                account.size = account.size.min(loss.size);
                weighing.blame(
                    place,
                    account.since(blame),
                    if account.is_whole { 8.0 } else { 1.0 },
                );
            }
            weighing.end_loss();
        }
        weighing
    }

    /// Notes what a weighing has found, and convicts by it.
    fn judge(&mut self, weighed: Weighed, now: Mono) {
        for (it, tally) in self.accused.iter_mut().zip(weighed.parts) {
            (it.odds, it.share) = (tally.odds, tally.share);
            self.verdicts[it.part as usize] = it.verdict(it.odds);
            if it.odds > 1.0 / HEAVY && it.convicted_at.is_none() {
                (it.convicted_at, self.convictions) = (Some(now), self.convictions.wrapping_add(1));
            }
            it.convicted_at.take_if(|_| it.odds < ONSET);
        }
        let mut found = weighed.shares.into_iter().zip(weighed.odds);
        for loss in &mut self.losses {
            let note = |(blame, (share, odds)): (&mut Blame, (f32, f32))| {
                blame.odds = odds;
                (share.to_bits(), blame.part)
            };
            let shares = loss.blames.iter_mut().zip(&mut found).map(note);
            loss.culprit = shares.max_by_key(|it| it.0).map(|it| it.1);
        }
    }

    /// Whether packets are lost by chance so often that one loss says little.
    pub fn is_noisy(&self) -> bool {
        self.strays > 2.0 * STRAY.0
    }

    /// How much likelier a loss is on a hostile part than by chance.
    pub fn weight(&self) -> f32 {
        HEAVY / self.strays.clamp(STRAY.0, STRAY.1)
    }

    #[inline]
    fn account(&self, part: PartId) -> Option<&Account> {
        self.is_watched.get(part as usize)?.then(|| &self.accounts[part as usize])
    }

    /// Whether a part has had a loss of late.
    #[inline]
    pub fn is_watched(&self, part: PartId) -> bool {
        self.account(part).is_some()
    }

    fn accused(&self, part: PartId) -> Option<&Accused> {
        Some(&self.accused[usize::from(self.account(part)?.accused?)])
    }

    #[inline]
    pub fn verdict(&self, part: PartId) -> Verdict {
        self.verdicts.get(part as usize).copied().unwrap_or_default()
    }

    /// The chance that a part is hostile.
    #[inline]
    pub fn guilt(&self, part: PartId) -> f32 {
        self.verdict(part).guilt
    }

    /// The verdict on a part, for its having been hostile ever since it lost a packet that left at `sent`.
    pub fn since(&self, part: PartId, sent: Mono) -> Verdict {
        let Some(accused) = self.accused(part).filter(|it| it.odds > CLEARED) else {
            return Verdict::default();
        };
        let later = &self.losses[self.losses.partition_point(|it| slot(it.sent) < slot(sent))..];
        let blame = later.iter().find_map(|it| it.blame_of(part));
        blame.map(|it| accused.verdict(it.odds)).unwrap_or_default()
    }

    pub fn loss_score(&self, part: PartId) -> LossScore {
        self.account(part).map(|it| it.loss_score).unwrap_or_default()
    }

    /// A count of a part's acks, which runs for as long as any loss on it is remembered.
    pub fn acks(&self, part: PartId) -> u32 {
        self.account(part).map_or(0, |it| it.acks.count)
    }

    /// The size that a packet needs to speak for all these `parts`.
    pub fn size(&self, parts: &[PartId]) -> u16 {
        parts.iter().filter_map(|&id| self.account(id)).map(|it| it.size).max().unwrap_or(0)
    }

    /// Since when a part has been taken for hostile. One loss is not enough for that.
    pub fn convicted_at(&self, part: PartId) -> Option<Mono> {
        self.accused(part)?.convicted_at
    }
}

impl Account {
    fn since(&self, blame: &Blame) -> u32 {
        self.acks.count - blame.acks
    }
}

impl Accused {
    fn verdict(&self, odds: f32) -> Verdict {
        Verdict { guilt: self.share * odds / (1.0 + odds), owed: owed(odds) }
    }
}

impl Loss {
    fn blame_of(&self, part: PartId) -> Option<&Blame> {
        self.parts.may_have(part).then(|| self.blames.iter().find(|it| it.part == part))?
    }
}

#[cfg(test)]
mod tests;
