//! Proof of delivery: what the payee's log says of a payment, signed by both members.
//!
//! `docs/build/receipts.md` says what that proves, and `docs/reference/protocol/payments.md` has the bytes.

use std::time::{Duration, SystemTime};

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use tessa_clock::Wall;
use tessa_endpoint::IsdAs;
use tessa_trust::{Attestation, Signer, Trc, TrustError};

use crate::settle::{Content, deadline_text, sha256_of, system_time};

/// Each sets one member's signature apart from all others, and carries the version.
const BY_PAYEE: &[u8] = b"tessa receipt 1 payee";
const BY_PAYER: &[u8] = b"tessa receipt 1 payer";
/// The most by which its times may disagree. Each member's clock thus bounds how the other dates its signature.
const LEEWAY: Duration = Duration::from_secs(60);

/// The most bytes of a receipt. Four certificates of 4 KiB take a third of that.
pub const MAX_BYTES: usize = 64 << 10;

type Digest = [u8; 32];

/// What the payee's log says of one payment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    /// The member that sent it.
    pub payer: IsdAs,
    /// The member that received it.
    pub payee: IsdAs,
    /// Its `Idempotency-Key`.
    pub key: String,
    /// What the application did with it.
    pub outcome: Verdict,
    /// Whether that is the word of the payee's operator.
    pub by_operator: bool,
    /// When the payee's gateway took the try that was decided, by its own clock, if it knows which that was.
    #[serde(with = "humantime_serde")]
    pub received_at: Option<SystemTime>,
    /// Of the message's body.
    #[serde(with = "hex")]
    pub body_sha256: Digest,
    /// The SHA-256 of that digest and the message's type.
    #[serde(with = "hex")]
    pub fingerprint: Digest,
    /// Of the answer's body, in hex, if the payee's log has one.
    pub answer_sha256: Option<String>,
}

/// An outcome that has a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    /// The application accepted the message.
    Acknowledged,
    /// It refused it.
    Rejected,
}

/// A statement that the payee has signed.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Half {
    pub statement: Statement,
    payee_signature: String,
}

/// The payer's signature covers the payee's too.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Receipt {
    #[serde(flatten)]
    half: Half,
    payer_signature: String,
}

/// What a good receipt says.
#[derive(Debug, Serialize)]
pub struct Proof {
    /// What both have signed.
    #[serde(flatten)]
    pub statement: Statement,
    payer_signature: Signatory,
    payee_signature: Signatory,
}

/// What is needed to hold a signature against revocations.
#[derive(Debug, Serialize)]
struct Signatory {
    signed_at: String,
    member_key: String,
    host_key: Option<String>,
}

/// Why a receipt proves nothing.
#[derive(Debug, thiserror::Error)]
pub enum BadReceipt {
    /// It is not the JSON of one.
    #[error("it is no receipt: {0}")]
    Unreadable(#[from] serde_json::Error),
    /// It is, in another form.
    #[error("it has been changed or reformatted; keep a receipt's bytes as the gateway gave them")]
    Reformatted,
    /// The named party's signature is no signature of that party.
    #[error("the {0}'s signature cannot be read, or is another member's")]
    Foreign(&'static str),
    /// It does not verify.
    #[error("the {0}'s signature does not hold: {1}")]
    Untrusted(&'static str, TrustError),
    /// One member has misdated something.
    #[error("its times disagree by over {} s", LEEWAY.as_secs())]
    Misdated,
    /// It is for something other than the named thing.
    #[error("it is not for this {0}")]
    Other(&'static str),
}

impl Statement {
    /// Checks that it is about a message with this `body`, and if one is given, this type.
    pub fn check_message(&self, body: &[u8], kind: Option<&str>) -> Result<(), BadReceipt> {
        let content = Content::of(kind.unwrap_or_default(), body);
        require(content.digest == self.body_sha256, BadReceipt::Other("body"))?;
        let is_its_type = kind.is_none() || content.fingerprint == self.fingerprint;
        require(is_its_type, BadReceipt::Other("type"))
    }

    /// Checks that it names an answer with this `body`.
    pub fn check_answer(&self, body: &[u8]) -> Result<(), BadReceipt> {
        let digest = hex::encode(sha256_of(body));
        require(self.answer_sha256 == Some(digest), BadReceipt::Other("answer"))
    }

    /// The payee's half.
    pub(crate) fn sign(self, signer: &Signer, now: Wall) -> Half {
        Half { payee_signature: sign(signer, BY_PAYEE, &self, now), statement: self }
    }
}

impl Half {
    /// The payee's signature, which is yet to be verified.
    pub fn attestation(&self) -> Result<Attestation, BadReceipt> {
        read("payee", self.statement.payee, &self.payee_signature)
    }

    pub fn countersign(self, signer: &Signer, now: Wall) -> Receipt {
        Receipt { payer_signature: sign(signer, BY_PAYER, &self, now), half: self }
    }
}

/// Checks a receipt by the TRCs of both members' domains, as [`Attestation::verify`] takes them.
pub fn verify(bytes: &[u8], trcs: &[Trc]) -> Result<Proof, BadReceipt> {
    let receipt: Receipt = serde_json::from_slice(bytes)?;
    // Otherwise another reader could find something else in it, such as a field that is given twice.
    let line = bytes.strip_suffix(b"\n").unwrap_or(bytes);
    require(to_json(&receipt) == line, BadReceipt::Reformatted)?;
    let Receipt { half, payer_signature } = receipt;
    let payee = half.attestation()?;
    let payer = read("payer", half.statement.payer, &payer_signature)?;
    (payee.verify(&[BY_PAYEE, &to_json(&half.statement)], trcs))
        .map_err(|why| BadReceipt::Untrusted("payee", why))?;
    (payer.verify(&[BY_PAYER, &to_json(&half)], trcs))
        .map_err(|why| BadReceipt::Untrusted("payer", why))?;
    let [first, second] = [&payee, &payer].map(|it| it.signed().timestamp);
    let is_in_order = half.statement.received_at.is_none_or(|it| it <= system_time(first + LEEWAY));
    require(is_in_order && first.max(second) - first.min(second) <= LEEWAY, BadReceipt::Misdated)?;
    let [payer_signature, payee_signature] = [payer, payee].map(|it| Signatory {
        signed_at: deadline_text(it.signed().timestamp),
        member_key: it.member_key().digest(),
        host_key: it.grant().map(|grant| grant.key.digest()),
    });
    Ok(Proof { statement: half.statement, payer_signature, payee_signature })
}

pub(crate) fn to_json(part: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(part).expect("a receipt is plain data")
}

fn sign(signer: &Signer, role: &[u8], part: &impl Serialize, now: Wall) -> String {
    BASE64_STANDARD.encode(Attestation::sign(signer, &[role, &to_json(part)], now))
}

fn read(party: &'static str, member: IsdAs, text: &str) -> Result<Attestation, BadReceipt> {
    let read = BASE64_STANDARD.decode(text).ok().and_then(|raw| Attestation::parse(&raw).ok());
    read.filter(|it| it.signed().isd_as == member).ok_or(BadReceipt::Foreign(party))
}

fn require(holds: bool, otherwise: BadReceipt) -> Result<(), BadReceipt> {
    if holds { Ok(()) } else { Err(otherwise) }
}

#[cfg(test)]
mod tests {
    use tessa_trust::Domain;

    use super::*;

    const NOW: Wall = Wall::from_secs(1_800_000_000);
    const PAYER: IsdAs = IsdAs::new(1, 2);
    const PAYEE: IsdAs = IsdAs::new(2, 2);

    /// The payer's, and the payee's.
    struct Domains([Domain; 2]);

    impl Domains {
        fn new() -> Domains {
            let of = |it: IsdAs| Domain::with_members(&[IsdAs::new(it.isd(), 1)], &[it], NOW);
            Domains([PAYER, PAYEE].map(of))
        }

        fn receipt(&self, statement: Statement, [payer, payee]: [(IsdAs, Wall); 2]) -> Vec<u8> {
            let half = statement.sign(&self.0[1].signer(payee.0), payee.1);
            to_json(&half.countersign(&self.0[0].signer(payer.0), payer.1))
        }

        fn verify(&self, receipt: &[u8]) -> Result<Statement, String> {
            let trcs = self.0.each_ref().map(|it| it.trc().clone());
            verify(receipt, &trcs).map(|it| it.statement).map_err(|it| it.to_string())
        }
    }

    fn statement() -> Statement {
        let content = Content::of("text/xml", b"pay");
        Statement {
            payer: PAYER,
            payee: PAYEE,
            key: "k\t\"é".to_owned(),
            outcome: Verdict::Acknowledged,
            by_operator: false,
            received_at: Some(system_time(NOW + Duration::from_nanos(1))),
            body_sha256: content.digest,
            fingerprint: content.fingerprint,
            answer_sha256: Some(hex::encode(sha256_of(b"booked"))),
        }
    }

    #[test]
    fn no_byte_can_be_changed_added_or_left_out() {
        let domains = Domains::new();
        let good = domains.receipt(statement(), [(PAYER, NOW), (PAYEE, NOW)]);
        assert_eq!(domains.verify(&good), Ok(statement()));
        for at in 0..good.len() {
            let (before, byte, after) = (&good[..at], good[at], &good[at + 1..]);
            for other in [&[byte ^ 1][..], &[byte ^ 0x20], &[b' ', byte], &[]] {
                let changed = [before, other, after].concat();
                assert!(domains.verify(&changed).is_err(), "{other:?} for byte {at}");
            }
        }
    }

    #[test]
    fn each_party_must_sign_itself_and_at_about_one_time() {
        let (domains, late) = (Domains::new(), NOW + 2 * LEEWAY);
        let early = Statement { received_at: Some(system_time(late)), ..statement() };
        for (statement, signers, words) in [
            (statement(), [(IsdAs::new(1, 1), NOW), (PAYEE, NOW)], "payer's signature"),
            (statement(), [(PAYER, NOW), (IsdAs::new(2, 1), NOW)], "payee's signature"),
            (statement(), [(PAYER, late), (PAYEE, NOW)], "times disagree"),
            (statement(), [(PAYER, NOW), (PAYEE, late)], "times disagree"),
            (early, [(PAYER, NOW), (PAYEE, NOW)], "times disagree"),
        ] {
            let refusal = domains.verify(&domains.receipt(statement, signers)).unwrap_err();
            assert!(refusal.contains(words), "{refusal}");
        }
    }

    #[test]
    fn a_payer_cannot_change_what_the_payee_has_signed() {
        let domains = Domains::new();
        let mut half = statement().sign(&domains.0[1].signer(PAYEE), NOW);
        half.statement.body_sha256[0] ^= 1;
        let forged = to_json(&half.countersign(&domains.0[0].signer(PAYER), NOW));
        assert!(domains.verify(&forged).unwrap_err().contains("payee's signature does not hold"));
    }

    #[test]
    fn a_payer_signs_nothing_that_its_log_contradicts() {
        let own = statement();
        let said = Statement { by_operator: true, answer_sha256: None, ..statement() };
        assert!(own.admits(&said) && said.admits(&own));
        for other in [
            Statement { payer: PAYEE, ..statement() },
            Statement { payee: PAYER, ..statement() },
            Statement { key: "k".to_owned(), ..statement() },
            Statement { outcome: Verdict::Rejected, ..statement() },
            Statement { body_sha256: [0; 32], ..statement() },
            Statement { fingerprint: [0; 32], ..statement() },
            Statement { answer_sha256: Some("00".to_owned()), ..statement() },
        ] {
            assert!(!own.admits(&other), "{other:?}");
        }
    }
}
