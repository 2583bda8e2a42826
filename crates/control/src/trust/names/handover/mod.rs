//! A ban or a TRC changes a domain's witnesses, and the new ones' quorums need not meet the former ones'.
//!
//! So whoever may have been in charge still is, until it has told all that it holds and that its time has ended. Neither
//! its silence, nor its ban, nor a lost record says that for it. Only the operator can.
//!
//! That is Vertical Paxos (Lamport, Malkhi and Zhou, 2009), with a [`Term`] for a ballot.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use tessa_proto::tessa::names::{self as wire, Holders};
use tessa_trust::names::Witnesses;
use tessa_wire::IsdAs;

/// No witness can use up the terms' numbers, since a record that is further ahead than this is not believed.
const FURTHEST_AHEAD: u64 = 1 << 20;

#[derive(Default)]
pub struct Handover {
    /// None before the domain's first BIC, on an empty disk, and at a member that has never been a witness.
    record: Option<Record>,
    present: Witnesses,
    /// All that have ever been witnesses.
    ever: BTreeSet<IsdAs>,
    /// Those that have told all that they hold, and know of the present ones.
    have_told: BTreeSet<IsdAs>,
    /// The term to which each has handed over.
    handed_over: BTreeMap<IsdAs, Term>,
    /// The former witnesses that are yet to. Empty once enough have.
    awaited: Vec<IsdAs>,
}

/// The same witnesses may be in charge twice.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Term {
    number: u64,
    witnesses: Witnesses,
}

#[derive(Clone, Default)]
struct Record {
    /// Its quorums have every change that was confirmed before it.
    in_charge: Term,
    /// Later ones, to which a handover has begun. Any of those may have come to its end, unheard.
    proposed: BTreeSet<Term>,
    /// Former pairs whose [deputy](super::deputy) may not know that it is one no longer.
    pairs: BTreeSet<[IsdAs; 2]>,
}

impl Record {
    fn read(told: &Holders) -> Option<Record> {
        let term = |number, members| Some(Term { number, witnesses: Witnesses::read(members)? });
        Some(Record {
            in_charge: term(told.number, &told.in_charge)?,
            proposed: told
                .proposed
                .iter()
                .filter_map(|it| term(it.number, &it.witnesses))
                .collect(),
            pairs: told.pairs.as_chunks().0.iter().map(|it| it.map(IsdAs)).collect(),
        })
    }

    fn write(&self) -> Holders {
        let term = |it: &Term| wire::Term { number: it.number, witnesses: it.witnesses.write() };
        Holders {
            in_charge: self.in_charge.witnesses.write(),
            number: self.in_charge.number,
            proposed: self.proposed.iter().map(term).collect(),
            pairs: self.pairs.iter().flatten().map(|it| it.0).collect(),
            ..Holders::default()
        }
    }

    fn last(&self) -> &Term {
        self.proposed.last().unwrap_or(&self.in_charge)
    }

    /// The last term if it is theirs, or else a new one.
    fn term_for(&self, witnesses: &Witnesses) -> Term {
        let number = self.last().number + u64::from(self.last().witnesses != *witnesses);
        Term { number, witnesses: witnesses.clone() }
    }

    fn merge(&mut self, other: Record) {
        if self.in_charge < other.in_charge {
            (self.in_charge, self.pairs) = (other.in_charge, other.pairs);
        } else if self.in_charge == other.in_charge {
            self.pairs.retain(|it| other.pairs.contains(it));
        }
        self.propose(other.proposed);
    }

    fn propose(&mut self, terms: impl IntoIterator<Item = Term>) {
        self.proposed.extend(terms);
        self.proposed.retain(|it| *it > self.in_charge);
    }
}

impl Handover {
    pub fn restore(&mut self, saved: &Holders) {
        self.record = Record::read(saved);
    }

    pub fn saved(&self) -> Holders {
        self.record.as_ref().map(Record::write).unwrap_or_default()
    }

    pub fn has_record(&self) -> bool {
        self.record.is_some()
    }

    /// With this it hands over.
    pub fn tell(&self) -> Holders {
        Holders { present: self.present.write(), ..self.saved() }
    }

    /// Whether another's word is given among the same witnesses, as far as it says.
    pub fn agrees(&self, holders: &Holders) -> bool {
        Witnesses::read(&holders.in_charge).is_none_or(|it| it == self.present)
    }

    pub fn has_been_witness(&self, member: IsdAs) -> bool {
        self.ever.contains(&member)
    }

    /// Whether all that have ever been witnesses have told what they hold.
    pub fn has_heard_all(&self) -> bool {
        self.ever.is_subset(&self.have_told)
    }

    /// Returns whether the `present` witnesses are new.
    pub fn follow(&mut self, present: Witnesses, ever: BTreeSet<IsdAs>) -> bool {
        let are_new = self.present != present;
        (self.present, self.ever) = (present, ever);
        if are_new {
            self.have_told.clear();
        }
        are_new
    }

    /// Call it before any word or vote. A replica `speaks` for its member once it has what a majority of that has.
    pub fn update(&mut self, me: IsdAs, has_bics: bool, speaks: bool) {
        self.have_told.extend(speaks.then_some(me));
        let term = self.term();
        let has_handed_over = |it| {
            self.have_told.contains(&it) && (it == me || self.handed_over.get(&it) == term.as_ref())
        };
        let (former, is_done) = match self.record.is_none() && has_bics {
            true => (self.ever.clone(), self.has_heard_all()),
            false => (
                self.former().flat_map(Witnesses::all).copied().collect(),
                self.former().all(|it| it.are_quorum(has_handed_over)),
            ),
        };
        let is_party = former.contains(&me) || self.present.all().contains(&me);
        self.awaited =
            former.iter().copied().filter(|&it| is_party && !has_handed_over(it)).collect();
        if is_party && is_done && !former.is_empty() {
            self.complete();
        }
        let have_told = self.have_told.clone();
        self.release(|[_, deputy]| have_told.contains(deputy));
    }

    fn term(&self) -> Option<Term> {
        self.record.as_ref().map(|it| it.term_for(&self.present))
    }

    /// Those of each term before the present one that may be in charge.
    fn former(&self) -> impl Iterator<Item = &Witnesses> {
        let terms = self.record.iter().flat_map(|it| it.proposed.iter().chain([&it.in_charge]));
        let present = self.term();
        terms.filter(move |&it| Some(it) != present.as_ref()).map(|it| &it.witnesses)
    }

    /// A sibling or a witness, former or present, has told all that it holds.
    pub fn on_answer(&mut self, me: IsdAs, from: IsdAs, holders: &Holders) {
        let knows = holders.present == self.present.write();
        self.have_told.extend((knows && from != me).then_some(from));
        let furthest =
            self.record.as_ref().map_or(u64::MAX / 2, |it| it.last().number + FURTHEST_AHEAD);
        let told = Record::read(holders)
            .filter(|it| it.in_charge.number.max(it.last().number) <= furthest);
        let Some(told) = told else { return };
        // A former witness has not followed the changes after its time.
        if self.present.all().contains(&from) || knows && told.in_charge.witnesses == self.present {
            self.record.get_or_insert_with(|| told.clone());
        }
        let has_say = self.former().chain([&self.present]).any(|it| it.all().contains(&from));
        let Some(own) = self.record.as_mut().filter(|_| knows && has_say) else { return };
        self.handed_over.insert(from, told.last().clone());
        own.merge(told);
        // A replica that has yet to catch up with bans and TRCs proposes nothing on its own.
        if from != me {
            own.propose([own.term_for(&self.present)]);
        }
    }

    /// The present witnesses are in charge.
    pub fn complete(&mut self) {
        if self.present.all().is_empty() {
            return;
        }
        let mut record = self.record.clone().unwrap_or_default();
        record.pairs.extend(self.former().flat_map(|it| <[IsdAs; 2]>::try_from(it.all())));
        let first = Term { number: 0, witnesses: self.present.clone() };
        record.in_charge = self.term().unwrap_or(first);
        record.proposed.clear();
        (self.record, self.awaited) = (Some(record), Vec::new());
    }

    /// The operator says that all who are waited for have stopped.
    pub fn take_over(&mut self) {
        self.complete();
        self.release(|_| true);
    }

    /// Forgets the pairs whose deputies stand in no longer.
    pub fn release(&mut self, has_ended: impl Fn(&[IsdAs; 2]) -> bool) {
        self.record.iter_mut().for_each(|it| it.pairs.retain(|it| !has_ended(it)));
    }

    fn deputies(&self) -> impl Iterator<Item = IsdAs> {
        self.record.iter().flat_map(|it| &it.pairs).map(|it| it[1])
    }

    /// Those whose answers would end some wait.
    pub fn awaited(&self) -> impl Iterator<Item = IsdAs> {
        self.awaited.iter().copied().chain(self.deputies())
    }

    /// Why the witnesses are not in charge, if so.
    pub fn check(&self) -> Result<(), String> {
        let awaited = Vec::from_iter(self.awaited.iter().map(IsdAs::to_string)).join(", ");
        if awaited.is_empty() {
            return Ok(());
        }
        Err(format!(
            "the domain's root holders have changed or lost their disks, and its BICs are yet to \
             be handed over by {awaited}; if those replicas are stopped for good, check `tessa \
             name show` for moves that it lacks, and repeat any `tessa name give` with --take-over"
        ))
    }

    /// Why they may take no BIC from its owner all the same, if so.
    pub fn check_move(&self) -> Result<(), String> {
        let Some(deputy) = self.deputies().next() else { return Ok(()) };
        Err(format!(
            "{deputy} may not know that the domain's root holders have changed, and still vouch \
             for the present owner; if its replicas are stopped for good, repeat any `tessa name \
             give` with --take-over"
        ))
    }
}
