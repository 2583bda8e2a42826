//! A receipt as users have it: JSON that holds all that a check needs, but for the TRCs.

use std::io;
use std::net::IpAddr;
use std::path::Path;
use std::time::UNIX_EPOCH;

use base64::prelude::{BASE64_STANDARD, Engine};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use tessa_clock::Wall;
use tessa_endpoint::IsdAs;
use tessa_trust::{Archive, Signature, Trc, TrustError, Warrant};

use super::shelf;
use crate::settle::signed::{Message, Parties};
use crate::settle::wire::is_header_value;
use crate::settle::{Content, Record, State, system_time};

const VERSION: u32 = 1;
/// The most warrants that a verifier keeps parsed. Past it, all are parsed anew.
const MAX_WARRANTS: usize = 4096;

/// Only claims, until a [`Verifier`] has checked them. Each value has one spelling, so no byte of it can change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    version: u32,
    payer: String,
    payee: String,
    /// The payment's `Idempotency-Key`.
    pub key: String,
    r#type: String,
    digest: String,
    outcome: String,
    status: Option<u16>,
    answer_digest: Option<String>,
    offer: Half,
    verdict: Half,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Half {
    time: String,
    signature: String,
    warrant: String,
}

/// What a good receipt proves.
#[derive(Debug, Serialize)]
pub struct Verified<'a> {
    payer: IsdAs,
    payee: IsdAs,
    key: &'a str,
    r#type: &'a str,
    digest: &'a str,
    fingerprint: String,
    outcome: &'a str,
    status: Option<u16>,
    answer_digest: Option<&'a str>,
    offer: Signer<'a>,
    verdict: Signer<'a>,
}

/// The keys are named as revocations name them.
#[derive(Debug, Serialize)]
struct Signer<'a> {
    time: &'a str,
    host: Option<IpAddr>,
    host_key: Option<String>,
    member_key: String,
    ca_key: String,
}

/// Why a receipt proves nothing.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Flaw {
    #[error("it has version {0}, and this release reads version {VERSION}")]
    Version(u32),
    #[error("its {0} is not as a gateway writes it")]
    Malformed(&'static str),
    #[error("the payer's offer fails: {0}")]
    Offer(TrustError),
    #[error("the payee's verdict fails: {0}")]
    Verdict(TrustError),
    #[error("it is for another {0}, whose digest is {1}")]
    Other(&'static str, String),
    #[error("it covers no answer")]
    NoAnswer,
}

/// Checks receipts with no network and no clock.
pub struct Verifier {
    archive: Archive,
    warrants: HashMap<String, Warrant>,
}

impl Receipt {
    /// The receipt in a `record`, if it has a whole one, with the warrants from the folder of its `log`.
    pub(crate) fn in_log(record: &Record, log: &Path) -> io::Result<Option<Receipt>> {
        let (Some(verdict), Some(offer), Some(Parties { payer, payee, key })) =
            (record.signed_verdict(), record.signed_offer(), record.parties())
        else {
            return Ok(None);
        };
        let half = |member, signature: &Signature| {
            shelf::read(log, member, signature.warrant).map(|warrant| Half {
                time: time_text(signature.time),
                signature: BASE64_STANDARD.encode(&signature.der),
                warrant: BASE64_STANDARD.encode(warrant),
            })
        };
        Ok(Some(Receipt {
            version: VERSION,
            payer: payer.to_string(),
            payee: payee.to_string(),
            key: key.to_string(),
            digest: digest_text(offer.message.digest),
            outcome: verdict.state.outcome().word().to_owned(),
            status: verdict.state.status(),
            answer_digest: verdict.answer.map(digest_text),
            offer: half(payer, &offer.signature)?,
            verdict: half(payee, &verdict.signature)?,
            r#type: offer.message.kind,
        }))
    }
}

impl Verifier {
    /// It trusts these TRCs.
    pub fn new(trcs: Vec<Trc>) -> Result<Verifier, TrustError> {
        Ok(Verifier { archive: Archive::new(trcs)?, warrants: HashMap::default() })
    }

    /// Checks both signatures, each by what was trusted at the time that it names.
    pub fn verify<'a>(&mut self, receipt: &'a Receipt) -> Result<Verified<'a>, Flaw> {
        let Receipt { version, key, r#type, digest, outcome, status, answer_digest, .. } = receipt;
        if *version != VERSION {
            return Err(Flaw::Version(*version));
        } else if !is_header_value(key) {
            return Err(Flaw::Malformed("key"));
        }
        let payer = member_in(&receipt.payer).ok_or(Flaw::Malformed("payer"))?;
        let payee = member_in(&receipt.payee).ok_or(Flaw::Malformed("payee"))?;
        let parties = Parties { payer, payee, key: key.as_str().into() };
        let of_body = digest_in(digest).ok_or(Flaw::Malformed("digest"))?;
        let message = Message { kind: r#type.clone(), digest: of_body };
        let state = match (&**outcome, *status) {
            ("acknowledged", None) => State::Acknowledged,
            ("rejected", Some(status)) => State::Rejected(status),
            _ => return Err(Flaw::Malformed("outcome or status")),
        };
        let of_answer = |text| digest_in(text).ok_or(Flaw::Malformed("answer_digest"));
        let answer = answer_digest.as_deref().map(of_answer).transpose()?;
        let (offer, verdict) = (parties.offer(&message), parties.verdict(&message, state, answer));
        Ok(Verified {
            offer: self.check(payer, &offer, &receipt.offer, Flaw::Offer)?,
            verdict: self.check(payee, &verdict, &receipt.verdict, Flaw::Verdict)?,
            payer,
            payee,
            key,
            r#type,
            digest,
            fingerprint: hex::encode(message.fingerprint()),
            outcome,
            status: *status,
            answer_digest: answer_digest.as_deref(),
        })
    }

    fn check<'a>(
        &mut self,
        member: IsdAs,
        statement: &[u8],
        half: &'a Half,
        flaw: fn(TrustError) -> Flaw,
    ) -> Result<Signer<'a>, Flaw> {
        let decode = |text, what| BASE64_STANDARD.decode(text).or(Err(Flaw::Malformed(what)));
        if !self.warrants.contains_key(&half.warrant) {
            let warrant = Warrant::parse(&decode(&half.warrant, "warrant")?).map_err(flaw)?;
            if self.warrants.len() >= MAX_WARRANTS {
                self.warrants.clear();
            }
            self.warrants.insert(half.warrant.clone(), warrant);
        }
        let (warrant, der) = (&self.warrants[&half.warrant], decode(&half.signature, "signature")?);
        let time = time_in(&half.time).ok_or(Flaw::Malformed("time"))?;
        let signature = Signature { warrant: warrant.id(), time, der };
        self.archive.verify(warrant, member, statement, &signature).map_err(flaw)?;
        Ok(Signer {
            time: &half.time,
            host: warrant.grant().map(|grant| grant.ip),
            host_key: warrant.grant().map(|grant| grant.key.digest()),
            member_key: warrant.chain().key().digest(),
            ca_key: warrant.chain().ca().key().digest(),
        })
    }
}

impl Verified<'_> {
    /// Checks that this is the message that was paid.
    pub fn check_body(&self, body: &[u8]) -> Result<(), Flaw> {
        check_digest("body", self.digest, body)
    }

    /// Checks that this is the body of the application's answer.
    pub fn check_answer(&self, answer: &[u8]) -> Result<(), Flaw> {
        check_digest("answer", self.answer_digest.ok_or(Flaw::NoAnswer)?, answer)
    }
}

fn check_digest(what: &'static str, signed: &str, bytes: &[u8]) -> Result<(), Flaw> {
    let is_same = digest_text(Content::of("", bytes).digest) == signed;
    is_same.then_some(()).ok_or_else(|| Flaw::Other(what, signed.to_owned()))
}

fn member_in(text: &str) -> Option<IsdAs> {
    text.parse().ok().filter(|it: &IsdAs| it.to_string() == text)
}

fn digest_text(digest: [u8; 32]) -> String {
    format!("sha256:{}", hex::encode(digest))
}

fn digest_in(text: &str) -> Option<[u8; 32]> {
    hex::FromHex::from_hex(text.strip_prefix("sha256:")?).ok().filter(|&it| digest_text(it) == text)
}

fn time_text(time: Wall) -> String {
    humantime::format_rfc3339_nanos(system_time(time)).to_string()
}

fn time_in(text: &str) -> Option<Wall> {
    let since = humantime::parse_rfc3339(text).ok()?.duration_since(UNIX_EPOCH).ok()?;
    since.as_nanos().try_into().ok().map(Wall).filter(|&it| time_text(it) == text)
}
