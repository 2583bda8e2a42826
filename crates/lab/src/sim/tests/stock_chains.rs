//! Certificates that start when they are issued, as a stock CA's do.

use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::trust::{TrustMessage, trust_message};
use tessa_rpc::Peer;
use tessa_store::Shelf;
use tessa_trust::{Chain, Identity, Kind, Material, Validity};

use super::*;
use crate::sim::Fault;

impl Script {
    /// Tells the speakers at both ends of the first link of such a certificate for the member's key.
    fn renew_from(&mut self, ahead: Duration, member: &str) {
        let domain = &self.world.blueprint.domains[&1];
        let old = domain.signer(ia(member)).chain().clone();
        let key = domain.authority(old.ca().isd_as().unwrap()).unwrap().key.clone();
        let ca = Identity { cert: old.ca().clone(), key };
        let valid = Validity::around(
            self.world.wall() + ahead,
            Duration::ZERO,
            Duration::from_secs(86_400),
        );
        let cert = ca.certify(Kind::Member, ia(member), old.key(), valid).unwrap();
        let batch =
            Material::pack([&Material::Chain(Chain::new(cert, ca.cert).unwrap())]).remove(0);
        let body = Body::Trust(TrustMessage { kind: Some(trust_message::Kind::Batch(batch)) });
        for speaker in [A, member].map(|it| self.replica(it, 0)) {
            let now = self.world.now(speaker);
            self.world.replica_mut(speaker).unwrap().on_message(
                Peer::Neighbour(1),
                body.clone(),
                now,
            );
        }
    }
}

/// TR-41. Beacons of 2 hours are backdated by 225 s.
#[test]
fn a_member_whose_certificate_is_not_backdated_passes_beacons_on() {
    let below = ([(A, 1, C, 1, "CHILD"), (C, 2, D, 1, "CHILD")], &[A][..], Shelf::Up);
    let among_cores = ([(A, 1, C, 1, "CORE"), (C, 2, D, 1, "CORE")], &[A, C, D][..], Shelf::Core);
    for (links, cores, shelf) in [below, among_cores] {
        for (lifetime_s, ahead_s) in [(21_600.0, 0), (7_200.0, 0), (21_600.0, 2)] {
            let mut script = Script::small_and_cold(cores, &links);
            for core in cores {
                script.world.reload(ia(core), |it| it.settings.segment_lifetime_s = lifetime_s);
            }
            let cut = Fault::Cut(script.slot(C, 2));
            script.world.begin(cut);
            script.run_ms(10_000);
            script.renew_from(Duration::from_secs(ahead_s), C);
            script.run_ms(2_000);
            script.world.end(cut);
            script.run_ms(8_000);
            let store = script.world.replica(script.replica(D, 0)).unwrap().store();
            assert_eq!(store.starting_at(shelf, ia(A)).count(), 1, "{shelf:?} {lifetime_s}");
        }
    }
}

/// KE-5.
#[test]
fn a_certificate_from_the_future_has_no_beacon_signed_again() {
    let mut script = Script::small(&[A], &[(A, 1, C, 1, "CHILD")]);
    script.renew_from(Duration::from_secs(3_600), C);
    let [first, later] = [(); 2].map(|()| {
        script.run_ms(20_000);
        let core = script.world.replica(script.replica(A, 0)).unwrap();
        assert_eq!(core.trust().chains(ia(C)).len(), 2);
        Vec::from_iter(core.store().ending_at(Shelf::Beacon, ia(A)).map(|it| it.timestamp()))
    });
    assert!(!first.is_empty() && first == later, "{first:?}, then {later:?}");
}
