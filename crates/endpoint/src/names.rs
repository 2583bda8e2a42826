//! Sending to `SERVICE@BIC`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tessa_clock::Deadline;
use tessa_trust::names::{Book, Instance, Name, Resolved, Unresolved};
use tessa_wire::Isd;
use tokio::sync::watch;

use crate::{Address, IsdAs, Waker};

/// 2^32 divided by the golden ratio. Any run of its multiples lies evenly in that range (Knuth, TAOCP 6.4).
const GOLDEN: u32 = 0x9e37_79b9;

/// Says what names resolve to, from the host's verified copy. Cheap to clone.
#[derive(Clone)]
pub struct Resolver {
    known: watch::Receiver<Known>,
    is_wanted: Arc<AtomicBool>,
    waker: Waker,
}

/// The driver's end of its [`Resolver`]s.
#[derive(Default)]
pub(crate) struct Publisher {
    known: watch::Sender<Known>,
    is_wanted: Arc<AtomicBool>,
    was_wanted: bool,
}

#[derive(Default)]
struct Known {
    book: Book,
    /// Until when each domain's BICs count.
    terms: BTreeMap<Isd, Deadline>,
    /// The books that it has replaced in the last seconds, until their own terms end.
    replaced: Vec<(Book, BTreeMap<Isd, Deadline>)>,
}

impl Known {
    /// Until when what the book says of `name` counts. That no domain has given a BIC rests on the word of any.
    fn term(&self, name: &Name) -> Option<Deadline> {
        let term = match self.book.domain_of(name.bic) {
            Some(isd) => self.terms.get(&isd),
            None => self.terms.values().max(),
        };
        term.copied().filter(|it| !it.has_passed())
    }
}

/// A name's instances, as its member has listed them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Service(Resolved);

impl Publisher {
    /// One that has yet to [`start`](Resolver::start).
    pub fn resolver(&self, waker: Waker) -> Resolver {
        Resolver { known: self.known.subscribe(), is_wanted: Arc::clone(&self.is_wanted), waker }
    }

    /// Puts what is new in place of the last, both at once.
    pub fn publish(&self, book: Option<Book>, terms: Option<BTreeMap<Isd, Deadline>>) {
        if book.is_some() || terms.is_some() {
            self.known.send_modify(|known| {
                if let Some(book) = book {
                    known
                        .replaced
                        .push((std::mem::replace(&mut known.book, book), known.terms.clone()));
                }
                known.replaced.retain(|(_, terms)| terms.values().any(|it| !it.has_passed()));
                terms.into_iter().for_each(|terms| known.terms = terms);
            });
        }
    }

    pub fn is_newly_wanted(&mut self) -> bool {
        self.is_wanted.load(Relaxed) && !std::mem::replace(&mut self.was_wanted, true)
    }
}

impl Resolver {
    /// Has the host fetch the names. One that never uses them pays nothing for them.
    pub(crate) fn start(self) -> Resolver {
        if !self.is_wanted.swap(true, Relaxed) {
            self.waker.wake();
        }
        self
    }

    /// Where a message to `name` may go now. It asks nobody, and fails without fresh word that the BIC has not moved.
    pub fn resolve_now(&self, name: &Name) -> Result<Service, Unresolved> {
        let known = self.known.borrow();
        known.term(name).ok_or(Unresolved::NotHeard)?;
        known.book.resolve(name).map(Service)
    }

    /// The same, but waits until `deadline` while the failure [is transient](Unresolved::is_transient).
    pub async fn resolve(&self, name: &Name, deadline: Deadline) -> Result<Service, Unresolved> {
        let mut found = self.resolve_now(name);
        while found.as_ref().is_err_and(Unresolved::is_transient)
            && let Ok(next) =
                tokio::time::timeout(deadline.left(), self.changed(name, &found)).await
        {
            found = next;
        }
        found
    }

    /// What `member` was last heard to list under `name`, whether or not it has the BIC. It is whom to ask about an
    /// earlier message, and never where to send a new one.
    pub fn listed_by(&self, name: &Name, member: IsdAs) -> Vec<Address> {
        let service = self.known.borrow().book.as_listed(name, member).map(Service);
        service.iter().flat_map(Service::instances).map(|(it, _)| it).collect()
    }

    /// For a receiver: whether its own domain has `name` lead to that `instance`. A payer may have pinned the BIC, so
    /// no other domain has a say. Fails without fresh word.
    ///
    /// A payer may hear of a change a little later. So word that the name leads here counts to its end, as it would if
    /// no news had come.
    pub fn vouches_for(&self, name: &Name, instance: Address) -> Result<bool, Unresolved> {
        let known = self.known.borrow();
        let says = |book: &Book, terms: &BTreeMap<Isd, Deadline>| {
            terms.get(&instance.isd_as.isd()).filter(|it| !it.has_passed())?;
            Some(
                book.resolve_at(name, instance.isd_as)
                    .is_some_and(|it| Service(it).lists(instance)),
            )
        };
        let did = || known.replaced.iter().any(|(book, terms)| says(book, terms) == Some(true));
        Ok(says(&known.book, &known.terms).ok_or(Unresolved::NotHeard)? || did())
    }

    /// Waits until a message to `name` must be withdrawn from the instance `to`.
    ///
    /// One that has yet to leave needs fresh word that the name leads there. One that `has_begun` may finish at a
    /// retired instance, but has only its `grace` once the BIC is no longer known to be that member's.
    pub async fn astray(
        &self,
        name: &Name,
        to: Address,
        has_begun: impl Fn() -> bool,
        grace: Duration,
    ) {
        let (mut found, mut ends) = (self.resolve_now(name), None);
        while has_begun() || found.as_ref().is_ok_and(|it| it.lists(to)) {
            let owner = match &found {
                Ok(service) => Some(service.member()),
                Err(Unresolved::NoService(_, owner)) => Some(*owner),
                Err(_) => None,
            };
            if owner == Some(to.isd_as) {
                (found, ends) = (self.changed(name, &found).await, None);
                continue;
            }
            let ends = *ends.get_or_insert_with(|| Deadline::after(grace));
            match tokio::time::timeout(ends.left(), self.changed(name, &found)).await {
                Ok(next) => found = next,
                Err(_) => return,
            }
        }
    }

    /// Waits until `name` no longer resolves as it `did`, be that by news or for want of any.
    async fn changed(
        &self,
        name: &Name,
        did: &Result<Service, Unresolved>,
    ) -> Result<Service, Unresolved> {
        let mut changes = self.known.clone();
        loop {
            let term = changes.borrow_and_update().term(name);
            let found = self.resolve_now(name);
            if found != *did {
                return found;
            }
            let news = async {
                if changes.changed().await.is_err() {
                    std::future::pending().await
                }
            };
            match term {
                Some(term) => drop(tokio::time::timeout(term.left(), news).await),
                None => news.await,
            }
        }
    }
}

impl From<Resolved> for Service {
    fn from(resolved: Resolved) -> Service {
        Service(resolved)
    }
}

impl Service {
    /// The member that has the BIC.
    pub fn member(&self) -> IsdAs {
        self.0.member
    }

    /// Each instance, with its weight. There are 1 to 16.
    pub fn instances(&self) -> impl Iterator<Item = (Address, u32)> + Clone {
        self.0.instances.iter().map(|&Instance { host, endpoint, weight }| {
            (Address { isd_as: self.0.member, host, endpoint }, weight)
        })
    }

    /// Whether that is one of them.
    pub fn lists(&self, instance: Address) -> bool {
        self.instances().any(|(it, _)| it == instance)
    }

    /// All instances, in the order to try them. Over successive `turn`s, those that `is_fit` come first as often
    /// as their weights say. Those of weight 0 come last.
    pub fn in_turn(&self, turn: u32, is_fit: impl Fn(Address) -> bool) -> Vec<Address> {
        let mut all = Vec::from_iter(self.instances().map(|(to, weight)| (to, weight, is_fit(to))));
        let shares =
            || all.iter().map(|&(_, weight, is_fit)| u64::from(weight) * u64::from(is_fit));
        let (point, mut sum) =
            ((u64::from(turn.wrapping_mul(GOLDEN)) * shares().sum::<u64>()) >> 32, 0);
        let first = shares().position(|share| {
            sum += share;
            point < sum
        });
        all.rotate_left(first.unwrap_or(0));
        all.sort_by_key(|&(_, weight, is_fit)| (weight == 0, !is_fit));
        all.into_iter().map(|(to, ..)| to).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::pin::{Pin, pin};

    use tessa_clock::Wall;
    use tessa_trust::names::{Entry, Source, Table};
    use tessa_trust::{Domain, TrustStore};

    use super::*;

    const BANK: IsdAs = IsdAs::new(1, 2);
    const RIVAL: IsdAs = IsdAs::new(1, 3);
    const ABROAD: IsdAs = IsdAs::new(2, 2);
    const HOUR: Duration = Duration::from_secs(3600);

    fn name() -> Name {
        "pay@BANKDEFF".parse().unwrap()
    }

    fn at(port: u16) -> Address {
        Address { isd_as: BANK, host: ([10, 0, 0, 1], port).into(), endpoint: 0 }
    }

    /// Fresh word that each of the `owners` has been given the BIC, and lists that port.
    fn tell(publisher: &Publisher, owners: &[IsdAs], port: u16, pin: Option<Isd>) {
        let (mut trust, mut table) = (TrustStore::new(), Table::default());
        let now = Wall::from_secs(1_800_000_000);
        let instance = Instance { host: at(port).host, endpoint: 0, weight: 1 };
        for &owner in owners {
            let core = IsdAs::new(owner.isd(), 1);
            let domain = Domain::with_members(&[core], &[owner], now);
            domain.add_to(&mut trust, now).unwrap();
            let root = domain.authority(core).unwrap();
            let gift = Entry::give(name().bic, Some(owner), now, root, domain.trc()).unwrap();
            let list =
                Entry::list(&[(name(), [instance].into())].into(), now, &domain.signer(owner));
            for entry in [gift, list.unwrap()] {
                table.add(&entry, Source::Anywhere, &trust, now).unwrap();
            }
        }
        let pins = BTreeMap::from_iter(pin.map(|isd| (name().bic, isd)));
        let terms = [1, 2].map(|isd| (isd, Deadline::after(HOUR)));
        publisher.publish(Some(Book::new(&table, &pins, &trust, now)), Some(terms.into()));
    }

    fn resolver() -> (Publisher, Resolver) {
        let publisher = Publisher::default();
        tell(&publisher, &[BANK], 1, None);
        let resolver = publisher.resolver(Waker::new().unwrap());
        (publisher, resolver)
    }

    async fn is_ready(future: Pin<&mut impl Future>) -> bool {
        tokio::time::timeout(Duration::from_secs(1), future).await.is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn a_message_is_withdrawn_after_a_move_or_a_lapse_but_may_finish_at_a_retired_instance() {
        let changes: [fn(&Publisher); 3] = [
            |it| tell(it, &[BANK], 2, None),
            |it| tell(it, &[RIVAL], 1, None),
            |it| it.publish(None, Some(BTreeMap::new())),
        ];
        for (has_begun, expected) in [(false, [true; 3]), (true, [false, true, true])] {
            for (change, is_withdrawn) in changes.into_iter().zip(expected) {
                let ((publisher, resolver), name) = (resolver(), name());
                let mut astray = pin!(resolver.astray(&name, at(1), || has_begun, Duration::ZERO));
                assert!(!is_ready(astray.as_mut()).await);
                change(&publisher);
                assert_eq!(is_ready(astray).await, is_withdrawn);
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_lapse_that_ends_within_the_grace_withdraws_nothing() {
        let ((publisher, resolver), name) = (resolver(), name());
        let mut astray = pin!(resolver.astray(&name, at(1), || true, HOUR / 4));
        publisher.publish(None, Some(BTreeMap::new()));
        assert!(!is_ready(astray.as_mut()).await);
        tell(&publisher, &[BANK], 1, None);
        assert!(tokio::time::timeout(HOUR / 2, astray).await.is_err());
    }

    #[test]
    fn a_receiver_goes_by_fresh_word_of_its_own_domain_alone() {
        for (owners, port, pin, is_its) in [
            (&[BANK][..], 1, None, true),
            (&[BANK], 2, None, false),
            (&[RIVAL], 1, None, false),
            (&[BANK, ABROAD], 1, None, true),
            (&[BANK, ABROAD], 1, Some(2), true),
        ] {
            let publisher = Publisher::default();
            let resolver = publisher.resolver(Waker::new().unwrap());
            tell(&publisher, owners, port, pin);
            assert_eq!(resolver.vouches_for(&name(), at(1)), Ok(is_its));
            publisher.publish(None, Some([(2, Deadline::after(HOUR))].into()));
            assert_eq!(resolver.vouches_for(&name(), at(1)), Err(Unresolved::NotHeard));
        }
    }

    #[test]
    fn a_former_owner_takes_payments_only_until_its_earlier_word_ends() {
        for (left, takes) in [(HOUR, true), (Duration::ZERO, false)] {
            let (publisher, resolver) = resolver();
            publisher.publish(None, Some([(1, Deadline::after(left))].into()));
            tell(&publisher, &[RIVAL], 1, None);
            assert_eq!(resolver.vouches_for(&name(), at(1)), Ok(takes));
        }
    }

    #[test]
    fn any_hundred_turns_follow_the_weights_of_those_that_are_fit() {
        let instance =
            |(weight, endpoint)| Instance { host: ([10, 0, 0, 1], 1).into(), endpoint, weight };
        let instances = [5, 0, 3, 2].into_iter().zip(0..).map(instance).collect();
        let service = Service(Resolved { member: IsdAs::new(1, 1), instances });
        for (unfit, shares) in [(9, [50, 0, 30, 20]), (0, [0, 0, 60, 40])] {
            for start in [0, 12_345, u32::MAX - 50] {
                let mut firsts = [0u32; 4];
                for turn in 0..100 {
                    let order =
                        service.in_turn(start.wrapping_add(turn), |it| it.endpoint != unfit);
                    firsts[usize::from(order[0].endpoint)] += 1;
                    assert_eq!(order[3].endpoint, 1);
                }
                assert!(firsts.iter().zip(shares).all(|(a, b)| a.abs_diff(b) <= 2), "{firsts:?}");
            }
        }
    }
}
