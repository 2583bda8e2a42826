//! Counts the responses that HTTP/2 holds for a client towards its backlog.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use bytes::Bytes;

use crate::backlog::{Backlog, Charge};

/// One connection's.
pub(super) struct Unsent {
    pub backlog: Arc<Backlog>,
    /// By address, since many calls share one response.
    responses: Mutex<BTreeMap<usize, Weak<(Bytes, Charge)>>>,
}

struct Counted {
    response: Arc<(Bytes, Charge)>,
    _open_call: Arc<Unsent>,
}

impl Unsent {
    pub fn new(backlog: Arc<Backlog>) -> Arc<Unsent> {
        Arc::new(Unsent { backlog, responses: Mutex::default() })
    }

    /// Each call holds this until its response has left, and so does the connection.
    pub fn open_calls(self: &Arc<Unsent>) -> usize {
        Arc::strong_count(self) - 1
    }

    /// The same bytes, which count until the last call that has them is done with them.
    pub fn count(self: &Arc<Unsent>, response: Bytes) -> Bytes {
        let mut responses = self.responses.lock().unwrap_or_else(PoisonError::into_inner);
        let address = response.as_ptr().addr();
        let counted = responses.get(&address).and_then(Weak::upgrade).unwrap_or_else(|| {
            let charge = self.backlog.charge(response.len());
            let counted = Arc::new((response, charge));
            responses.retain(|_, it| it.strong_count() > 0);
            responses.insert(address, Arc::downgrade(&counted));
            counted
        });
        Bytes::from_owner(Counted { response: counted, _open_call: self.clone() })
    }
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.response.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_response_counts_once_and_until_its_last_call_has_sent_it() {
        let backlog = Arc::<Backlog>::default();
        let (unsent, size) = (Unsent::new(backlog.clone()), || backlog.behind().map(|it| it.0));
        let (shared, other) = (Bytes::from(vec![1; 100]), Bytes::from(vec![2; 10]));
        let mut calls = Vec::from([&shared, &shared, &other].map(|it| unsent.count(it.clone())));
        assert_eq!(calls, [shared.clone(), shared, other]);
        let sizes = [(); 4].map(|()| (size(), calls.pop()).0);
        assert_eq!(sizes, [Some(110), Some(100), Some(100), None]);
    }
}
