//! Gives out a host's endpoint numbers. One is free only once every thread has done with it.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use tokio::sync::watch;

use crate::{EndpointId, NumberTaken};

/// Ends when the last thread has removed the endpoint.
type Life = watch::Receiver<()>;

#[derive(Default)]
pub(super) struct Numbers(Mutex<BTreeMap<EndpointId, Life>>);

impl Numbers {
    /// Takes the `wanted` number, or the lowest that is free, for that `life`.
    pub fn take(&self, wanted: Option<EndpointId>, life: Life) -> Result<EndpointId, NumberTaken> {
        let mut lives = self.lock();
        let is_free = |number: &_| lives.get(number).is_none_or(|it| it.has_changed().is_err());
        let number = wanted.or_else(|| (0..=EndpointId::MAX).find(is_free)).unwrap_or_default();
        if !is_free(&number) {
            return Err(NumberTaken(number));
        }
        lives.insert(number, life);
        Ok(number)
    }

    /// Frees a number early, since every thread has been told to remove its endpoint at once.
    pub fn free(&self, number: EndpointId, life: &Life) {
        let mut lives = self.lock();
        if lives.get(&number).is_some_and(|it| it.same_channel(life)) {
            lives.remove(&number);
        }
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<EndpointId, Life>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
