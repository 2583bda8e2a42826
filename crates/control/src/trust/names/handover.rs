//! A ban or a TRC changes a domain's witnesses, and the new ones' quorums need not meet the former ones'.
//!
//! So whoever may have been in charge still is, until it has told all that it holds and that its time has ended. Neither
//! its silence, nor its ban, nor a lost record says that for it. Only the operator can.

use std::collections::BTreeSet;

use tessa_clock::Mono;
use tessa_proto::tessa::names::Holders;
use tessa_trust::names::{Witnesses, Words};
use tessa_wire::IsdAs;

use super::deputy::{self, PARTED_AFTER};
use crate::context::Cx;

#[derive(Default)]
pub struct Handover {
    /// None before the domain's first BIC, on an empty disk, and at a member that has never been a witness.
    record: Option<Record>,
    /// When that last changed.
    changed_at: Mono,
    present: Witnesses,
    /// All that have ever been witnesses.
    ever: BTreeSet<IsdAs>,
    /// Those that have told all that they hold, and know of the present ones.
    have_handed_over: BTreeSet<IsdAs>,
    /// The former witnesses that are yet to. Empty once enough have.
    awaited: Vec<IsdAs>,
}

#[derive(Clone, Default)]
struct Record {
    /// Those whose quorums have every confirmed change.
    in_charge: Witnesses,
    /// Former pairs whose [`deputy`] may not know that it is one no longer.
    pairs: BTreeSet<[IsdAs; 2]>,
    /// How often these have changed. The same witnesses may be in charge twice.
    version: u64,
}

impl Record {
    fn read(told: &Holders) -> Option<Record> {
        Some(Record {
            in_charge: Witnesses::read(&told.in_charge)?,
            pairs: told.pairs.as_chunks().0.iter().map(|it| it.map(IsdAs)).collect(),
            version: told.version,
        })
    }
}

impl Handover {
    pub fn restore(&mut self, saved: &Holders) {
        self.record = Record::read(saved);
    }

    pub fn saved(&self) -> Holders {
        let Record { in_charge, pairs, version } = self.record.clone().unwrap_or_default();
        let pairs = pairs.into_iter().flatten().map(|it| it.0).collect();
        Holders { in_charge: in_charge.write(), pairs, version, ..Holders::default() }
    }

    pub fn has_record(&self) -> bool {
        self.record.is_some()
    }

    pub fn present(&self) -> &Witnesses {
        &self.present
    }

    pub fn has_been_witness(&self, member: IsdAs) -> bool {
        self.ever.contains(&member)
    }

    /// Whether all that have ever been witnesses have told what they hold.
    pub fn has_heard_all(&self) -> bool {
        self.ever.is_subset(&self.have_handed_over)
    }

    /// Call it before any word or vote. A replica `speaks` for its member once it has what a majority of that has.
    pub fn update(&mut self, cx: &Cx, words: &mut Words, has_bics: bool, speaks: bool) {
        let present = Witnesses::of(cx.me.isd(), &cx.trust, cx.now.wall);
        self.ever = Witnesses::ever(cx.me.isd(), &cx.trust, cx.now.wall);
        if self.present != present {
            (self.present, self.changed_at) = (present, cx.now.mono);
            self.have_handed_over.clear();
            words.forget(cx.me.isd());
        }
        self.have_handed_over.extend(speaks.then_some(cx.me));
        let has_handed_over = |it| self.have_handed_over.contains(&it);
        let (mut former, is_done) = match self.record.as_ref().map(|it| &it.in_charge) {
            Some(it) if *it != self.present => (it.all().to_vec(), it.are_quorum(has_handed_over)),
            None if has_bics => (Vec::from_iter(self.ever.iter().copied()), self.has_heard_all()),
            _ => (Vec::new(), false),
        };
        let is_party = former.iter().chain(self.present.all()).any(|&it| it == cx.me);
        former.retain(|&it| is_party && !has_handed_over(it));
        self.awaited = former;
        if is_party && is_done {
            self.complete(cx);
        }
        let mut told = self.record.iter().flat_map(|it| &it.pairs).copied().collect::<Vec<_>>();
        told.retain(|&[first, second]| {
            self.have_handed_over.contains(&second)
                || first == cx.me && deputy::is_parted(cx, second, self.changed_at, PARTED_AFTER)
        });
        self.release(|pair| told.contains(pair));
    }

    /// A sibling or a witness, former or present, has told all that it holds.
    pub fn on_answer(&mut self, cx: &Cx, from: IsdAs, holders: &Holders) {
        let knows = holders.present == self.present.write();
        self.have_handed_over.extend((knows && from != cx.me).then_some(from));
        let Some(told) = Record::read(holders) else { return };
        let rank = |it: &Record| (it.version, it.in_charge == self.present);
        let is_news = match &self.record {
            Some(own) => knows && rank(&told) > rank(own),
            // A former witness has not followed the changes after its time.
            None => self.present.all().contains(&from) || knows && told.in_charge == self.present,
        };
        if is_news {
            (self.record, self.changed_at) = (Some(told), cx.now.mono);
        }
    }

    /// The present witnesses are in charge.
    pub fn complete(&mut self, cx: &Cx) {
        if self.present.all().is_empty() {
            return;
        }
        let first = || Record { in_charge: self.present.clone(), ..Record::default() };
        let record = self.record.get_or_insert_with(first);
        let former = std::mem::replace(&mut record.in_charge, self.present.clone());
        if former != self.present {
            record.pairs.extend(<[IsdAs; 2]>::try_from(former.all()));
            (record.version, self.changed_at) = (record.version.saturating_add(1), cx.now.mono);
        }
        self.awaited.clear();
    }

    /// The operator says that all who are waited for have stopped.
    pub fn take_over(&mut self, cx: &Cx) {
        self.complete(cx);
        self.release(|_| true);
    }

    fn release(&mut self, has_ended: impl Fn(&[IsdAs; 2]) -> bool) {
        if let Some(record) = &mut self.record {
            let ended = record.pairs.extract_if(.., has_ended).count();
            record.version = record.version.saturating_add(ended as u64);
        }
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
