//! Why a CA has gone on to a member's next key on its own, and when it goes back.
//!
//! A chain for a later key shows that another CA has retired the earlier ones. But the thief of a root's
//! or a CA's key can make one too, and once that is known only the member can say which key it uses.
//! `journal/bugs/tr-46-thief-certifies-a-next-key.md` has the other rules that were tried.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessa_clock::Wall;
use tessa_proto::tessa::trust::{LeftKey, MemberMoves};
use tessa_trust::{Announcement, Chain, Enrolment, FormatError, Material, MaterialId, PublicKey};
use tessa_wire::IsdAs;

/// How long an announcement stands: until the member's next, with one lost.
const STANDS_FOR: Duration = Duration::from_secs(150);
/// How long a member that does use the later key has to say so, since the earlier one may have been
/// stolen too. New roots reach it within 2 s, and it announces half a second after that.
pub const PATIENCE: Duration = Duration::from_secs(3);

/// What has moved one member's entry on from the register's.
#[derive(Default)]
pub struct Moves {
    /// The keys that it has left and that the member may still use, oldest first, each with the chains
    /// that showed it to be retired.
    left: Vec<(PublicKey, Vec<Chain>)>,
    /// When the member last announced the first of them.
    announced: Option<Wall>,
    /// Since when all has spoken for going back.
    doubted_since: Option<Wall>,
    /// The chains that it has gone back from.
    void: BTreeSet<MaterialId>,
}

impl Moves {
    /// What is to outlast a restart, if anything. The causes leave the store once they are discredited.
    pub fn save(&self) -> Option<MemberMoves> {
        let left = self.left.iter().map(|(key, causes)| LeftKey {
            key: key.spki().into(),
            causes: causes.iter().map(|it| Material::Chain(it.clone()).encode()).collect(),
        });
        let void = MaterialId::join(self.void.iter().copied());
        (self.extent() != [0, 0]).then(|| MemberMoves { left: left.collect(), void })
    }

    /// Changes whenever that does.
    pub fn extent(&self) -> [usize; 2] {
        [self.left.len(), self.void.len()]
    }

    pub fn from_saved(saved: &MemberMoves) -> Result<Moves, FormatError> {
        let mut moves =
            Moves { void: MaterialId::split(&saved.void).collect(), ..Moves::default() };
        for LeftKey { key, causes } in &saved.left {
            let causes = causes.iter().map(|raw| match Material::decode(raw)? {
                Material::Chain(chain) => Ok(chain),
                _ => Err(FormatError::Rule("a CA moves on only for a chain")),
            });
            moves.left.push((PublicKey::from_spki(key)?, causes.collect::<Result<_, _>>()?));
        }
        Ok(moves)
    }

    /// [`Enrolment::catch_up`], noting why. A revoked key is left for good.
    pub fn catch_up(
        &mut self,
        entry: &mut Enrolment,
        chains: &[Chain],
        is_revoked: impl Fn(&PublicKey) -> bool,
    ) {
        self.announced.take_if(|_| self.left.first().is_some_and(|(key, _)| is_revoked(key)));
        self.left.retain(|(key, _)| !is_revoked(key));
        entry.catch_up(&[], is_revoked);
        let is_later = |chain: &&Chain| entry.keys.iter().skip(1).any(|key| key == chain.key());
        let later = chains.iter().filter(is_later).filter(|it| !self.void.contains(&it.id()));
        let (later, settled) = (Vec::from_iter(later.cloned()), entry.former_keys.len());
        entry.catch_up(&later, |_| false);
        self.left
            .extend(entry.former_keys[settled..].iter().map(|key| (key.clone(), later.clone())));
    }

    /// Applies these moves to the `entry` of a register that was read again. Keys that this no longer has
    /// at its head are left for good.
    pub fn resume(&mut self, entry: &mut Enrolment) {
        self.announced.take_if(|_| self.left.first().map(|it| &it.0) != entry.keys.first());
        self.left.retain(|(key, _)| entry.keys.contains(key));
        let left = self.left.iter().map(|(key, _)| key);
        if self.left.len() < entry.keys.len() && left.eq(&entry.keys[..self.left.len()]) {
            entry.former_keys.extend(entry.keys.drain(..self.left.len()));
        } else {
            *self = Moves::default();
        }
    }

    /// A member never goes back, so the keys before the one that it announces are left for good. Returns
    /// whether the announcement has changed anything.
    pub fn on_announcement(
        &mut self,
        entry: &Enrolment,
        announcement: &Announcement,
        now: Wall,
    ) -> bool {
        let left = self.left.iter().map(|(key, _)| key);
        // Otherwise nothing hangs on it, and its signature is not worth a check.
        let keys =
            left.chain(&entry.keys).filter(|_| !self.left.is_empty() || !self.void.is_empty());
        let Some(place) = { keys }.position(|key| announcement.is_by(key)) else { return false };
        if place > 0 {
            self.left.drain(..place.min(self.left.len()));
            (self.doubted_since, self.void) = Default::default();
        }
        self.announced = Some(now).filter(|_| !self.left.is_empty());
        true
    }

    /// Whether nothing that can be believed has moved it on.
    pub fn is_in_doubt(&self, may_be_forged: impl Fn(&Chain) -> bool) -> bool {
        self.left.first().is_some_and(|(_, causes)| causes.iter().all(may_be_forged))
    }

    /// Has the CA of the member `me` go back to the announced key, once nothing that can be believed has
    /// spoken for a later one for `patience`. Returns when that will be, if it has yet to come.
    pub fn go_back(
        &mut self,
        (me, entry, chains): (IsdAs, &mut Enrolment, &[Chain]),
        may_be_forged: impl Fn(&Chain) -> bool,
        patience: Duration,
        now: Wall,
    ) -> Wall {
        let since = self.doubted_since.take().unwrap_or(now);
        let is_standing = self.announced.is_some_and(|at| now - at < STANDS_FOR);
        let Some((key, causes)) = self.left.first().filter(|_| is_standing) else {
            return Wall::NEVER;
        };
        // What each CA has certified last. One that has gone back has withdrawn its earlier word.
        let mut sound = Vec::from_iter(chains.iter().filter(|it| !may_be_forged(it)));
        sound.sort_by_key(|it| (it.validity().from, it.key() != key));
        let last = BTreeMap::from_iter(sound.iter().map(|it| (it.ca().isd_as(), *it)));
        let is_withdrawn = |chain: &Chain| {
            let last = last.get(&chain.ca().isd_as());
            last.is_some_and(|it| it.key() == key && it.validity().from > chain.validity().from)
        };
        let is_later = |chain: &Chain| {
            entry
                .keys
                .iter()
                .chain(self.left[1..].iter().map(|it| &it.0))
                .any(|it| it == chain.key())
        };
        if !causes.iter().all(|it| may_be_forged(it) || is_withdrawn(it))
            || last.iter().any(|(&ca, chain)| ca != Some(me) && is_later(chain))
        {
            return Wall::NEVER;
        } else if now < since + patience {
            self.doubted_since = Some(since);
            return since + patience;
        }
        let keys = Vec::from_iter(self.left.drain(..).map(|(key, _)| key));
        entry.former_keys.retain(|key| !keys.contains(key));
        entry.keys.splice(..0, keys);
        *self = Moves { void: chains.iter().map(Chain::id).collect(), ..Moves::default() };
        Wall::NEVER
    }
}
