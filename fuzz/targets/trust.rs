//! Certificates, chains, TRCs, decisions, grants, rosters and private keys, and what a trust store makes of them.
#![no_main]

use std::cell::LazyCell;

use tessa_fuzz::*;
use tessa_trust::*;

thread_local!(static BASE: LazyCell<Trc> = LazyCell::new(|| {
    let domain = Domain::with_members(&[CORE], &[MIDDLE], NOW.wall);
    let (trc, chain) = (domain.trc().clone(), domain.chains().next().unwrap().clone());
    let grants = domain.credentials(CORE).grant(chain.key(), [10, 0, 0, 1].into(), chain.validity());
    let roster = Roster::sign(chain.ca(), &PrivateKey::generate(), [chain.member()], &[], &[(chain.isd_as(), chain.key().clone())], NOW.wall).unwrap();
    let pieces = [roster.encode(), Material::Trc(trc.clone()).encode(), Material::Chain(chain.clone()).encode(), grants.unwrap()[0].encode()];
    let parts = [trc.raw(), trc.raw_payload(), chain.member().raw(), chain.ca().raw()];
    seed("trust", pieces.iter().map(|piece| &piece[..]).chain(parts));
    trc
}));

libfuzzer_sys::fuzz_target!(init: BASE.with(|trc| _ = trc.id()), |bytes: &[u8]| {
    _ = (Certificate::parse(bytes), Payload::parse(bytes), Decision::parse(bytes));
    _ = (PrivateKey::from_der(bytes), Trc::unsigned(bytes), Grant::parse(bytes));
    for piece in [Material::decode(bytes), Trc::parse(bytes).map(Material::Trc), Roster::parse(bytes).map(Material::Roster)].into_iter().flatten() {
        BASE.with(|base| offer(base, piece));
    }
});

fn offer(base: &Trc, piece: Material) {
    if let Material::Trc(trc) = &piece {
        _ = (trc.verify(None), trc.verify(Some(base)), base.verify(Some(trc)));
    }
    let mut store = TrustStore::new();
    store.add_trc(base.clone(), NOW.wall).unwrap();
    _ = (piece.rank(), store.add(piece, NOW.wall));
}
