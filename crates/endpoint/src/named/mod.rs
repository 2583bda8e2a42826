//! Sends to a name's instances in turn.

pub(crate) mod label;

use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use tessa_clock::Deadline;
use tessa_trust::names::{Name, Unresolved};

use crate::{
    Address, Endpoint, NotSent, Report, Resolver, SendError, Service, SharedPath, Terms, Witness,
};

/// The bound on a failover. An instance has so long to take a message while there are others, and twice as long each
/// time round. And a message that has left has so long to be acknowledged once its BIC has moved.
const PATIENCE: Duration = Duration::from_secs(1);

/// One that has failed is tried last for so long. Only a message can show that it is back.
const PASSED_OVER_FOR: Duration = Duration::from_secs(30);

/// Sends to one name: by weight, and to another instance after "not sent".
pub struct Named {
    name: Name,
    resolver: Resolver,
    turn: AtomicU32,
    passed_over: Mutex<HashMap<Address, Deadline>>,
}

/// Notes that a message has begun to leave, and tells the caller's own witness.
#[derive(Debug)]
struct Departure(AtomicBool, Option<Arc<dyn Witness>>);

impl Witness for Departure {
    fn before(&self, path: &SharedPath) {
        self.0.store(true, Relaxed);
        self.1.iter().for_each(|it| it.before(path));
    }
}

impl Named {
    /// Like [`Endpoint::send_by`]. Returns the instance that was tried last, and its report. No other has the
    /// message, so after "unknown" that is the one to ask. If the name does not resolve, nothing was sent.
    ///
    /// The receiver learns the name from [`Pending::name`](crate::Pending::name).
    pub async fn send_by(
        &self,
        from: &Endpoint,
        body: impl Into<Bytes>,
        terms: Terms,
    ) -> Result<(Address, Report), Unresolved> {
        let (body, mut last) = (body.into(), None);
        let first_patience = PATIENCE.min(terms.leave_by.left() / 2);
        // How often each has been silent, and those that have failed outright.
        let (mut silences, mut spent) = (HashMap::<Address, u32>::new(), Vec::new());
        loop {
            let mut rest = self.order(&self.resolver.resolve(&self.name, terms.leave_by).await?);
            rest.retain(|it| !spent.contains(it));
            let Some(&to) = rest.iter().min_by_key(|it| silences.get(it)) else {
                return Ok(last.expect("a name has an instance"));
            };
            let patience = match rest.len() {
                1 => terms.leave_by.left(),
                _ => first_patience * 2u32.saturating_pow(*silences.get(&to).unwrap_or(&0)),
            };
            let leave_by = Deadline::after(patience).min(terms.leave_by);
            let halfway = Deadline::after(leave_by.left() / 2);
            let its_terms = Terms { leave_by, ..terms.clone() };
            let report = self.send_to(from, to, body.clone(), its_terms).await;
            match report.result {
                Err(SendError::NotSent(NotSent::Withdrawn)) => {}
                Err(SendError::NotSent(_)) if !halfway.has_passed() => spent.push(to),
                Err(SendError::NotSent(_)) if leave_by < terms.leave_by => {
                    *silences.entry(to).or_default() += 1
                }
                _ => return Ok((to, report)),
            }
            last = Some((to, report));
        }
    }

    async fn send_to(&self, from: &Endpoint, to: Address, body: Bytes, terms: Terms) -> Report {
        let departure = Arc::new(Departure(false.into(), terms.witness));
        let terms = Terms { witness: Some(departure.clone()), ..terms };
        let send = |terms| {
            let has_left = || departure.0.load(Relaxed);
            let astray = self.resolver.astray(&self.name, to, has_left, PATIENCE);
            from.send_until(to, body.clone(), terms, Box::pin(astray))
        };
        let label = label::with_name(&terms.label, &self.name);
        let mut report = send(Terms { label, ..terms.clone() }).await;
        // A peer that reads no names has one application for all, and no gateway takes so long a label.
        if let Err(SendError::NotSent(NotSent::NoCalls | NotSent::LabelTooLarge(_))) = report.result
        {
            report = send(terms).await;
        }
        match report.result {
            Ok(_) => self.passed_over().remove(&to),
            Err(SendError::NotSent(NotSent::Withdrawn)) => None,
            Err(_) => self.passed_over().insert(to, Deadline::after(PASSED_OVER_FOR)),
        };
        report
    }

    fn order(&self, service: &Service) -> Vec<Address> {
        let mut failed = self.passed_over();
        failed.retain(|_, until| !until.has_passed());
        let mut order =
            service.in_turn(self.turn.fetch_add(1, Relaxed), |it| !failed.contains_key(&it));
        order.sort_by_key(|it| failed.contains_key(it));
        order
    }

    fn passed_over(&self) -> MutexGuard<'_, HashMap<Address, Deadline>> {
        self.passed_over.lock().expect("nothing panics while it holds them")
    }
}

impl Resolver {
    /// A sender for `name`. Keep it, since it remembers which instances have failed.
    pub fn named(&self, name: Name) -> Named {
        let (resolver, turn) = (self.clone(), fastrand::u32(..).into());
        Named { name, resolver, turn, passed_over: Mutex::default() }
    }
}
