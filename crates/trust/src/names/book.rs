//! What names resolve to.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tessa_clock::Wall;
use tessa_wire::{Isd, IsdAs};

use super::{Bic, Entry, Instance, Name, Says, Table};
use crate::{TrustError, TrustStore};

/// Whether an entry's key counts.
type Standing = Result<(), TrustError>;

/// A table as it was judged at one moment. Make a new one whenever the table or the trust store has changed.
#[derive(Clone, Debug, Default)]
pub struct Book {
    /// The members that have each BIC, or the one in its pinned domain.
    owners: BTreeMap<Bic, Vec<(IsdAs, Standing)>>,
    /// Each gift that counts in its own domain, whatever is pinned.
    gifts: BTreeSet<(Bic, IsdAs)>,
    lists: BTreeMap<IsdAs, Result<Entry, TrustError>>,
    pins: BTreeMap<Bic, Isd>,
}

/// Where a name leads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Resolved {
    /// The BIC's owner.
    pub member: IsdAs,
    /// Its endpoints: 1 to 16.
    pub instances: Arc<[Instance]>,
}

/// Why a name leads nowhere.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unresolved {
    /// No trusted domain is known to have given the BIC.
    #[error("no member is known to have the BIC {0}")]
    NoOwner(Bic),
    /// The domain that it is pinned to has not.
    #[error("the BIC {0} is pinned to domain {1}, where no member is known to have it")]
    NotWherePinned(Bic, Isd),
    /// Two have.
    #[error(
        "the BIC {0} is given to both {1} and {2}; pin it to one domain with pinned_bics in tessa.json"
    )]
    Contested(Bic, IsdAs, IsdAs),
    /// Its root no longer counts.
    #[error(
        "the root that gave the BIC {0} to {1} no longer counts; a holder of a present root must run `tessa pki trc publish` again"
    )]
    RootEnded(Bic, IsdAs),
    /// Its owner has not listed the service.
    #[error("{1} is not known to publish {0}")]
    NoService(Name, IsdAs),
    /// The key of its owner's list does not count.
    #[error("the services of {0} do not count: {1}")]
    KeyEnded(IsdAs, Box<TrustError>),
    /// The host has no fresh word that the BIC has not moved.
    #[error(
        "this host has not heard the names lately; replicas of its member or of the domain's root holders are down or out of reach"
    )]
    NotHeard,
}

impl Unresolved {
    /// Whether it may be no more than the moment between two pieces of news.
    pub fn is_transient(&self) -> bool {
        matches!(self, Unresolved::RootEnded(..) | Unresolved::KeyEnded(..) | Unresolved::NotHeard)
    }
}

impl Book {
    /// Of a BIC in `pins`, only that domain's word counts.
    pub fn new(table: &Table, pins: &BTreeMap<Bic, Isd>, trust: &TrustStore, now: Wall) -> Book {
        let mut book = Book { pins: pins.clone(), ..Book::default() };
        for entry in table.entries().filter(|it| !trust.trcs(it.signed_by().isd()).is_empty()) {
            let standing = table.standing(entry.slot(), trust, now);
            if let (&Says::Owner(bic, Some(member)), Ok(())) = (entry.says(), &standing) {
                book.gifts.insert((bic, member));
            }
            match *entry.says() {
                Says::Owner(bic, Some(member))
                    if pins.get(&bic).is_none_or(|&it| it == member.isd()) =>
                {
                    book.owners.entry(bic).or_default().push((member, standing));
                    if trust.is_banned(member) {
                        book.lists.insert(member, Err(TrustError::Banned(member)));
                    }
                }
                Says::Owner(..) => {}
                Says::Services(_) => {
                    _ = book.lists.insert(entry.signed_by(), standing.map(|()| entry.clone()))
                }
            }
        }
        book
    }

    /// The member that has the BIC.
    pub fn owner(&self, bic: Bic) -> Result<IsdAs, Unresolved> {
        match (self.owners.get(&bic).map_or(&[][..], Vec::as_slice), self.pins.get(&bic)) {
            ([], Some(&isd)) => Err(Unresolved::NotWherePinned(bic, isd)),
            ([], None) => Err(Unresolved::NoOwner(bic)),
            ([(member, Ok(()))], _) => Ok(*member),
            ([(member, Err(_))], _) => Err(Unresolved::RootEnded(bic, *member)),
            ([(one, _), (other, _), ..], _) => Err(Unresolved::Contested(bic, *one, *other)),
        }
    }

    /// Only the list of the BIC's owner is looked into, whatever others claim.
    pub fn resolve(&self, name: &Name) -> Result<Resolved, Unresolved> {
        self.as_listed(name, self.owner(name.bic)?)
    }

    /// Where `name` leads a payer that has pinned it to the domain of `member`, if to that member.
    pub fn resolve_at(&self, name: &Name, member: IsdAs) -> Option<Resolved> {
        self.as_listed(name, member).ok().filter(|_| self.gifts.contains(&(name.bic, member)))
    }

    /// What `member` lists under `name`, whether or not it has the BIC.
    pub fn as_listed(&self, name: &Name, member: IsdAs) -> Result<Resolved, Unresolved> {
        let instances = match self.lists.get(&member) {
            Some(Err(why)) => return Err(Unresolved::KeyEnded(member, why.clone().into())),
            list => list.and_then(|list| list.as_ref().ok()?.services()?.get(name)),
        };
        let instances = instances.ok_or_else(|| Unresolved::NoService(name.clone(), member))?;
        Ok(Resolved { member, instances: Arc::clone(instances) })
    }

    /// The domain whose word on the BIC counts, if one is known.
    pub fn domain_of(&self, bic: Bic) -> Option<Isd> {
        let owner = self.owners.get(&bic).and_then(|it| it.first());
        owner.map(|it| it.0.isd()).or(self.pins.get(&bic).copied())
    }

    /// The BICs that have been given, in order.
    pub fn bics(&self) -> impl Iterator<Item = Bic> {
        self.owners.keys().copied()
    }

    /// The names that a member has listed, in order, whether or not they are its own.
    pub fn listed_by(&self, member: IsdAs) -> impl Iterator<Item = &Name> {
        let list = self.lists.get(&member).and_then(|list| list.as_ref().ok()?.services());
        list.into_iter().flat_map(BTreeMap::keys)
    }
}
