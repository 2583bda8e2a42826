//! A count for each of a host's endpoints, which costs a message no lookup.

use crate::EndpointId;

#[derive(Default)]
pub(crate) struct Tally(Vec<u32>);

impl Tally {
    #[inline]
    pub fn add(&mut self, endpoint: EndpointId) {
        let place = usize::from(endpoint);
        if place >= self.0.len() {
            self.0.resize(place + 1, 0);
        }
        self.0[place] += 1;
    }

    /// Takes off one that was added.
    #[inline]
    pub fn remove(&mut self, endpoint: EndpointId) {
        self.0[usize::from(endpoint)] -= 1;
    }

    #[inline]
    pub fn has_any(&self, endpoint: EndpointId) -> bool {
        self.0.get(usize::from(endpoint)).is_some_and(|&count| count > 0)
    }
}
