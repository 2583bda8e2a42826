use std::sync::Arc;
use std::time::Duration;

use tempfile::{TempDir, tempdir};
use tessa_clock::Wall;
use tessa_endpoint::courier::MAX_ANSWERED_REPLY;
use tessa_endpoint::{Deadline, IsdAs, MAX_LABEL, Trust};
use tessa_trust::{Domain, Signatory, Signature, TrustError, TrustStore};
use tokio::sync::watch;

use super::shelf::{self, MAX_A_DAY, Shelf};
use super::testing::{ANSWER, BODY, about, parse_as_each_input, rejected, samples};
use super::*;
use crate::settle::signed::wire::SignedCall;
use crate::settle::signed::{Message, Parties, SignedOffer, Signing, Verdict};
use crate::settle::wire::{MAX_VALUE_BYTES, Question, Word};
use crate::settle::{Content, Record, State};

const NOW: Wall = Wall::from_secs(1_000_000_000);
const PAYER: IsdAs = IsdAs::new(1, 0xff00_0000_0110);
const PAYEE: IsdAs = IsdAs::new(1, 0xff00_0000_0111);

fn domain() -> Domain {
    Domain::with_members(&[PAYER], &[PAYEE], NOW)
}

fn payment(domain: &Domain) -> (Record, TempDir) {
    let log = tempdir().unwrap();
    (rejected(&domain.signer(PAYER), &domain.signer(PAYEE), log.path(), NOW), log)
}

fn verifier(domain: &Domain) -> Verifier {
    Verifier::new(vec![domain.trc().clone()]).unwrap()
}

#[test]
fn no_byte_of_a_receipt_can_change() {
    let (domain, log) = (domain(), tempdir().unwrap());
    let text = samples(&domain.signer(PAYER), &domain.signer(PAYEE), log.path(), NOW).remove(0);
    let mut verifier = verifier(&domain);
    assert!(parse_as_each_input(&text, &mut verifier).is_some());
    // The second changes a letter's case.
    for (at, bit) in (0..text.len()).flat_map(|at| [(at, 1), (at, 0x20)]) {
        let mut changed = text.clone();
        changed[at] ^= bit;
        assert_eq!(parse_as_each_input(&changed, &mut verifier), None, "byte {at}");
    }
}

#[test]
fn a_failure_names_its_cause() {
    let (domain, forger) = (domain(), domain());
    let ((record, log), mut verifier) = (payment(&domain), verifier(&domain));
    let receipt = |record: &Record| Receipt::in_log(record, log.path()).unwrap().unwrap();
    let good = receipt(&record);
    let verified = verifier.verify(&good).unwrap();
    assert_eq!((verified.check_body(BODY), verified.check_answer(ANSWER)), (Ok(()), Ok(())));
    assert!(matches!(verified.check_body(ANSWER), Err(Flaw::Other("body", _))));
    assert!(matches!(verified.check_answer(BODY), Err(Flaw::Other("answer", _))));

    let forged = rejected(&domain.signer(PAYER), &forger.signer(PAYEE), log.path(), NOW);
    assert!(matches!(verifier.verify(&receipt(&forged)), Err(Flaw::Verdict(_))));

    let mut turned = record.clone();
    turned.signed.as_mut().unwrap().verdict.as_mut().unwrap().as_mut().unwrap().state =
        State::Acknowledged;
    let flaw = verifier.verify(&receipt(&turned)).unwrap_err();
    assert_eq!(flaw, Flaw::Verdict(TrustError::BadSignature(PAYEE)));
}

#[test]
fn a_verdict_is_signed_once_and_only_for_its_own_message() {
    let domain = domain();
    let (mut record, _log) = payment(&domain);
    let signatory = Signatory::new(&domain.signer(PAYEE)).into();
    let signing = Signing { offer: *record.signed_offer().unwrap(), signatory };
    assert!(!record.sign_verdict(Some(&signing), NOW));
    for (state, body, is_signed) in [
        (State::Acknowledged, BODY, true),
        (State::Acknowledged, ANSWER, false),
        (State::Void, BODY, false),
        (State::Conflict, BODY, false),
    ] {
        let content = Some(Content::of("text/xml", body));
        let mut record = Record { state, content, signed: None, ..record.clone() };
        assert_eq!(record.sign_verdict(Some(&signing), NOW), is_signed, "{state:?}");
    }
    // A ledger would answer for the void's fingerprint, or for any.
    for fingerprint in [None, Some([0; 32])] {
        let void = Question::Void { about: about("k"), fingerprint };
        assert_eq!(SignedCall::parse(&SignedCall::around(void, &signing.offer).to_bytes()), None);
    }
}

#[test]
fn only_a_signed_record_has_more_bytes() {
    let (signed, _log) = payment(&domain());
    let plain = Record { signed: None, ..signed.clone() };
    assert!(signed.encode().starts_with(&plain.encode()) && plain.encode().ends_with(ANSWER));
    for record in [signed, plain] {
        assert_eq!(Record::decode(record.key.clone(), &record.encode()), Some(record));
    }
}

#[test]
fn the_longest_signatures_fit_their_calls_and_replies() {
    let long = "x".repeat(MAX_VALUE_BYTES);
    let signature = Signature { warrant: [0; 16], time: NOW, der: vec![0; 139] };
    let message = Message { kind: long.clone(), digest: [0; 32] };
    let offer = SignedOffer { message, signature: signature.clone() };
    for question in [
        Question::Offer { about: about(&long), kind: long.clone(), is_bulk: false },
        Question::Void { about: about(&long), fingerprint: Some(offer.message.fingerprint()) },
    ] {
        let label = SignedCall::around(question, &offer).to_bytes();
        // The courier adds its ticket.
        assert!(SignedCall::parse(&label).is_some() && label.len() + 32 <= MAX_LABEL);
        assert_eq!(Question::parse(&label), None);
    }
    let verdict = Verdict { state: State::Acknowledged, answer: Some([0; 32]), signature };
    for networks in 0..40 {
        let reply =
            Word::Decided(verdict.state).with_verdict(&vec![PAYER; networks], Some(&verdict));
        let rest = &mut &reply[..];
        assert!(Word::parse(rest).is_some() && reply.len() <= MAX_ANSWERED_REPLY);
        assert_eq!(Verdict::take(rest).as_ref(), Some(&verdict));
    }
}

#[tokio::test]
async fn an_offer_is_taken_only_from_its_signer_as_it_was_signed() {
    let (domain, log, mut store) = (domain(), tempdir().unwrap(), TrustStore::new());
    domain.add_to(&mut store, NOW).unwrap();
    let (_host, trust) = watch::channel(Arc::new(Trust { signer: domain.signer(PAYEE), store }));
    let (notary, (record, _log)) = (Notary::new(log.path(), trust), payment(&domain));
    let (parties, offer) = (record.parties().unwrap(), *record.signed_offer().unwrap());
    let check = |parties: &Parties, now| notary.check_offer(parties.clone(), offer.clone(), now);
    assert!(matches!(check(&parties, NOW).await, Err(Unchecked::Stranger)));

    let warrant = Signatory::new(&domain.signer(PAYER)).warrant().raw().clone();
    assert!(matches!(notary.learn(PAYEE, warrant.clone()).await, Err(Unchecked::Bad(_))));
    notary.learn(PAYER, warrant).await.unwrap();
    let (other_key, other_payer) = (
        Parties { key: "k-2".into(), ..parties.clone() },
        Parties { payer: PAYEE, ..parties.clone() },
    );
    assert!(matches!(check(&other_key, NOW).await, Err(Unchecked::Bad(_))));
    assert!(matches!(check(&other_payer, NOW).await, Err(Unchecked::Stranger)));
    let too_early = NOW - Duration::from_secs(61);
    assert!(matches!(check(&parties, too_early).await, Err(Unchecked::Bad(_))));
    check(&parties, NOW).await.unwrap();
    assert!(Receipt::in_log(&record, log.path()).unwrap().is_some());
}

#[test]
fn a_member_may_bring_only_so_many_warrants_and_a_damaged_one_is_replaced() {
    let (domain, log) = (domain(), tempdir().unwrap());
    let [payer, payee] = [PAYER, PAYEE].map(|it| Signatory::new(&domain.signer(it)));
    let shelf = Shelf::of(log.path());
    let spent_until = |ends| shelf::lock(&shelf.brought).insert(PAYER, (ends, MAX_A_DAY));
    spent_until(Deadline::after(Duration::from_secs(3600)));
    assert!(shelf.keep(payer.warrant()).is_err() && shelf.keep(payee.warrant()).is_ok());
    spent_until(Deadline::now());
    shelf.keep(payer.warrant()).unwrap();

    for file in log.path().join("warrants").read_dir().unwrap() {
        std::fs::write(file.unwrap().path(), "damage").unwrap();
    }
    let read = || shelf::read(log.path(), PAYER, payer.warrant().id());
    assert!(read().unwrap_err().to_string().contains("damaged"));
    Shelf::of(log.path()).keep(payer.warrant()).unwrap();
    assert_eq!(read().unwrap(), *payer.warrant().raw());
}
