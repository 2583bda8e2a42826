//! Drafts the payload of a base TRC or of an update.

use std::time::Duration;

use tessa_clock::Wall;
use tessa_wire::IsdAs;

use super::{Payload, TrcId};
use crate::{BACKDATE, Certificate, FormatError, Kind, PlanError, Validity};

/// A year, the most that SCION recommends.
const LIFETIME: Duration = Duration::from_secs(365 * 86_400);

/// What a new TRC is to say. What is left empty is kept from its predecessor, or gets a default.
#[derive(Clone, Debug, Default)]
pub struct Draft {
    /// Voting and root certificates. Each replaces the same member's of the same kind.
    pub certificates: Vec<Certificate>,
    /// Members whose certificates are taken out.
    pub remove: Vec<IsdAs>,
    /// The cores.
    pub cores: Vec<IsdAs>,
    /// The authoritative members. In a base TRC, the cores by default.
    pub authoritative: Vec<IsdAs>,
    /// The votes that the next update needs. In a base TRC, a majority by default.
    pub quorum: Option<u8>,
    /// Free text.
    pub description: Option<String>,
    /// Who votes for an update. By default, every voter.
    pub voters: Vec<IsdAs>,
    /// Whether the sensitive voters vote even where the regular ones could.
    pub sensitive: bool,
    /// When it starts. By default, at once.
    pub starts: Option<Wall>,
    /// How long it lasts. By default a year, or as long as its certificates.
    pub lasts: Option<Duration>,
}

impl Draft {
    /// A base TRC with this serial number: 1, or more after a trust reset.
    pub fn base(&self, serial: u64, now: Wall) -> Result<Payload, PlanError> {
        let isd = self.cores.first().ok_or(PlanError::Nobody("core"))?.isd();
        let voters = self.certificates.iter().filter(|cert| cert.kind() == Kind::Regular).count();
        let blank = Payload {
            id: TrcId { isd, base: serial, serial },
            validity: Validity::at(now),
            grace: Duration::ZERO,
            no_trust_reset: false,
            votes: Vec::new(),
            quorum: u8::try_from(voters / 2 + 1).unwrap_or(u8::MAX),
            cores: Vec::new(),
            authoritative: self.cores.clone(),
            description: format!("Domain {isd}"),
            certificates: Vec::new(),
        };
        self.fill(blank, now - BACKDATE)
    }

    /// The successor of `before`, which stays active for `grace`. The regular voters vote on it
    /// if they may, and otherwise the sensitive ones.
    pub fn update(
        &self,
        before: &Payload,
        grace: Duration,
        now: Wall,
    ) -> Result<Payload, PlanError> {
        let id = TrcId { serial: before.id.serial.saturating_add(1), ..before.id };
        let mut payload = self.fill(Payload { id, grace, ..before.clone() }, now)?;
        let sensitive = self.sensitive || payload.sensitive_change(before).is_some();
        let kind = if sensitive { Kind::Sensitive } else { Kind::Regular };
        let certs =
            || before.certificates.iter().enumerate().filter(|(_, cert)| cert.kind() == kind);
        let vote_of = |&voter: &IsdAs| {
            let found = certs().find(|(_, cert)| cert.isd_as() == Some(voter));
            found.map(|(vote, _)| vote).ok_or(PlanError::NotListed(voter, before.id))
        };
        payload.votes = match self.voters.is_empty() {
            true => certs().map(|(vote, _)| vote).collect(),
            false => self.voters.iter().map(vote_of).collect::<Result<_, _>>()?,
        };
        payload.follows(Some(before))?;
        Ok(payload)
    }

    fn fill(&self, mut payload: Payload, default_start: Wall) -> Result<Payload, PlanError> {
        let certs = &mut payload.certificates;
        for &member in &self.remove {
            if certs.extract_if(.., |cert| cert.isd_as() == Some(member)).count() == 0 {
                return Err(PlanError::NotListed(member, payload.id));
            }
        }
        let role = |cert: &Certificate| Some((cert.kind(), cert.isd_as()?));
        certs.retain(|old| {
            !self.certificates.iter().any(|new| role(old).is_some() && role(new) == role(old))
        });
        certs.extend(self.certificates.iter().cloned());
        if !certs.iter().any(|cert| cert.kind() == Kind::Root) {
            return Err(FormatError::Rule("a TRC needs a root certificate").into());
        }

        let start = self.starts.unwrap_or(default_start);
        let asked = Validity::around(start, Duration::ZERO, self.lasts.unwrap_or(LIFETIME));
        let possible = certs.iter().map(Certificate::validity).fold(asked, Validity::within);
        payload.validity = Validity {
            from: self.starts.map_or(possible.from, |_| asked.from),
            until: self.lasts.map_or(possible.until, |_| asked.until),
        };
        if !self.cores.is_empty() {
            payload.cores = self.cores.clone();
        }
        if !self.authoritative.is_empty() {
            payload.authoritative = self.authoritative.clone();
        }
        if !payload.authoritative.iter().all(|member| payload.cores.contains(member)) {
            return Err(FormatError::Rule("every authoritative member must be a core").into());
        }
        payload.quorum = self.quorum.unwrap_or(payload.quorum);
        payload.description = self.description.clone().unwrap_or(payload.description);
        Ok(payload)
    }
}
