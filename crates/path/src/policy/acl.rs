//! The access list: for each interface on a path, the first entry that matches decides.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::Deserialize;
use tessa_wire::{IfId, IsdAs};

use super::PolicyError;
use super::predicate::{Predicate, Scope, scope};

pub(super) const MAX_ENTRIES: usize = 4096;
/// So many entries are read through as fast as eight scopes are looked up.
const FEW_ENTRIES: usize = 32;

/// Entries of which the last, and only the last, matches everything.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
#[serde(try_from = "Vec<Entry>")]
pub(super) struct Acl {
    entries: Vec<Entry>,
    /// For each direction, the place of the first entry with each scope.
    by_scope: [BTreeMap<Scope, usize>; 2],
    /// The same for each network, among the entries that allow any of it or deny all of it.
    by_network: BTreeMap<Scope, usize>,
}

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
    fn indexed(entries: Vec<Entry>) -> Acl {
        let (mut by_scope, mut by_network) = ([BTreeMap::new(), BTreeMap::new()], BTreeMap::new());
        for (place, Entry { allows, predicate, .. }) in entries.iter().enumerate().rev() {
            for way in DIRECTIONS {
                by_scope[way as usize].insert(predicate.scope(way), place);
            }
            if *allows || !predicate.names_interface() {
                by_network.insert(scope(predicate.network, 0), place);
            }
        }
        Acl { entries, by_scope, by_network }
    }

    pub fn predicates(&self) -> impl Iterator<Item = Predicate> {
        self.entries.iter().map(|entry| entry.predicate)
    }

    /// A peer's list, for the paths towards it. Whether a denial is in vain is that peer's concern,
    /// and takes long to find out.
    pub fn reversed(entries: Vec<Entry>) -> Result<Acl, PolicyError> {
        check_shape(&entries)?;
        let reverse =
            |it: Entry| Entry { text: it.to_string(), predicate: it.predicate.reversed(), ..it };
        Ok(Acl::indexed(entries.into_iter().map(reverse).collect()))
    }

    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    pub fn has_denials(&self) -> bool {
        denials(&self.entries).next().is_some()
    }

    pub fn denial(&self, isd_as: IsdAs, id: IfId, direction: Direction) -> Option<&str> {
        if self.entries.len() > FEW_ENTRIES {
            return self.first(&self.by_scope[direction as usize], scope(isd_as, id)).denial();
        }
        let mut entries = self.entries.iter();
        entries.find(|it| it.predicate.matches_interface(isd_as, id, direction))?.denial()
    }

    /// The entry that denies all of a network's interfaces, unless an earlier one allows some.
    pub fn denial_of_network(&self, isd_as: IsdAs) -> Option<&str> {
        self.first(&self.by_network, scope(isd_as, 0)).denial()
    }

    /// The first entry in `index` that matches all of `scope`.
    fn first(&self, index: &BTreeMap<Scope, usize>, scope: Scope) -> &Entry {
        &self.entries[first_place(index, scope)]
    }

    /// A denial of `inherited`, and the permission of this list that lets some of it through.
    ///
    /// If two entries decide some interface, they also decide the one in their overlap that no
    /// narrower entry names. So only the overlaps need to be tried.
    pub fn lifts<'a>(&'a self, inherited: &'a Acl) -> Option<[&'a str; 2]> {
        DIRECTIONS.into_iter().find_map(|way| {
            let [own, theirs] = [self, inherited].map(|acl| &acl.by_scope[way as usize]);
            // Past the first entry that covers a permission, no denial decides any of it.
            let reach = |it: &Entry| first_place(theirs, it.predicate.scope(way));
            self.entries.iter().filter(|it| it.allows).find_map(|permission| {
                denials(&inherited.entries[..=reach(permission)]).find_map(|(_, denial)| {
                    let overlap = denial.predicate.overlap(&permission.predicate, way)?;
                    let now = Some(self.first(own, overlap)).filter(|it| it.allows)?;
                    Some([inherited.first(theirs, overlap).denial()?, &now.text])
                })
            })
        })
    }
}

fn first_place(index: &BTreeMap<Scope, usize>, scope: Scope) -> usize {
    let wider = (0..8).map(|any| [0, 1, 2].map(|at| scope[at] * (any >> at & 1)));
    *wider.filter_map(|it| index.get(&it)).min().expect("the default matches everything")
}

/// Each denial, with the entries before it.
fn denials(entries: &[Entry]) -> impl Iterator<Item = (&[Entry], &Entry)> {
    let all = entries.iter().enumerate().map(|(index, entry)| (&entries[..index], entry));
    all.filter(|(_, entry)| !entry.allows)
}

impl Entry {
    fn denial(&self) -> Option<&str> {
        (!self.allows).then_some(&self.text)
    }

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
        check_shape(&entries)?;
        for (earlier, denial) in denials(&entries) {
            let later = &entries[earlier.len() + 1..];
            if let Some(permission) = denial.undone_by(earlier, later) {
                let (denial, permission) = (denial.text.clone(), permission.text.clone());
                return Err(PolicyError::Shadowed { denial, permission });
            }
        }
        Ok(Acl::indexed(entries))
    }
}

fn check_shape(entries: &[Entry]) -> Result<(), PolicyError> {
    if entries.len() > MAX_ENTRIES {
        return Err(PolicyError::TooLarge { what: "the acl's length", limit: MAX_ENTRIES });
    }
    let default = entries.iter().position(|entry| entry.predicate.network == IsdAs(0));
    if let Some(extra) = entries.get(default.ok_or(PolicyError::NoDefault)? + 1) {
        return Err(PolicyError::AfterDefault(extra.text.clone()));
    }
    Ok(())
}

impl fmt::Display for Entry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", if self.allows { '+' } else { '-' }, self.predicate)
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
