//! Why trust material or a signature is refused.

use std::net::IpAddr;

use tessa_clock::Wall;
use tessa_wire::{Isd, IsdAs};

use crate::{Kind, TrcId, Validity};

/// Bytes that are not what they should be, whoever signed them.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    /// Not the expected DER.
    #[error("bad DER: {0}")]
    Der(#[from] der::Error),
    /// Not the expected protobuf.
    #[error("bad protobuf: {0}")]
    Protobuf(#[from] prost::DecodeError),
    /// Well encoded, but against the named rule.
    #[error("{0}")]
    Rule(&'static str),
    /// A certificate that breaks SCION's rules for its kind.
    #[error("not a valid {0} certificate: {1}")]
    Profile(Kind, &'static str),
    /// Past a size limit.
    #[error("a {what} may have {limit} bytes at most")]
    TooLarge {
        /// What was too large.
        what: &'static str,
        /// Its limit.
        limit: usize,
    },
}

/// Fails with `rule` unless it `holds`.
pub(crate) fn require(holds: bool, rule: &'static str) -> Result<(), FormatError> {
    if holds { Ok(()) } else { Err(FormatError::Rule(rule)) }
}

/// Fails if `raw` is longer than `limit`.
pub(crate) fn limit(what: &'static str, raw: &[u8], limit: usize) -> Result<(), FormatError> {
    if raw.len() <= limit { Ok(()) } else { Err(FormatError::TooLarge { what, limit }) }
}

/// Why a TRC does not found its domain, or does not follow its predecessor.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum TrcError {
    /// The TRC before it is not at hand.
    #[error("its predecessor {0} is needed to verify it")]
    NeedsPredecessor(TrcId),
    /// Fewer votes than the predecessor asks for.
    #[error("it has {votes} votes, and the quorum is {quorum}")]
    TooFewVotes {
        /// Votes listed.
        votes: usize,
        /// Votes needed.
        quorum: usize,
    },
    /// A vote is repeated, names no voter, or differs in kind from the others.
    #[error("vote {0} is repeated, or is not by a voter of the same kind as the others")]
    BadVote(usize),
    /// Regular voters approved what only sensitive voters may.
    #[error("it changes {0}, which needs the sensitive voters")]
    NeedsSensitiveVotes(&'static str),
    /// A regular voter is replaced without its vote.
    #[error("it replaces {0} without that voter's vote")]
    ReplacedVoterMustVote(String),
    /// No update may change this flag.
    #[error("it changes noTrustReset")]
    TrustResetChanged,
    /// The holders of these certificates must sign and have not.
    #[error("it lacks the signature of: {}", .0.join("; "))]
    MissingSignatures(Vec<String>),
    /// This certificate's signature is wrong.
    #[error("the signature of {0} does not verify")]
    BadSignature(String),
}

/// Why a key, a signature or a piece of trust material is not trusted.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum TrustError {
    /// No chain for the key has arrived yet.
    #[error("no certificate is known for this key of {0}")]
    UnknownKey(IsdAs),
    /// No TRC of the domain has arrived yet.
    #[error("no TRC is known for domain {0}; see `tessa pki admit`")]
    UnknownDomain(Isd),
    /// None of the domain's known TRCs has the root.
    #[error("the root behind {0} is in no known TRC")]
    UnknownRoot(IsdAs),
    /// The root is known, but its TRC is replaced, expired or not yet in force.
    #[error("no active TRC vouches for {0}")]
    NoActiveTrc(IsdAs),
    /// The certificate has expired or is not yet valid.
    #[error("the certificate of {0} is valid {1}, and it is {2}")]
    NotValidNow(IsdAs, Validity, Wall),
    /// The certificate does not span the life of what was signed.
    #[error("the certificate of {0} does not cover the time {1}")]
    NotCovered(IsdAs, Validity),
    /// The member's domain has banned it.
    #[error("{0} is banned")]
    Banned(IsdAs),
    /// The member's domain has revoked the key, or that of its CA.
    #[error("the key of {0}, or of its CA, is revoked")]
    Revoked(IsdAs),
    /// The own domain has withdrawn its admission of this one.
    #[error("the admission of domain {0} is withdrawn; see `tessa pki admit`")]
    Withdrawn(Isd),
    /// The own domain has admitted this one from another TRC.
    #[error("TRC {0} conflicts with the one that this domain has admitted; see `tessa pki admit`")]
    Overruled(TrcId),
    /// A member has revoked its host's key.
    #[error("the grant of the host at {0} is revoked")]
    GrantRevoked(IpAddr),
    /// A decision's file is damaged.
    #[error("the signature of {0} in certs/ does not verify")]
    DamagedDecision(String),
    /// A signature is wrong.
    #[error("a signature by or for {0} does not verify")]
    BadSignature(IsdAs),
    /// A host's key has a grant, but for another address.
    #[error("the host's grant is for {granted}, not {found}")]
    OtherHost {
        /// The address in the grant.
        granted: IpAddr,
        /// The address that the host uses.
        found: IpAddr,
    },
    /// A host's grant has not been renewed.
    #[error("the grant of the host at {0} ended at {1}; see `tessa pki host grant`")]
    GrantEnded(IpAddr, Wall),
    /// A TRC fails verification.
    #[error("TRC {0} is refused: {1}")]
    Trc(TrcId, TrcError),
    /// A TRC disagrees with one that is already trusted.
    #[error(
        "TRC {0} conflicts with the trusted TRCs of its domain; see `tessa pki trc publish --reset`"
    )]
    Conflict(TrcId),
    /// The store holds as many of these as it may.
    #[error("the limit on {0} is reached")]
    Full(&'static str),
    /// The bytes are malformed.
    #[error(transparent)]
    Format(#[from] FormatError),
}

impl TrustError {
    /// Whether this may only mean that trust material is still on its way, so that it is worth
    /// trying again when the store has changed.
    pub fn is_unknown(&self) -> bool {
        matches!(
            self,
            TrustError::UnknownKey(_)
                | TrustError::UnknownDomain(_)
                | TrustError::UnknownRoot(_)
                | TrustError::Trc(_, TrcError::NeedsPredecessor(_))
        )
    }
}

/// Why a TRC or a domain cannot be made as planned.
#[derive(Debug, thiserror::Error)]
pub enum PlanError {
    /// Nobody has this role.
    #[error("the domain needs at least one {0} member")]
    Nobody(&'static str),
    /// A member's issuer runs no CA.
    #[error("{0} names {1} as its issuer, which is not an issuing member of its domain")]
    NotAnIssuer(IsdAs, IsdAs),
    /// A member was named as a voter, or for removal, that has no such certificate.
    #[error("{0} has no such certificate in TRC {1}")]
    NotListed(IsdAs, TrcId),
    /// The member has used up its enrolled keys.
    #[error("{0} has no next key enrolled")]
    NoNextKey(IsdAs),
    /// The TRC would break a rule.
    #[error(transparent)]
    Format(#[from] FormatError),
    /// The update would break a rule.
    #[error("the update is not allowed: {0}")]
    Update(TrcError),
    /// A CA cannot sign.
    #[error(transparent)]
    Issue(#[from] CannotIssue),
}

impl From<TrcError> for PlanError {
    fn from(error: TrcError) -> PlanError {
        PlanError::Update(error)
    }
}

/// Why a CA cannot sign.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum CannotIssue {
    /// The member has no key in the register.
    #[error("{0} is not in this CA's register")]
    NotEnrolled(IsdAs),
    /// The TRC holds none of this member's roots.
    #[error("none of this member's root keys is in TRC {0}, nor has it a CA certificate by one")]
    NoRoot(TrcId),
    /// The key of this member's root in the TRC is elsewhere.
    #[error("this folder has no key of a root in TRC {0}; use the one that the root was made in")]
    NoRootKey(TrcId),
    /// The result would break a rule.
    #[error(transparent)]
    Format(#[from] FormatError),
}
