//! For how long a table may be relied on.
//!
//! A domain's BICs are changed by the holders of its roots, its *witnesses*, and a change is confirmed once a quorum
//! of them has it. So a table that has all that some quorum held a moment ago lacks no change that was confirmed
//! before that moment. `journal/names-across-partitions.md` has the other designs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessa_clock::{Mono, Wall};
use tessa_proto::tessa::names::Told;
use tessa_wire::{Isd, IsdAs};

use super::{Seals, Table};
use crate::{Kind, Trc, TrustStore};

/// How long a witness's word counts, from when it was given: as long as a revocation may take.
pub const WORD_LIFE: Duration = Duration::from_secs(5);
/// Whoever has less of that left looks for another source.
pub const WORD_RUNS_LOW: Duration = Duration::from_millis(2_500);
/// Stands for what a witness has itself.
const ITS_OWN: IsdAs = IsdAs(0);

/// The members that hold a domain's roots and are not banned, in order. If there are none, its cores.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Witnesses(Vec<IsdAs>);

impl Witnesses {
    /// By the domain's latest TRC.
    pub fn of(isd: Isd, trust: &TrustStore, now: Wall) -> Witnesses {
        let of = |trc| Witnesses::but_for(|it| trust.is_banned(it), trc, trust);
        trust.latest(isd, now).map(of).unwrap_or_default()
    }

    /// All that may have been among them, under any TRC and bans.
    pub fn ever(isd: Isd, trust: &TrustStore, now: Wall) -> BTreeSet<IsdAs> {
        let each = trust.trcs(isd).iter().map(|trc| Witnesses::but_for(|_| false, trc, trust));
        each.chain([Witnesses::of(isd, trust, now)]).flat_map(|it| it.0).collect()
    }

    fn but_for(is_out: impl Fn(IsdAs) -> bool, trc: &Trc, trust: &TrustStore) -> Witnesses {
        let cores = &trc.payload().cores;
        let holders = trc.payload().of_kind(Kind::Root).filter_map(|it| it.isd_as());
        let is_member = |it: &IsdAs| cores.contains(it) || !trust.chains(*it).is_empty();
        let mut all = Vec::from_iter(holders.filter(|it| is_member(it) && !is_out(*it)));
        if all.is_empty() {
            all.extend(cores.iter().filter(|&&it| !is_out(it)));
        }
        all.sort_unstable();
        all.dedup();
        Witnesses(all)
    }

    /// Whether `member` is a core or a witness of its domain.
    pub fn is_central(member: IsdAs, trust: &TrustStore, now: Wall) -> bool {
        trust.cores(member.isd(), now).contains(&member)
            || Witnesses::of(member.isd(), trust, now).0.contains(&member)
    }

    /// Reads what [`Witnesses::write`] made, unless that is empty.
    pub fn read(members: &[u64]) -> Option<Witnesses> {
        (!members.is_empty()).then(|| Witnesses(members.iter().copied().map(IsdAs).collect()))
    }

    /// For a message or a file.
    pub fn write(&self) -> Vec<u64> {
        self.0.iter().map(|it| it.0).collect()
    }

    /// Each of them.
    pub fn all(&self) -> &[IsdAs] {
        &self.0
    }

    /// Whether those that `are_in` make a quorum.
    pub fn are_quorum(&self, are_in: impl Fn(IsdAs) -> bool) -> bool {
        self.by_quorum(|it| Mono(are_in(it).into())) > Mono(0)
    }

    /// The latest time that a quorum reaches. That is over half of them, or half with the first, so any two meet.
    pub fn by_quorum(&self, time_of: impl Fn(IsdAs) -> Mono) -> Mono {
        let casting_vote = self.0.first().filter(|_| self.0.len().is_multiple_of(2));
        by_majority(self.0.iter().chain(casting_vote).map(|&it| time_of(it)))
    }
}

/// The latest time that over half of `times` reach.
pub fn by_majority(times: impl Iterator<Item = Mono>) -> Mono {
    let mut times = Vec::from_iter(times);
    times.sort_unstable();
    times.get(times.len().saturating_sub(1) / 2).copied().unwrap_or_default()
}

/// Until when each word counts that a process has had: [`WORD_LIFE`] after the moment that it speaks of.
#[derive(Clone, Debug, Default)]
pub struct Words {
    until: BTreeMap<(IsdAs, IsdAs), Mono>,
    /// As in each domain's seal, in word for a host.
    vouches_from: BTreeMap<Isd, Wall>,
}

impl Words {
    /// Reads the answer to a question that left at `asked`. Counting from then, no delay makes a word younger.
    pub fn read(told: &[Told], asked: Mono, trust: &TrustStore, now: Wall) -> Words {
        let is_central = |it| Witnesses::is_central(it, trust, now);
        let is_domain = |it: IsdAs| it == domain(it.isd()) && !trust.trcs(it.isd()).is_empty();
        let words = told.iter().map(|it| {
            let left = Duration::from_millis(it.left_ms.into()).min(WORD_LIFE);
            ((IsdAs(it.by), IsdAs(it.of)), asked + left)
        });
        let is_known =
            |by, of| (is_domain(by) || is_central(by)) && (of == ITS_OWN || is_central(of));
        let of_domains = told.iter().filter(|it| is_domain(IsdAs(it.by)));
        Words {
            until: words.filter(|&((by, of), _)| is_known(by, of)).collect(),
            vouches_from: of_domains
                .map(|it| (IsdAs(it.by).isd(), Wall(it.vouches_from)))
                .collect(),
        }
    }

    /// Those that still count.
    pub fn tell(&self, now: Mono) -> Vec<Told> {
        let told = self.until.iter().map(|(&(by, of), &until)| Told {
            by: by.0,
            of: of.0,
            left_ms: (until - now).as_millis() as u32,
            vouches_from: self.vouches_from.get(&by.isd()).map_or(0, |it| it.0),
        });
        told.filter(|it| it.left_ms > 0).collect()
    }

    /// Keeps the later of each.
    pub fn merge(&mut self, other: &Words) {
        other.until.iter().for_each(|(&key, &until)| self.raise(key, until));
        self.vouches_from.extend(&other.vouches_from);
    }

    /// Drops all word of a domain.
    pub fn forget(&mut self, isd: Isd) {
        self.until.retain(|(by, _), _| by.isd() != isd);
    }

    /// That the table has all that `witness` had.
    pub fn of(&self, witness: IsdAs) -> Mono {
        self.stored_by(witness, ITS_OWN)
    }

    /// That `witness` had stored all that `other` had, and that the table has all that `witness` had after that.
    pub fn stored_by(&self, witness: IsdAs, other: IsdAs) -> Mono {
        self.until.get(&(witness, other)).copied().unwrap_or_default()
    }

    /// A witness's own word, and what it has stored of `others`.
    pub fn give(&mut self, by: IsdAs, until: Mono, others: impl Iterator<Item = (IsdAs, Mono)>) {
        others.chain([(ITS_OWN, until)]).for_each(|(of, until)| self.raise((by, of), until));
    }

    /// Word that a domain's quorum has taken no BIC from an owner that it has in the table.
    pub fn give_for(&mut self, isd: Isd, until: Mono) {
        self.raise((domain(isd), ITS_OWN), until);
    }

    /// Until when a domain's BICs count.
    pub fn until(&self, isd: Isd, trust: &TrustStore, now: Wall) -> Mono {
        Witnesses::of(isd, trust, now).by_quorum(|it| self.of(it)).max(self.of(domain(isd)))
    }

    /// Whether the word on a domain is on all its BICs in `table`.
    pub fn covers(&self, isd: Isd, table: &Table) -> bool {
        self.vouches_from.get(&isd).is_none_or(|&from| !table.has_bics_before(isd, from))
    }

    /// One word for each domain. Only witnesses get more, since only they know whether their quorums are in charge.
    pub fn by_domain(&self, trust: &TrustStore, now: Wall) -> Words {
        let word = |isd| ((domain(isd), ITS_OWN), self.until(isd, trust, now));
        Words { until: trust.domains().map(word).collect(), ..Words::default() }
    }

    /// The same, as far as `seals` bear it out.
    pub fn sealed(&self, seals: &Seals, trust: &TrustStore, now: Wall) -> Words {
        let mut words = self.by_domain(trust, now);
        for ((by, _), until) in &mut words.until {
            *until = seals.until(by.isd()).min(*until);
            words.vouches_from.extend(seals.vouches_from(by.isd()).map(|it| (by.isd(), it)));
        }
        words
    }

    fn raise(&mut self, key: (IsdAs, IsdAs), until: Mono) {
        let held = self.until.entry(key).or_default();
        *held = until.max(*held);
    }
}

fn domain(isd: Isd) -> IsdAs {
    IsdAs::new(isd, 0)
}
