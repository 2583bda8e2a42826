//! TRCs and certificates that SCION's own tools made.

use std::path::PathBuf;

use tessa_clock::Wall;
use tessa_trust::folder::{read_certificate, read_chain, read_trc};
use tessa_trust::{Kind, TrcError, TrustError, TrustStore};

const JULY_2020: Wall = Wall::from_secs(1_593_600_000);

fn samples() -> Option<PathBuf> {
    let folder = std::env::var_os("TESSA_SCION_SAMPLES");
    if folder.is_none() {
        eprintln!("skipped: TESSA_SCION_SAMPLES is not set");
    }
    Some(PathBuf::from(folder?).join("trust"))
}

#[test]
fn the_sample_trc_and_its_updates_verify() {
    let Some(folder) = samples() else { return };
    let [first, second, third] =
        [1, 2, 3].map(|serial| read_trc(&folder.join(format!("ISD1-B1-S{serial}.trc"))).unwrap());
    assert_eq!(first.verify(None).unwrap().voted_by, None);
    assert_eq!(second.verify(Some(&first)).unwrap().voted_by, Some(Kind::Regular));
    assert_eq!(third.verify(Some(&second)).unwrap().voted_by, Some(Kind::Regular));
    assert_eq!(third.verify(Some(&first)).unwrap_err(), TrcError::NeedsPredecessor(second.id()));
    for trc in [first, second, third] {
        assert_eq!(trc.payload().encode().unwrap(), trc.raw_payload());
    }
}

#[test]
fn the_sample_certificates_are_of_their_kinds() {
    let Some(folder) = samples() else { return };
    for kind in [Kind::Sensitive, Kind::Regular, Kind::Root, Kind::Ca, Kind::Member] {
        assert_eq!(read_certificate(&folder.join(format!("{kind}.crt"))).unwrap().kind(), kind);
    }
}

#[test]
fn the_sample_chains_verify_under_their_own_trcs_until_they_expire() {
    let Some(folder) = samples().map(|folder| folder.join("verifychain")) else { return };
    let chain = |name: &str| read_chain(&folder.join(name).with_extension("pem")).unwrap();
    let mut store = TrustStore::new();
    store.add_trc(read_trc(&folder.join("ISD1-B1-S1.trc")).unwrap(), JULY_2020).unwrap();
    let foreign = chain("ISD2-ASff00_0_210");
    assert_eq!(store.verify_chain(&foreign, JULY_2020), Err(TrustError::UnknownDomain(2)));
    store.add_trc(read_trc(&folder.join("ISD2-B1-S1.trc")).unwrap(), JULY_2020).unwrap();
    for chain in [chain("ISD1-ASff00_0_110"), chain("ISD1-ASff00_0_111"), foreign] {
        assert_eq!(store.verify_chain(&chain, JULY_2020), Ok(()));
        let refusal = store.verify_chain(&chain, crate::NOW).unwrap_err();
        assert!(matches!(refusal, TrustError::NotValidNow(..)), "{refusal}");
    }
}
