//! The chain of a member's administrative acts.
//!
//! Decisions merge by themselves. What an export overwrites does not: the shared secrets, the CA's key
//! and register, the base TRC and the configuration. Each change to one of those is an act, which names
//! the act before it by its hash.
//! Machines get the chain with every export, so a folder that lacks their last act is behind
//! them. The chain holds nothing secret. `journal/chained-acts.md` has the reasons.

mod change;
mod merge;
mod past;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};
use tessa_clock::Wall;
use tessa_wire::IsdAs;

pub use self::change::{Change, ConfigFile, SecretKind, Topic};
pub use self::past::{Deposit, Past, Revived};
use crate::{Hash, PublicKey};

/// The first 16 bytes of SHA-256 over an act's text, in hex.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ActId(String);

impl ActId {
    fn of(text: &str) -> ActId {
        ActId(hex::encode(&Hash::Sha256.of([text.as_bytes()]).as_ref()[..16]))
    }
}

impl From<String> for ActId {
    fn from(hex: String) -> ActId {
        ActId(hex)
    }
}

impl fmt::Display for ActId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// One line of the chain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Act {
    /// Its id.
    pub id: ActId,
    /// When it was done. `None` if the chain found things so.
    pub at: Option<Wall>,
    /// What it changed. `None` if it only joins two chains, or is of a kind that a later release adds.
    pub change: Option<Change>,
    text: String,
}

#[derive(Serialize, Deserialize)]
struct Text {
    after: Vec<ActId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    at_ns: Option<u64>,
    #[serde(default, skip_serializing_if = "serde_json::Value::is_null")]
    change: serde_json::Value,
}

impl fmt::Display for Act {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.change {
            Some(change) => write!(f, "{change}")?,
            None => write!(f, "two folders' acts are joined")?,
        }
        self.at.map_or(Ok(()), |at| write!(f, " ({at})"))
    }
}

/// A line of the chain that cannot be right.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "line {0} {1}; copy the file from a folder that was exported from this one, or from a backup"
)]
pub struct BrokenChain(usize, &'static str);

/// Acts, each after those that it names. The last one follows from all the others.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Acts {
    list: Vec<Act>,
    ids: BTreeSet<ActId>,
    /// The places of the acts on each topic.
    by_topic: BTreeMap<Topic, Vec<usize>>,
}

impl Acts {
    /// Reads and checks what [`Acts::encode`] wrote.
    pub fn parse(file: &str) -> Result<Acts, BrokenChain> {
        let mut acts = Acts::default();
        for (line, number) in file.lines().map(str::trim).zip(1..).filter(|it| !it.0.is_empty()) {
            let (id, text) = line.split_once(' ').unwrap_or_default();
            let read = serde_json::from_str(text).ok().filter(|_| ActId::of(text).0 == id);
            let read: Text = read.ok_or(BrokenChain(number, "does not match its hash"))?;
            if !read.after.iter().all(|before| acts.has(before)) {
                return Err(BrokenChain(number, "follows an act that is missing"));
            }
            let change = serde_json::from_value(read.change).ok();
            let (id, text) = (ActId::of(text), text.to_owned());
            acts.push(Act { id, at: read.at_ns.map(Wall), change, text });
        }
        Ok(acts)
    }

    /// One line for each act: its id, and its text in JSON.
    pub fn encode(&self) -> String {
        self.list.iter().map(|act| format!("{} {}\n", act.id, act.text)).collect()
    }

    /// The last act.
    pub fn last(&self) -> Option<&Act> {
        self.list.last()
    }

    /// Whether this act is among them.
    pub fn has(&self, id: &ActId) -> bool {
        self.ids.contains(id)
    }

    /// Whether the last act in a chain's `file` is, and so all of them are.
    pub fn has_last_of(&self, file: &str) -> bool {
        let last = file.trim_end().lines().next_back().and_then(|line| line.split_once(' '));
        last.is_some_and(|(id, _)| self.has(&ActId(id.to_owned())))
    }

    /// Those of `other` that are not among them.
    pub fn lacks<'a>(&self, other: &'a Acts) -> impl Iterator<Item = &'a Act> {
        other.list.iter().filter(|act| !self.has(&act.id))
    }

    /// How many have changed what routers and replicas run with: a secret, the topology or the settings.
    pub fn changes_for_nodes(&self) -> u64 {
        let is_one = |it: &&Act| matches!(it.change, Some(Change::Secret(..) | Change::File(..)));
        self.list.iter().filter(is_one).count() as u64
    }

    /// How each topic stands after all of them.
    pub fn state(&self) -> impl Iterator<Item = &Change> {
        self.by_topic.keys().filter_map(|topic| self.latest(topic))
    }

    /// How this one does.
    pub fn latest(&self, topic: &Topic) -> Option<&Change> {
        self.on(topic).next_back()?.change.as_ref()
    }

    /// How it stood after the latest of the acts with these `ids`.
    pub fn as_of(&self, ids: &[ActId], topic: &Topic) -> Option<&Change> {
        let since = self.list.iter().rev().skip_while(|act| !ids.contains(&act.id));
        since.filter_map(|act| act.change.as_ref()).find(|change| change.topic() == *topic)
    }

    /// The keys that any entry of this member in the CA's register has left behind.
    pub fn former_keys(&self, member: IsdAs) -> impl Iterator<Item = &PublicKey> {
        self.on(&Topic::Member(member)).flat_map(|act| match &act.change {
            Some(Change::Enrolled(_, entry)) => &entry.former_keys[..],
            _ => &[],
        })
    }

    /// Whether things have ever stood like this.
    pub fn knows(&self, found: &Change) -> bool {
        self.on(&found.topic()).any(|act| act.change.as_ref() == Some(found))
    }

    /// Whether they have done so more than once.
    pub(crate) fn has_recurred(&self, found: &Change) -> bool {
        self.on(&found.topic()).filter(|act| act.change.as_ref() == Some(found)).count() > 1
    }

    /// Whether things once stood like this, and an act has changed that for good.
    pub fn has_outdated(&self, found: &Change) -> bool {
        self.latest(&found.topic()).is_some_and(|latest| {
            latest != found && (self.knows(found) && !found.may_recur() || found.precedes(latest))
        })
    }

    /// Adds an act, unless its topic stands so already.
    pub fn record(&mut self, change: &Change, at: Option<Wall>) {
        if self.latest(&change.topic()) != Some(change) {
            self.append(Vec::from_iter(self.last().map(|it| it.id.clone())), Some(change), at);
        }
    }

    pub(crate) fn on(&self, topic: &Topic) -> impl DoubleEndedIterator<Item = &Act> + use<'_> {
        self.by_topic.get(topic).into_iter().flatten().map(|&at| &self.list[at])
    }

    fn append(&mut self, after: Vec<ActId>, change: Option<&Change>, at: Option<Wall>) {
        let text = serde_json::to_value(change)
            .map(|change| Text { after, at_ns: at.map(|at| at.0), change })
            .and_then(|text| serde_json::to_string(&text))
            .expect("an act has only strings, numbers and lists");
        self.push(Act { id: ActId::of(&text), at, change: change.cloned(), text });
    }

    fn push(&mut self, act: Act) {
        if self.ids.insert(act.id.clone()) {
            if let Some(change) = &act.change {
                self.by_topic.entry(change.topic()).or_default().push(self.list.len());
            }
            self.list.push(act);
        }
    }
}
