//! Finds the outgoing sessions of one endpoint, or of one pair, with no look at the others.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use smallvec::SmallVec;
use tessa_wire::IsdAs;

use super::SessionKey;
use crate::{Address, EndpointId};

const LOWEST: Address = Address {
    isd_as: IsdAs(0),
    host: SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0),
    endpoint: 0,
};

/// A pair has several while retired ones finish their messages.
#[derive(Default)]
pub(super) struct Pairs(BTreeMap<(EndpointId, Address), SmallVec<[SessionKey; 2]>>);

impl Pairs {
    pub fn insert(&mut self, pair: (EndpointId, Address), key: SessionKey) {
        self.0.entry(pair).or_default().push(key);
    }

    pub fn remove(&mut self, pair: (EndpointId, Address), key: SessionKey) {
        if let Entry::Occupied(mut keys) = self.0.entry(pair) {
            keys.get_mut().retain(|it| *it != key);
            if keys.get().is_empty() {
                keys.remove();
            }
        }
    }

    pub fn of(&self, from: EndpointId) -> impl Iterator<Item = SessionKey> {
        let pairs = self.0.range((from, LOWEST)..).take_while(move |(pair, _)| pair.0 == from);
        pairs.flat_map(|(_, keys)| keys.iter().copied())
    }

    /// The oldest first.
    pub fn between(&self, from: EndpointId, to: Address) -> &[SessionKey] {
        self.0.get(&(from, to)).map_or(&[], |keys| keys)
    }
}
