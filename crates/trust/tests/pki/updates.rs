//! Who must vote for and sign which TRC.

use tessa_trust::{Domain, Draft, Identity, Kind, Payload, PlanError, Trc, TrcError};

use crate::{CORES, HOUR, LEAF, NOW, founded};

fn everybody(domain: &Domain) -> Vec<Identity> {
    let roots = CORES.map(|core| domain.authority(core).unwrap().root(domain.trc()).unwrap());
    [domain.voters(), &roots].concat()
}

fn signed(payload: &Payload, signers: &[Identity]) -> Trc {
    let unsigned = Trc::unsigned(&payload.encode().unwrap()).unwrap();
    signers.iter().fold(unsigned, |trc, signer| trc.signed_by(signer, NOW).unwrap())
}

fn replacing(domain: &Domain, new: &Identity) -> Payload {
    let draft = Draft { certificates: vec![new.cert.clone()], ..Draft::default() };
    draft.update(domain.trc().payload(), HOUR, NOW).unwrap()
}

fn missing(trc: &Trc, before: Option<&Trc>) -> Vec<String> {
    match trc.verify(before) {
        Err(TrcError::MissingSignatures(names)) => names,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_base_trc_needs_every_voter() {
    let (domain, _) = founded();
    let short = signed(domain.trc().payload(), &domain.voters()[1..]);
    assert_eq!(missing(&short, None), [domain.voters()[0].cert.to_string()]);
    let rest = signed(domain.trc().payload(), &domain.voters()[..1]);
    assert!(short.combined_with(&rest).unwrap().verify(None).is_ok());
}

#[test]
fn a_regular_update_needs_the_root_that_it_replaces() {
    let (domain, _) = founded();
    let payload = replacing(&domain, &Identity::standard(Kind::Root, CORES[0], NOW).unwrap());
    let voted = signed(&payload, domain.voters());
    assert_eq!(missing(&voted, Some(domain.trc())), ["cp-root \"1-1 cp-root\""]);
    let update = signed(&payload, &everybody(&domain)).verify(Some(domain.trc())).unwrap();
    assert_eq!(update.voted_by, Some(Kind::Regular));
}

#[test]
fn a_replaced_voter_must_vote_and_its_successor_must_sign() {
    let (domain, _) = founded();
    let new = Identity::standard(Kind::Regular, CORES[2], NOW).unwrap();
    let mut payload = replacing(&domain, &new);
    let voted = signed(&payload, domain.voters());
    assert_eq!(missing(&voted, Some(domain.trc())), [new.cert.to_string()]);
    assert!(voted.signed_by(&new, NOW).unwrap().verify(Some(domain.trc())).is_ok());
    payload.votes.pop();
    let refusal = payload.follows(Some(domain.trc().payload())).unwrap_err();
    assert!(matches!(refusal, TrcError::ReplacedVoterMustVote(_)));
}

#[test]
fn only_sensitive_voters_change_who_governs() {
    let (domain, _) = founded();
    let before = domain.trc().payload();
    let regular_votes = Draft::default().update(before, HOUR, NOW).unwrap().votes;
    let adding = |kind, member| Draft {
        certificates: vec![Identity::standard(kind, member, NOW).unwrap().cert],
        ..Draft::default()
    };
    for draft in [
        Draft { quorum: Some(1), ..Draft::default() },
        Draft { cores: [&CORES[..], &[LEAF]].concat(), ..Draft::default() },
        Draft { authoritative: vec![CORES[0]], ..Draft::default() },
        Draft { remove: vec![CORES[2]], ..Draft::default() },
        adding(Kind::Sensitive, CORES[0]),
        adding(Kind::Regular, LEAF),
        adding(Kind::Root, LEAF),
    ] {
        let mut payload = draft.update(before, HOUR, NOW).unwrap();
        assert_eq!(payload.follows(Some(before)).unwrap().voted_by, Some(Kind::Sensitive));
        payload.votes = regular_votes.clone();
        assert!(matches!(payload.follows(Some(before)), Err(TrcError::NeedsSensitiveVotes(_))));
    }
}

#[test]
fn votes_are_counted_once_each_against_the_old_quorum() {
    let (domain, _) = founded();
    let before = domain.trc().payload();
    let alone = Draft { voters: vec![CORES[0]], quorum: Some(1), ..Draft::default() };
    let refusal = alone.update(before, HOUR, NOW).unwrap_err();
    assert!(matches!(refusal, PlanError::Update(TrcError::TooFewVotes { votes: 1, quorum: 2 })));

    let payload = Draft::default().update(before, HOUR, NOW).unwrap();
    // The same voter twice, both kinds of voter, a root, and nobody.
    for votes in [[3, 3], [3, 0], [6, 7], [3, 99]] {
        let payload = Payload { votes: votes.to_vec(), ..payload.clone() };
        assert!(matches!(payload.follows(Some(before)), Err(TrcError::BadVote(_))), "{votes:?}");
    }
}

#[test]
fn a_signature_by_another_key_is_refused() {
    let (domain, _) = founded();
    let payload = Draft::default().update(domain.trc().payload(), HOUR, NOW).unwrap();
    let mut signers = domain.voters().to_vec();
    signers[3].key = signers[0].key.clone();
    let refusal = signed(&payload, &signers).verify(Some(domain.trc())).unwrap_err();
    assert_eq!(refusal, TrcError::BadSignature(signers[3].cert.to_string()));
}

#[test]
fn a_trc_may_have_only_translated_descriptions() {
    use der::asn1::{AnyRef, PrintableStringRef};
    use der::{Decode, Encode, Tag, TagNumber, Tagged};

    let (domain, _) = founded();
    let mut fields = Vec::<AnyRef>::from_der(domain.trc().raw_payload()).unwrap();
    fields.retain(|field| field.tag() != Tag::Utf8String);
    let (language, text) = (PrintableStringRef::new("de-CH").unwrap(), "Zürcher Abwicklung");
    let text = AnyRef::new(Tag::Utf8String, text.as_bytes()).unwrap();
    let list = vec![vec![AnyRef::from(language), text]].to_der().unwrap();
    let tag = Tag::ContextSpecific { constructed: true, number: TagNumber::N0 };
    fields.push(AnyRef::new(tag, &list).unwrap());
    let trc = tessa_trust::Trc::unsigned(&fields.to_der().unwrap()).unwrap();
    let trc = trc.signed_as_needed(None, domain.voters(), NOW).unwrap();
    assert_eq!(trc.payload().description, "Zürcher Abwicklung");
    assert_eq!(tessa_trust::TrustStore::new().add_trc(trc, NOW), Ok(true));
}
