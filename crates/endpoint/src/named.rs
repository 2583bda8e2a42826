//! Sends to a name's instances in turn.

use std::collections::HashMap;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use tessa_clock::Deadline;
use tessa_trust::names::{Name, Unresolved};

use crate::{Address, Endpoint, Report, Resolver, SendError, Service, Terms};

/// How long an instance has to take a message while there are others: the bound on a failover.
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

impl Named {
    /// Like [`Endpoint::send_by`]. Returns the instance that was tried last, and its report. No other has the
    /// message, so after "unknown" that is the one to ask. If the name does not resolve, nothing was sent.
    pub async fn send_by(
        &self,
        from: &Endpoint,
        body: impl Into<Bytes>,
        terms: Terms,
    ) -> Result<(Address, Report), Unresolved> {
        let (service, body) =
            (self.resolver.resolve(&self.name, terms.leave_by).await?, body.into());
        let mut rest = self.order(&service).into_iter();
        loop {
            let to = rest.next().expect("a name has an instance");
            let share = terms.leave_by.left() / (1 + rest.len() as u32);
            let leave_by =
                if rest.len() == 0 { terms.leave_by } else { Deadline::after(share.min(PATIENCE)) };
            let report = from.send_by(to, body.clone(), Terms { leave_by, ..terms.clone() }).await;
            match report.result {
                Ok(_) => self.passed_over().remove(&to),
                Err(_) => self.passed_over().insert(to, Deadline::after(PASSED_OVER_FOR)),
            };
            if rest.len() == 0 || !matches!(report.result, Err(SendError::NotSent(_))) {
                return Ok((to, report));
            }
        }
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
