//! Damaged input is refused: it neither panics nor gains trust.

use std::sync::LazyLock;

use proptest::prelude::*;
use proptest::sample::Index;
use prost::Message;
use tessa_proto::proto::crypto::v1::SignedMessage;
use tessa_trust::{Domain, Material, PrivateKey, PublicKey, TrustStore};

use crate::rosters::roster;
use crate::{CORES, LEAF, NOW, founded};

static DOMAIN: LazyLock<(Domain, TrustStore)> = LazyLock::new(founded);

/// Flips bits in a few bytes, and sometimes cuts the end off.
fn damage() -> impl Strategy<Value = (Vec<(Index, u8)>, Option<Index>)> {
    (
        prop::collection::vec((any::<Index>(), 1..=255u8), 1..3),
        prop::option::weighted(0.1, any::<Index>()),
    )
}

fn damaged(raw: &[u8], (flips, cut): (Vec<(Index, u8)>, Option<Index>)) -> Vec<u8> {
    let mut bytes = raw.to_vec();
    flips.into_iter().for_each(|(at, bits)| *at.get_mut(&mut bytes) ^= bits);
    bytes.truncate(cut.map_or(raw.len(), |at| at.index(raw.len())));
    bytes
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn damaged_material_is_refused_or_says_the_same(which in 0..4usize, damage in damage()) {
        let (domain, _) = &*DOMAIN;
        let ban = domain.authority(CORES[0]).unwrap().decide(&tessa_trust::Subject::Member(LEAF), false, NOW, domain.trc()).unwrap();
        let piece = &[
            Material::Trc(domain.trc().clone()),
            Material::Chain(domain.signer(LEAF).chain().clone()),
            Material::Decision(ban),
            Material::Roster(roster(domain, &[domain.signer(LEAF).chain()], NOW)),
        ][which];
        if let Ok(parsed) = Material::decode(&damaged(&piece.encode(), damage)) {
            let mut store = TrustStore::new();
            if which > 0 {
                store.add_trc(domain.trc().clone(), NOW).unwrap();
            }
            prop_assert!(parsed.id() == piece.id() || store.add(parsed, NOW).is_err());
        }
    }

    #[test]
    fn a_damaged_message_is_refused_or_says_the_same(damage in damage()) {
        let (domain, store) = &*DOMAIN;
        let message = domain.signer(LEAF).sign(b"body", &[], NOW);
        if let Ok(changed) = SignedMessage::decode(&damaged(&message.encode_to_vec(), damage)[..]) {
            let same = changed.header_and_body == message.header_and_body;
            prop_assert!(same || store.verify(&changed, &[], NOW).is_err());
        }
    }

    #[test]
    fn a_damaged_request_is_refused_or_says_the_same(damage in damage()) {
        let key = PrivateKey::generate();
        let read = PublicKey::from_signing_request(&damaged(&key.signing_request(LEAF), damage));
        prop_assert!(read.is_err() || read == Ok((LEAF, key.public().clone())));
    }
}
