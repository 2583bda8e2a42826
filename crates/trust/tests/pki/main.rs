//! The trust crate through its public interface.

#![allow(clippy::print_stderr)]

mod attestations;
mod decisions;
mod export;
mod files;
mod grants;
mod names;
mod parsing;
mod revoked_hosts;
mod rosters;
mod samples;
mod store;
mod updates;

use std::time::Duration;

use tessa_clock::Wall;
use tessa_trust::{Domain, TrustStore};
use tessa_wire::IsdAs;

const NOW: Wall = Wall::from_secs(1_800_000_000);
const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);
const CORES: [IsdAs; 3] = [IsdAs::new(1, 1), IsdAs::new(1, 2), IsdAs::new(1, 3)];
const LEAF: IsdAs = IsdAs::new(1, 0xff00_0000_0111);

/// A domain, and a store that holds all of it.
fn founded() -> (Domain, TrustStore) {
    let (domain, mut store) = (Domain::with_members(&CORES, &[LEAF], NOW), TrustStore::new());
    domain.add_to(&mut store, NOW).unwrap();
    (domain, store)
}
