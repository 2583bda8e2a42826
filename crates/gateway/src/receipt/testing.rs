//! A signed payment, and the parsers, for tests and a fuzzer.

use std::path::Path;

use tessa_clock::Wall;
use tessa_endpoint::courier::Answer;
use tessa_endpoint::{Address, IsdAs};
use tessa_trust::{Signatory, Signer};

use super::shelf::Shelf;
use super::{Receipt, Verifier};
use crate::settle::signed::wire::SignedCall;
use crate::settle::signed::{Signed, Signing, Verdict};
use crate::settle::wire::{About, Question, Word};
use crate::settle::{Arbiter, Content, Key, Record, State};

pub(super) const BODY: &[u8] = b"pay 100";
pub(super) const ANSWER: &[u8] = b"no funds";

/// The receiver's record of a payment that it has rejected. Both warrants go to the folder `log`.
pub(super) fn rejected(payer: &Signer, payee: &Signer, log: &Path, now: Wall) -> Record {
    let at = |isd_as: IsdAs| Address { isd_as, host: ([10, 0, 0, 1], 1).into(), endpoint: 0 };
    let mut sent = Record::deleted(Key::sent("k-1"), at(payer.isd_as()), now);
    sent.bound = Some((at(payee.isd_as()), Arbiter::Log([1; 16])));
    let (state, answer) = (State::Rejected(409), Some(Answer::new("", ANSWER).into()));
    let mut received = Record { state, answer, ..sent.clone() };
    let [payer, payee] = [payer, payee].map(Signatory::new);
    for signatory in [&payer, &payee] {
        Shelf::of(log).keep(signatory.warrant()).expect("the folder can be written");
    }
    sent.signed = Some(Signed::wanted("text/xml", &Content::of("text/xml", BODY)));
    sent.sign_offer(|| payer.into(), now);
    let offer = *sent.signed_offer().expect("it is bound");
    assert!(received.sign_verdict(Some(&Signing { offer, signatory: payee.into() }), now));
    received
}

pub(super) fn about(key: &str) -> About {
    About { arbiter: Arbiter::Log([1; 16]), opened: Wall(1), deadline: Wall(2), key: key.into() }
}

/// A payment's receipt, its record and its calls.
pub fn samples(payer: &Signer, payee: &Signer, log: &Path, now: Wall) -> Vec<Vec<u8>> {
    let record = rejected(payer, payee, log, now);
    let offer = record.signed_offer().expect("it is signed");
    let receipt = Receipt::in_log(&record, log).expect("its warrants were just written");
    let calls = [
        Question::Offer { about: about("k"), kind: String::new(), is_bulk: false },
        Question::Void { about: about("k"), fingerprint: Some(offer.message.fingerprint()) },
    ];
    let calls = calls.map(|question| SignedCall::around(question, &offer).to_bytes().to_vec());
    [[serde_json::to_vec(&receipt).expect("it is plain data"), record.encode().to_vec()], calls]
        .concat()
}

/// Reads `bytes` as each of those. Returns them as a receipt if they verify as one.
pub fn parse_as_each_input(bytes: &[u8], verifier: &mut Verifier) -> Option<Receipt> {
    if let Some(call) = SignedCall::parse(bytes) {
        assert_eq!(SignedCall::parse(&call.to_bytes()), Some(call));
    }
    let reply = &mut &*bytes;
    _ = (Word::parse(reply), Verdict::take(reply), Record::decode(Key::sent("k"), bytes));
    serde_json::from_slice(bytes).ok().filter(|receipt| verifier.verify(receipt).is_ok())
}
