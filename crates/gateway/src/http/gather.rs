//! Gathers messages into batches, as Nagle's algorithm does bytes (RFC 896).
//!
//! **A message waits for others only while the last batch is unanswered,** and for [`MOST_WAIT`] at most. So a lone one
//! goes at once, and the slower an application answers, the fuller its batches are.

use std::time::Duration;

/// About the most that a batch of several messages has. It fits the first window of a connection with Linux's default
/// buffers, so it arrives whole at an application that is stalled, as each message would alone.
pub(super) const BATCH_BYTES: usize = 60 << 10;
/// About one commit of a database. It leaves an application 100 batches a second that are not full.
pub(super) const MOST_WAIT: Duration = Duration::from_millis(10);

/// For one application.
pub(super) struct Gathering<T> {
    waiting: Vec<T>,
    bytes: usize,
    last: u64,
    is_last_awaited: bool,
}

/// It must be [ended](Gathering::end) by its number, at its answer or after [`MOST_WAIT`].
pub(super) type Batch<T> = (u64, Vec<T>);

impl<T> Default for Gathering<T> {
    fn default() -> Self {
        Gathering { waiting: Vec::new(), bytes: 0, last: 0, is_last_awaited: false }
    }
}

impl<T> Gathering<T> {
    /// Takes messages with their lengths, and returns the batches that are to go now.
    pub fn add(&mut self, messages: impl IntoIterator<Item = (T, usize)>) -> Vec<Batch<T>> {
        let (mut batches, was_awaited) = (Vec::new(), self.is_last_awaited);
        for (message, bytes) in messages {
            if self.bytes + bytes > BATCH_BYTES {
                batches.extend(self.take());
            }
            self.waiting.push(message);
            self.bytes += bytes;
        }
        if !was_awaited || self.bytes >= BATCH_BYTES {
            batches.extend(self.take());
        }
        batches
    }

    /// Returns the batch that has waited for this one, if any.
    pub fn end(&mut self, number: u64) -> Option<Batch<T>> {
        (number == self.last).then_some(())?;
        self.is_last_awaited = false;
        self.take()
    }

    fn take(&mut self) -> Option<Batch<T>> {
        (!self.waiting.is_empty()).then(|| {
            (self.last, self.is_last_awaited, self.bytes) = (self.last + 1, true, 0);
            (self.last, std::mem::take(&mut self.waiting))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_wait_only_for_the_last_batch_and_only_until_they_fill_one() {
        let (mut gathering, third) = (Gathering::default(), BATCH_BYTES / 3);
        assert_eq!(gathering.add([('a', third)]), [(1, vec!['a'])]);
        assert_eq!(gathering.add([('b', third), ('c', third)]), []);
        assert_eq!(gathering.add([('d', third), ('e', third)]), [(2, vec!['b', 'c', 'd'])]);
        assert_eq!(gathering.end(1), None);
        assert_eq!(gathering.end(2), Some((3, vec!['e'])));
        assert_eq!(
            gathering.add([('f', 1), ('g', 2 * BATCH_BYTES)]),
            [(4, vec!['f']), (5, vec!['g'])]
        );
        assert_eq!(gathering.end(5), None);
        assert_eq!(gathering.add([('h', 1)]), [(6, vec!['h'])]);
    }
}
