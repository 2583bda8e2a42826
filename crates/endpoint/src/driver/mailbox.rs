//! Passes work to a host's thread, which takes all that wait at once.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::Waker;

/// A burst's buffer is kept up to so many items.
const KEPT: usize = 8192;

pub(crate) struct Mailbox<T> {
    inner: Mutex<Inner<T>>,
    waker: Waker,
}

struct Inner<T> {
    items: VecDeque<T>,
    /// The thread may be asleep, so the next item must wake it. A busy one costs no system call.
    is_dozing: bool,
    is_closed: bool,
}

impl<T> Mailbox<T> {
    pub fn new(waker: Waker) -> Mailbox<T> {
        let inner = Inner { items: VecDeque::new(), is_dozing: false, is_closed: false };
        Mailbox { inner: Mutex::new(inner), waker }
    }

    /// Adds an item, or drops it if the mailbox is closed.
    pub fn post(&self, item: T) {
        let mut inner = self.lock();
        if !inner.is_closed {
            inner.items.push_back(item);
            if std::mem::take(&mut inner.is_dozing) {
                drop(inner);
                self.waker.wake();
            }
        }
    }

    /// Swaps what waits for the `empty` queue. If nothing does, it returns false, and the thread
    /// may sleep.
    pub fn take_or_doze(&self, empty: &mut VecDeque<T>) -> bool {
        empty.shrink_to(KEPT);
        let mut inner = self.lock();
        std::mem::swap(&mut inner.items, empty);
        inner.is_dozing = empty.is_empty();
        !empty.is_empty()
    }

    /// The same for a thread that stays awake.
    pub fn take(&self, empty: &mut VecDeque<T>) {
        let mut inner = self.lock();
        std::mem::swap(&mut inner.items, empty);
        inner.is_dozing = false;
    }

    pub fn waker(&self) -> &Waker {
        &self.waker
    }

    /// Says that the thread will look again before it sleeps.
    pub fn wake_up(&self) {
        self.lock().is_dozing = false;
    }

    pub fn close(&self) {
        let mut inner = self.lock();
        inner.is_closed = true;
        let left = std::mem::take(&mut inner.items);
        drop((inner, left));
    }

    fn lock(&self) -> MutexGuard<'_, Inner<T>> {
        self.inner.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
