//! The access list: for each interface on a path, the first entry that matches decides.

use std::str::FromStr;

use serde::Deserialize;
use tessa_wire::{IfId, IsdAs};

use super::PolicyError;
use super::predicate::Predicate;

const MAX_ENTRIES: usize = 4096;

/// Entries of which the last, and only the last, matches everything.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
#[serde(try_from = "Vec<Entry>")]
pub(super) struct Acl(Vec<Entry>);

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
#[serde(try_from = "String")]
pub(super) struct Entry {
    allows: bool,
    predicate: Predicate,
    text: String,
}

/// Whether a path enters or leaves a network by an interface.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Direction {
    In,
    Out,
}

impl Acl {
    pub fn denial(&self, isd_as: IsdAs, id: IfId, direction: Direction) -> Option<&str> {
        let first = self.0.iter().find(|e| e.predicate.matches_interface(isd_as, id, direction))?;
        (!first.allows).then_some(&first.text)
    }

    /// The entry that denies all of a network's interfaces, unless an earlier one allows some.
    pub fn denial_of_network(&self, isd_as: IsdAs) -> Option<&str> {
        let mut matching = self.0.iter().filter(|entry| entry.predicate.network.matches(isd_as));
        let first = matching.find(|entry| entry.allows || !entry.predicate.names_interface())?;
        (!first.allows).then_some(&first.text)
    }
}

impl TryFrom<Vec<Entry>> for Acl {
    type Error = PolicyError;
    fn try_from(entries: Vec<Entry>) -> Result<Acl, PolicyError> {
        if entries.len() > MAX_ENTRIES {
            return Err(PolicyError::TooLarge { what: "the acl's length", limit: MAX_ENTRIES });
        }
        let default = entries.iter().position(|entry| entry.predicate.network == IsdAs(0));
        match entries.get(default.ok_or(PolicyError::NoDefault)? + 1) {
            Some(extra) => Err(PolicyError::AfterDefault(extra.text.clone())),
            None => Ok(Acl(entries)),
        }
    }
}

impl FromStr for Entry {
    type Err = PolicyError;
    fn from_str(text: &str) -> Result<Entry, PolicyError> {
        let text = text.trim();
        let (allows, rest) = match text.split_at_checked(1) {
            Some(("+", rest)) => (true, rest.trim_start()),
            Some(("-", rest)) => (false, rest.trim_start()),
            _ => return Err(PolicyError::Action(text.to_owned())),
        };
        let predicate: Predicate = if rest.is_empty() { "0" } else { rest }.parse()?;
        if predicate.names_interface() && predicate.network.asn() == 0 {
            return Err(PolicyError::InterfaceWithoutAs(text.to_owned()));
        }
        Ok(Entry { allows, predicate, text: text.to_owned() })
    }
}

impl TryFrom<String> for Entry {
    type Error = PolicyError;
    fn try_from(text: String) -> Result<Entry, PolicyError> {
        text.parse()
    }
}
