//! Which changes a TRC update may make, and who must sign it.

use super::Payload;
use crate::{Certificate, Kind, TrcError};

/// How a TRC relates to the one before it, and whose signatures it needs for that.
#[derive(Clone, Debug)]
pub struct Update {
    /// Which voters approve it: regular or sensitive. None for a base TRC.
    pub voted_by: Option<Kind>,
    /// The voters, the new voting certificates, and the roots that a regular update replaces.
    pub signers: Vec<Certificate>,
}

impl Payload {
    /// Checks this as the successor of `before`, or as a base TRC if it is one.
    pub fn follows(&self, before: Option<&Payload>) -> Result<Update, TrcError> {
        let voters = self.certificates.iter().filter(|cert| cert.kind().votes());
        let Some(wanted) = self.id.predecessor() else {
            return Ok(Update { voted_by: None, signers: voters.cloned().collect() });
        };
        let before = before.filter(|before| before.id == wanted);
        let before = before.ok_or(TrcError::NeedsPredecessor(wanted))?;
        if self.no_trust_reset != before.no_trust_reset {
            return Err(TrcError::TrustResetChanged);
        }
        let mut signers = self.voters(before)?;
        let voted_by = signers.first().map(Certificate::kind);
        if voted_by == Some(Kind::Regular) {
            if let Some(change) = self.sensitive_change(before) {
                return Err(TrcError::NeedsSensitiveVotes(change));
            }
            let mut replaced = self.drops(before, Kind::Regular);
            if let Some(silent) = replaced.find(|cert| !signers.contains(cert)) {
                return Err(TrcError::ReplacedVoterMustVote(silent.to_string()));
            }
            signers.extend(self.drops(before, Kind::Root).cloned());
        }
        signers.extend(voters.filter(|cert| !before.certificates.contains(cert)).cloned());
        Ok(Update { voted_by, signers })
    }

    /// What this changes that regular voters may not, if anything.
    pub fn sensitive_change(&self, before: &Payload) -> Option<&'static str> {
        let same_names = |kind| {
            self.of_kind(kind).count() == before.of_kind(kind).count()
                && self.of_kind(kind).all(|cert| {
                    before.of_kind(kind).any(|earlier| earlier.subject() == cert.subject())
                })
        };
        let same_sensitive =
            same_names(Kind::Sensitive) && self.drops(before, Kind::Sensitive).next().is_none();
        let kept = [
            (self.quorum == before.quorum, "the quorum"),
            (self.cores == before.cores, "the cores"),
            (self.authoritative == before.authoritative, "the authoritative members"),
            (same_sensitive, "a sensitive voting certificate"),
            (same_names(Kind::Regular), "who the regular voters are"),
            (same_names(Kind::Root), "who holds the roots"),
        ];
        kept.into_iter().find(|(kept, _)| !kept).map(|(_, change)| change)
    }

    /// The certificates of `before` that voted.
    fn voters(&self, before: &Payload) -> Result<Vec<Certificate>, TrcError> {
        let mut voters: Vec<Certificate> = Vec::new();
        for &vote in &self.votes {
            let voter = before.certificates.get(vote).filter(|cert| {
                cert.kind().votes()
                    && voters.iter().all(|other| other.kind() == cert.kind() && other != *cert)
            });
            voters.push(voter.ok_or(TrcError::BadVote(vote))?.clone());
        }
        match (voters.len(), usize::from(before.quorum)) {
            (votes, quorum) if votes < quorum => Err(TrcError::TooFewVotes { votes, quorum }),
            _ => Ok(voters),
        }
    }

    /// The certificates of this kind that `before` has and this has not.
    fn drops<'a>(
        &'a self,
        before: &'a Payload,
        kind: Kind,
    ) -> impl Iterator<Item = &'a Certificate> {
        before.of_kind(kind).filter(|cert| !self.certificates.contains(cert))
    }
}
