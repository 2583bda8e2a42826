//! A policy as one end states it to the other, so that what comes back obeys it too.
//!
//! A statement is text: a line with the sequence, which may be empty, and a line for each entry of
//! the access list.

use std::sync::Arc;

use super::acl::{Acl, MAX_ENTRIES};
use super::digested::Digested;
use super::inclusion::excess;
use super::sequence::Sequence;
use super::{Policy, PolicyError};

/// 128 of the longest predicates take half of it.
const MAX_SEQUENCE_BYTES: usize = 8 << 10;
/// The longest entry, as a statement writes it.
const MAX_ENTRY_BYTES: usize = "\n- 65535-ffff:ffff:ffff#65535,65535".len();

/// What a peer's policy asks of the paths towards it: each must be allowed when read from its end.
/// Cheap to clone.
///
/// ```
/// # use tessa_path::{PeerPolicy, Policy};
/// let theirs = Policy::parse("acl: ['- 3', '+']")?.statement()?;
/// let both = Policy::default().and(&PeerPolicy::parse(theirs.as_bytes())?);
/// assert!(both.forbids("3-ff00:0:310".parse().unwrap()));
/// # Ok::<(), tessa_path::PolicyError>(())
/// ```
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerPolicy(pub(super) Arc<Policy>);

impl PeerPolicy {
    /// The longest statement.
    pub const MAX_BYTES: usize = MAX_SEQUENCE_BYTES + MAX_ENTRIES * MAX_ENTRY_BYTES;

    /// Reads a [`Policy::statement`]. That takes time in proportion to its length, and judging an
    /// interface by it then takes at most eight look-ups.
    pub fn parse(statement: &[u8]) -> Result<PeerPolicy, PolicyError> {
        if statement.len() > PeerPolicy::MAX_BYTES {
            return Err(PolicyError::TooLarge { what: "the statement", limit: Self::MAX_BYTES });
        }
        let text = str::from_utf8(statement).map_err(|it| PolicyError::Syntax(it.to_string()))?;
        let mut lines = text.split('\n');
        let sequence = lines.next().filter(|it| !it.is_empty()).map(one_line).transpose()?;
        let sequence = sequence.map(|it| it.parse::<Sequence>()).transpose()?;
        let entries = lines.take(MAX_ENTRIES + 1).map(str::parse).collect::<Result<Vec<_>, _>>()?;
        let acl = (!entries.is_empty()).then(|| Acl::reversed(entries)).transpose()?;
        let sequence = sequence.map(|it| Digested::new(it.reversed()));
        Ok(PeerPolicy(Arc::new(Policy { acl: acl.map(Digested::new), sequence, peer: None })))
    }
}

impl Policy {
    /// What to tell a peer, for [`PeerPolicy::parse`]. It is empty if the policy forbids nothing.
    pub fn statement(&self) -> Result<String, PolicyError> {
        let any_path = "0+".parse().expect("that is a sequence");
        let restricts = |it: &&Digested<Sequence>| !matches!(excess(&any_path, it), Ok(None));
        let sequence = self.sequence.as_ref().filter(restricts).map(|it| one_line(it.text()));
        let mut statement = sequence.transpose()?.unwrap_or_default();
        for entry in self.acl.iter().filter(|it| it.has_denials()).flat_map(|it| it.entries()) {
            statement += &format!("\n{entry}");
        }
        Ok(statement)
    }

    /// This policy for the paths to one peer, which has stated its own. It replaces any other peer's.
    pub fn and(&self, peer: &PeerPolicy) -> Policy {
        let peer = Some(Arc::clone(&peer.0)).filter(|it| **it != Policy::default());
        Policy { peer, ..self.clone() }
    }
}

fn one_line(sequence: &str) -> Result<String, PolicyError> {
    let line = Vec::from_iter(sequence.split_whitespace()).join(" ");
    if line.len() > MAX_SEQUENCE_BYTES {
        let what = "the length of a sequence that is stated to a peer";
        return Err(PolicyError::TooLarge { what, limit: MAX_SEQUENCE_BYTES });
    }
    Ok(line)
}
