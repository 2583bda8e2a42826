//! What is wrong with those who connect by TCP, as alarms that end when the trouble does.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tessa_ops::Snapshot;

/// Longer than the pause of anything that connects again and again.
const STANDS_FOR: Duration = Duration::from_secs(5);
/// Further ones are dropped while so many stand.
const MAX_COMPLAINTS: usize = 16;

#[derive(Default)]
pub(super) struct Complaints(RefCell<BTreeMap<String, Instant>>);

impl Complaints {
    pub fn raise(&self, text: String) {
        let mut standing = self.0.borrow_mut();
        standing.retain(|_, raised| raised.elapsed() < STANDS_FOR);
        if let Some(raised) = standing.get_mut(&text) {
            *raised = Instant::now();
        } else if standing.len() < MAX_COMPLAINTS {
            tracing::warn!("{text}");
            standing.insert(text, Instant::now());
        }
    }

    pub fn report(&self, snapshot: &mut Snapshot) {
        for (text, _) in self.0.borrow().iter().filter(|(_, at)| at.elapsed() < STANDS_FOR) {
            snapshot.alarm(text.clone());
        }
    }
}
