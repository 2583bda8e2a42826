//! The bytes of signatures, in calls and in records.

use bytes::{Buf, BufMut, Bytes};
use tessa_trust::{Signature, WarrantId};

use super::{Message, Signed, SignedOffer, Verdict};
use crate::settle::stored::{array, option, put_option, put_state, put_text, state, text, wall};
use crate::settle::wire::{Question, is_header_value};

/// The first byte of these labels. A gateway that cannot sign finds them unreadable.
const SIGNED: u8 = 3;
/// How much of a warrant one reply brings, after the length of the whole.
pub(crate) const PART_BYTES: usize = 500;
/// ECDSA on P-521 in DER, the longest that SCION allows.
const MAX_SIGNATURE_BYTES: usize = 139;

/// The label of a call for a signed payment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum SignedCall {
    /// Around an offer, from which the signed message follows.
    Offer(Signature, Question),
    /// Around a void, which may be the first that an instance hears of the payment.
    Void(SignedOffer, Question),
    /// The call's body is a warrant of its sender's.
    Introduce,
    /// Asks for the part of the receiver's warrant that starts at this byte.
    Fetch(WarrantId, u16),
}

impl SignedCall {
    pub fn around(question: Question, offer: &SignedOffer) -> SignedCall {
        match question {
            Question::Offer { .. } => SignedCall::Offer(offer.signature.clone(), question),
            _ => SignedCall::Void(offer.clone(), question),
        }
    }

    pub fn to_bytes(&self) -> Bytes {
        let mut out = vec![SIGNED];
        match self {
            SignedCall::Offer(signature, question) => {
                out.put_u8(1);
                put_signature(&mut out, signature);
                out.put(question.to_bytes());
            }
            SignedCall::Void(offer, question) => {
                out.put_u8(2);
                put_signature(&mut out, &offer.signature);
                put_message(&mut out, &offer.message);
                out.put(question.to_bytes());
            }
            SignedCall::Introduce => out.put_u8(3),
            SignedCall::Fetch(id, from) => {
                out.put_u8(4);
                out.put_slice(id);
                out.put_u16(*from);
            }
        }
        out.into()
    }

    /// Its sender may be any member. What follows the known fields is skipped.
    pub fn parse(mut bytes: &[u8]) -> Option<SignedCall> {
        let bytes = &mut bytes;
        match array(bytes)? {
            [SIGNED, 1] => {
                let (signature, question) = (signature(bytes)?, Question::parse(bytes)?);
                matches!(question, Question::Offer { .. })
                    .then_some(SignedCall::Offer(signature, question))
            }
            [SIGNED, 2] => {
                let offer = SignedOffer { signature: signature(bytes)?, message: message(bytes)? };
                let (signed, question) = (offer.message.fingerprint(), Question::parse(bytes)?);
                // The arbiter answers for the void's fingerprint, and no other may get its signature.
                matches!(question, Question::Void { fingerprint: Some(it), .. } if it == signed)
                    .then_some(SignedCall::Void(offer, question))
            }
            [SIGNED, 3] => Some(SignedCall::Introduce),
            [SIGNED, 4] => Some(SignedCall::Fetch(array(bytes)?, bytes.try_get_u16().ok()?)),
            _ => None,
        }
    }
}

impl Verdict {
    pub fn put(out: &mut Vec<u8>, verdict: &Verdict) {
        put_state(out, verdict.state);
        put_option(out, &verdict.answer, |out, digest| out.put_slice(digest));
        put_signature(out, &verdict.signature);
    }

    pub fn take(bytes: &mut &[u8]) -> Option<Verdict> {
        let state = state(bytes).filter(|state| state.has_receipt())?;
        Some(Verdict { state, answer: option(bytes, array)?, signature: signature(bytes)? })
    }
}

impl Signed {
    pub fn put(out: &mut Vec<u8>, signed: &Signed) {
        put_message(out, &signed.message);
        put_option(out, &signed.offer, put_signature);
        match &signed.verdict {
            None => out.put_u8(0),
            Some(Ok(verdict)) => {
                out.put_u8(1);
                Verdict::put(out, verdict);
            }
            Some(Err(why)) => {
                out.put_u8(2);
                put_text(out, why);
            }
        }
    }

    pub fn take(bytes: &mut &[u8]) -> Option<Box<Signed>> {
        let (message, offer) = (message(bytes)?, option(bytes, signature)?);
        let verdict = match bytes.try_get_u8().ok()? {
            0 => None,
            1 => Some(Ok(Verdict::take(bytes)?)),
            2 => Some(Err(text(bytes)?.to_owned())),
            _ => return None,
        };
        Some(Box::new(Signed { message, offer, verdict }))
    }
}

fn put_signature(out: &mut Vec<u8>, signature: &Signature) {
    out.put_slice(&signature.warrant);
    out.put_u64(signature.time.0);
    out.put_u8(signature.der.len().try_into().expect("no signature is so long"));
    out.put_slice(&signature.der);
}

fn signature(bytes: &mut &[u8]) -> Option<Signature> {
    let (warrant, time) = (array(bytes)?, wall(bytes)?);
    let len = bytes.try_get_u8().ok().map(usize::from).filter(|&it| it <= MAX_SIGNATURE_BYTES)?;
    Some(Signature { warrant, time, der: bytes.split_off(..len)?.to_vec() })
}

fn put_message(out: &mut Vec<u8>, message: &Message) {
    out.put_slice(&message.digest);
    put_text(out, &message.kind);
}

fn message(bytes: &mut &[u8]) -> Option<Message> {
    let digest = array(bytes)?;
    let kind = text(bytes).filter(|it| it.is_empty() || is_header_value(it))?;
    Some(Message { kind: kind.to_owned(), digest })
}
