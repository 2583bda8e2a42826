//! What is signed for a receipt, and what a record keeps of it.

pub(crate) mod wire;

use std::sync::Arc;

use bytes::BufMut;
use tessa_clock::Wall;
use tessa_endpoint::IsdAs;
use tessa_endpoint::courier::Answer;
use tessa_trust::{Signatory, Signature};

use crate::settle::stored::{put_state, put_text};
use crate::settle::{Content, Fingerprint, Record, State};

const OFFER: u8 = 1;
const VERDICT: u8 = 2;

/// Who pays whom, under which key.
#[derive(Clone, Debug)]
pub(crate) struct Parties {
    pub payer: IsdAs,
    pub payee: IsdAs,
    pub key: Arc<str>,
}

/// The two parts of a fingerprint, so that a body can be held against a receipt by itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Message {
    pub kind: String,
    pub digest: [u8; 32],
}

/// The payer's half.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct SignedOffer {
    pub message: Message,
    pub signature: Signature,
}

/// The payee's half.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Verdict {
    /// Acknowledged or rejected.
    pub state: State,
    /// SHA-256 of the answer's body, if the signer had one.
    pub answer: Option<[u8; 32]>,
    pub signature: Signature,
}

/// What a record has besides, if its payment is signed. A receiver's has both halves from the start.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Signed {
    pub message: Message,
    /// Made anew each time that the try is bound, which is only done without doubt. So no other can have been taken.
    pub offer: Option<Signature>,
    /// Or why the arbiter's verdict came without a good signature.
    pub verdict: Option<Result<Verdict, String>>,
}

/// What a receiver needs to complete a receipt. The offer is checked, and both warrants are on the disk.
#[derive(Debug)]
pub(crate) struct Signing {
    pub offer: SignedOffer,
    pub signatory: Arc<Signatory>,
}

impl Parties {
    pub fn offer(&self, message: &Message) -> Vec<u8> {
        self.begin(OFFER, message)
    }

    pub fn verdict(&self, message: &Message, state: State, answer: Option<[u8; 32]>) -> Vec<u8> {
        let mut out = self.begin(VERDICT, message);
        put_state(&mut out, state);
        out.extend(answer.iter().flatten());
        out
    }

    fn begin(&self, kind: u8, message: &Message) -> Vec<u8> {
        let mut out = vec![kind];
        out.put_u64(self.payer.0);
        out.put_u64(self.payee.0);
        put_text(&mut out, &self.key);
        out.put_slice(&message.fingerprint());
        out
    }
}

impl Message {
    pub fn fingerprint(&self) -> Fingerprint {
        Content::fingerprint_of(&self.kind, &self.digest)
    }
}

impl Verdict {
    pub fn digest_of(answer: Option<&Answer>) -> Option<[u8; 32]> {
        match answer? {
            Answer::Given { body, .. } => Some(Content::of("", body).digest),
            Answer::Missing(..) => None,
        }
    }
}

impl Signed {
    /// That of a try which is yet to be bound.
    pub fn wanted(kind: &str, content: &Content) -> Box<Signed> {
        let message = Message { kind: kind.to_owned(), digest: content.digest };
        Box::new(Signed { message, offer: None, verdict: None })
    }
}

impl State {
    /// Whether it is the application's own word on the message, which alone gets a receipt.
    pub(crate) fn has_receipt(self) -> bool {
        matches!(self, State::Acknowledged | State::Rejected(_))
    }
}

impl Record {
    /// `None` while no instance may have it.
    pub(crate) fn parties(&self) -> Option<Parties> {
        let (payer, payee) = (self.from.isd_as, self.bound?.0.isd_as);
        Some(Parties { payer, payee, key: Arc::clone(&self.key.name) })
    }

    pub(crate) fn signed_offer(&self) -> Option<Box<SignedOffer>> {
        let Signed { message, offer, .. } = self.signed.as_deref()?;
        Some(Box::new(SignedOffer { signature: offer.clone()?, message: message.clone() }))
    }

    pub(crate) fn signed_verdict(&self) -> Option<&Verdict> {
        self.signed.as_ref()?.verdict.as_ref()?.as_ref().ok()
    }

    /// Why its verdict came without a good signature. Asking again may bring one.
    pub(crate) fn why_unsigned(&self) -> Option<&str> {
        self.signed.as_ref()?.verdict.as_ref()?.as_ref().err().map(String::as_str)
    }

    /// Sender: signs the offer to the member that it is now bound to, if it is a signed one.
    pub(crate) fn sign_offer(&mut self, signatory: impl FnOnce() -> Arc<Signatory>, now: Wall) {
        if self.signed.is_some()
            && let Some((parties, signed)) = self.parties().zip(self.signed.as_mut())
        {
            signed.offer = Some(signatory().sign(&parties.offer(&signed.message), now));
        }
    }

    /// Receiver: signs its verdict on the offered message, unless the key has its receipt. Returns whether it did.
    pub(crate) fn sign_verdict(&mut self, signing: Option<&Signing>, now: Wall) -> bool {
        let Some(Signing { offer, signatory }) = signing else { return false };
        let is_other = |it: Content| it.fingerprint != offer.message.fingerprint();
        if self.signed.is_some() || !self.state.has_receipt() || self.content.is_some_and(is_other)
        {
            return false;
        }
        let (state, answer) = (self.state, Verdict::digest_of(self.answer.as_deref()));
        let SignedOffer { message, signature: offer } = offer.clone();
        let parties = self.parties().expect("a receiver's record names its gateway");
        let signature = signatory.sign(&parties.verdict(&message, state, answer), now);
        let verdict = Some(Ok(Verdict { state, answer, signature }));
        self.signed = Some(Box::new(Signed { message, offer: Some(offer), verdict }));
        true
    }
}
