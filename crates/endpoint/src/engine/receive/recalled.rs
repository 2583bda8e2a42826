//! Deliveries that must not be handed over after all.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError};

use crate::Token;

/// Shared with whichever thread takes deliveries off a queue. It is nearly always empty, and then
/// costs no lock.
#[derive(Clone, Default)]
pub(crate) struct Recalled(Arc<(AtomicBool, Mutex<BTreeSet<Token>>)>);

impl Recalled {
    pub fn contains(&self, token: Token) -> bool {
        self.is_used() && self.with(|tokens| tokens.contains(&token))
    }

    pub(super) fn insert(&self, token: Token) {
        self.with(|tokens| tokens.insert(token));
    }

    pub(super) fn remove(&self, token: Token) {
        if self.is_used() {
            self.with(|tokens| tokens.remove(&token));
        }
    }

    fn is_used(&self) -> bool {
        self.0.0.load(Ordering::Acquire)
    }

    fn with(&self, work: impl FnOnce(&mut BTreeSet<Token>) -> bool) -> bool {
        let mut tokens = self.0.1.lock().unwrap_or_else(PoisonError::into_inner);
        let result = work(&mut tokens);
        self.0.0.store(!tokens.is_empty(), Ordering::Release);
        result
    }
}
