//! Where a try's name leads now.
//!
//! A try is offered to one member, that of the first of its record's instances, so that a restored log, or a client
//! whose log is lost, knows whom to ask. Only a later deadline changes that.

use tessa_clock::Mono;
use tessa_endpoint::{Address, IsdAs, Name, Service, Unresolved};

use super::roll::Roll;
use crate::settle::{Arbiter, Record};

/// What a host knows of names. It must answer at once.
pub(crate) trait Names: Send + Sync {
    fn resolve(&self, name: &Name) -> Result<Service, Unresolved>;

    /// What `member` lists under the name, whether or not it has the BIC.
    fn listed_by(&self, name: &Name, member: IsdAs) -> Vec<Address>;
}

pub(super) enum Destination {
    /// It has no name.
    Addresses,
    Listed(Service),
    /// Nowhere at present. A message that is not stored waits only if that `may_pass`.
    Nowhere {
        why: String,
        may_pass: bool,
    },
    /// To another member, or the try has none.
    Elsewhere(String),
}

impl Record {
    /// The one that it is offered to.
    pub(super) fn payee(&self) -> Option<IsdAs> {
        self.to.first().map(|to| to.isd_as)
    }
}

impl Roll {
    /// Where the try may be offered.
    pub(super) fn destination(&self, record: &Record) -> Destination {
        let Some(name) = &record.name else { return Destination::Addresses };
        let found = self.names().map_or(Err(Unresolved::NotHeard), |it| it.resolve(name));
        match (found, record.payee()) {
            (Ok(service), Some(payee)) if service.member() == payee => Destination::Listed(service),
            (Ok(service), Some(_)) => Destination::Elsewhere(format!(
                "the BIC {} has since been given to {}",
                name.bic,
                service.member()
            )),
            (Err(why), Some(_)) => {
                Destination::Nowhere { may_pass: why.is_transient(), why: why.to_string() }
            }
            (Ok(_), None) => Destination::Elsewhere(format!("{name} led nowhere as it was posted")),
            (Err(why), None) => Destination::Elsewhere(why.to_string()),
        }
    }

    /// The instances of a stored message's next round, in order. A name's are drawn as for a new payment.
    pub(super) fn for_round(&self, record: &Record, now: Mono) -> Vec<Address> {
        match (&record.name, self.destination(record)) {
            (Some(name), Destination::Listed(service)) => self.in_turn(name, &service, now),
            _ => record.to.clone(),
        }
    }

    /// All that the key may have been offered to, and why there may be more that are not known yet.
    pub fn instances_of(&self, record: &Record) -> (Vec<Address>, Option<String>) {
        let mut all = [&record.to, record.added(), record.others()].concat();
        let (Some(name), Some(names)) = (&record.name, self.names()) else { return (all, None) };
        let found = names.resolve(name);
        let owners = record.payee().into_iter().chain(found.as_ref().ok().map(Service::member));
        all.extend(owners.flat_map(|member| names.listed_by(name, member)));
        (all, found.err().filter(Unresolved::is_transient).map(|why| why.to_string()))
    }

    /// Whether the owner of its name's BIC lists no such service.
    pub(super) fn is_unpublished(&self, record: &Record) -> bool {
        let found = record.name.as_ref().zip(self.names()).map(|(name, names)| names.resolve(name));
        matches!(found, Some(Err(Unresolved::NoService(..))))
    }

    pub(super) fn has_moved(&self, record: &Record) -> bool {
        matches!(self.destination(record), Destination::Elsewhere(_))
    }

    /// Records which of a try's instances are known to share a ledger, or else a log.
    pub(super) fn note_shared(&self, record: &mut Record) {
        if record.to.len() < 2 && record.name.is_none() {
            return;
        }
        let arbiter_at = |to| self.arbiter_at(to).or(record.arbiter_at(to));
        let of =
            |arbiter| record.to.iter().copied().filter(move |&to| arbiter_at(to) == Some(arbiter));
        let mut named = record.to.iter().filter_map(|&to| arbiter_at(to));
        let ledger = named.clone().find(|it| matches!(it, Arbiter::Ledger(_)));
        if let Some(arbiter) = ledger.or_else(|| named.find(|&it| of(it).count() > 1)) {
            record.plan_mut().shared = Some((arbiter, of(arbiter).collect()));
        }
    }

    /// Further instances that may know what became of an offer. Asking them needs no word on the name, since each
    /// call names its arbiter.
    pub fn successors(&self, record: &Record) -> Vec<Address> {
        let listed =
            || Some(self.names()?.listed_by(record.name.as_ref()?, record.bound?.0.isd_as));
        listed().unwrap_or_default()
    }
}
