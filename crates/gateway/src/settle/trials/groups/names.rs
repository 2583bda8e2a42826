//! The receiving group's name, which a payer's hosts have not always heard.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use tessa_endpoint::{Address, IsdAs, Name, Service, Unresolved};
use tessa_trust::names::{Instance, Resolved};

use crate::group::SEATS;
use crate::settle::sender::Names;

/// Clones share whether it has lapsed.
#[derive(Clone)]
pub(crate) struct Listing {
    pub seats: [Address; SEATS],
    pub has_lapsed: Arc<AtomicBool>,
}

pub(super) fn name() -> Name {
    "payments@BANKDEFF".parse().unwrap()
}

impl Names for Listing {
    fn resolve(&self, _: &Name) -> Result<Service, Unresolved> {
        let instance = |it: Address| Instance { host: it.host, endpoint: it.endpoint, weight: 1 };
        let (member, instances) = (self.seats[0].isd_as, self.seats.map(instance).into());
        let service = Service::from(Resolved { member, instances });
        (!self.has_lapsed.load(Relaxed)).then_some(service).ok_or(Unresolved::NotHeard)
    }

    fn listed_by(&self, _: &Name, member: IsdAs) -> Vec<Address> {
        self.seats.into_iter().filter(|it| it.isd_as == member).collect()
    }
}
