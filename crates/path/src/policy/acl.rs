//! The access list: for each interface on a path, the first entry that matches decides.

use std::str::FromStr;

use serde::Deserialize;
use tessa_wire::{IfId, IsdAs};

use super::PolicyError;
use super::predicate::Predicate;

const MAX_ENTRIES: usize = 4096;

/// Entries of which the last, and only the last, matches everything. No denial is in vain.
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

const DIRECTIONS: [Direction; 2] = [Direction::In, Direction::Out];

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

    /// Whether this surely denies all that `other` does.
    pub fn is_as_strict_as(&self, other: &Acl) -> bool {
        denials(&other.0).all(|(earlier, denial)| {
            DIRECTIONS.into_iter().all(|way| {
                let is_end =
                    |it: &&Entry| !it.allows && it.predicate.covers(&denial.predicate, way);
                let before = self.0.iter().take_while(|it| !is_end(it));
                before
                    .filter(|it| it.allows && it.predicate.meets(&denial.predicate, way))
                    .all(|exception| exception.covered_by(earlier, way).is_some())
            })
        })
    }
}

/// Each denial, with the entries before it.
fn denials(entries: &[Entry]) -> impl Iterator<Item = (&[Entry], &Entry)> {
    let all = entries.iter().enumerate().map(|(index, entry)| (&entries[..index], entry));
    all.filter(|(_, entry)| !entry.allows)
}

impl Entry {
    /// The first of `entries` that matches all that this one does.
    fn covered_by<'a>(&self, entries: &'a [Entry], direction: Direction) -> Option<&'a Entry> {
        entries.iter().find(|entry| entry.predicate.covers(&self.predicate, direction))
    }

    /// The earlier permission that lets through what this denial names, if the denial changes nothing.
    /// One that names only a part of it is an exception, and is meant.
    fn undone_by<'a>(&self, earlier: &'a [Entry], later: &[Entry]) -> Option<&'a Entry> {
        if let [Some(a), Some(b)] = DIRECTIONS.map(|way| self.covered_by(earlier, way)) {
            return [a, b].into_iter().find(|entry| entry.allows);
        }
        let opposes = |it: &Entry, way| it.allows && it.predicate.meets(&self.predicate, way);
        if DIRECTIONS.into_iter().any(|way| later.iter().any(|it| opposes(it, way))) {
            return None;
        }
        let undoes = |it, way| opposes(it, way) && !self.predicate.covers(&it.predicate, way);
        earlier.iter().find(|it| DIRECTIONS.into_iter().any(|way| undoes(it, way)))
    }
}

impl TryFrom<Vec<Entry>> for Acl {
    type Error = PolicyError;
    fn try_from(entries: Vec<Entry>) -> Result<Acl, PolicyError> {
        if entries.len() > MAX_ENTRIES {
            return Err(PolicyError::TooLarge { what: "the acl's length", limit: MAX_ENTRIES });
        }
        let default = entries.iter().position(|entry| entry.predicate.network == IsdAs(0));
        if let Some(extra) = entries.get(default.ok_or(PolicyError::NoDefault)? + 1) {
            return Err(PolicyError::AfterDefault(extra.text.clone()));
        }
        for (earlier, denial) in denials(&entries) {
            let later = &entries[earlier.len() + 1..];
            if let Some(permission) = denial.undone_by(earlier, later) {
                let (denial, permission) = (denial.text.clone(), permission.text.clone());
                return Err(PolicyError::Shadowed { denial, permission });
            }
        }
        Ok(Acl(entries))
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
