//! Passes an endpoint's deliveries to its application, a turn's worth at a time.
//!
//! One by one, an application that is quicker than the host's thread would fall asleep, and be
//! woken by a system call, for each.

use tokio::sync::mpsc;

use crate::Delivery;

pub(super) fn channel() -> (Inbox, Arrivals) {
    let (sender, batches) = mpsc::unbounded_channel();
    (Inbox { sender, gathered: Vec::new() }, Arrivals { batches, batch: Vec::new().into_iter() })
}

/// The end that the host's thread holds.
pub(super) struct Inbox {
    sender: mpsc::UnboundedSender<Vec<Delivery>>,
    pub gathered: Vec<Delivery>,
}

impl Inbox {
    /// Passes on what has gathered. Returns it, if the application's end has gone.
    pub fn flush(&mut self) -> Vec<Delivery> {
        let batch = std::mem::take(&mut self.gathered);
        self.sender.send(batch).err().map_or_else(Vec::new, |unsent| unsent.0)
    }
}

/// The application's end.
pub(super) struct Arrivals {
    batches: mpsc::UnboundedReceiver<Vec<Delivery>>,
    batch: std::vec::IntoIter<Delivery>,
}

impl Arrivals {
    /// The next delivery, unless the other end has gone. Safe to cancel.
    pub async fn next(&mut self) -> Option<Delivery> {
        while self.batch.len() == 0 {
            self.batch = self.batches.recv().await?.into_iter();
        }
        self.batch.next()
    }

    /// Takes no more, and yields what is left.
    pub fn close(&mut self) -> impl Iterator<Item = Delivery> {
        self.batches.close();
        self.batch.by_ref().chain(std::iter::from_fn(|| self.batches.try_recv().ok()).flatten())
    }
}
