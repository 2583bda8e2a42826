//! What every trial checks of the audit record.

use std::collections::BTreeMap;

use super::world::{NODES, World, at_node};
use crate::audit::record_of;
use crate::log::sim::SimDisk;
use crate::log::{History, Item, Stage};
use crate::settle::{Key, State};

/// Each verdict that a log has or has told must have a line there, and no second one unless it `forgets`.
pub fn check(world: &mut World, forgets: bool) -> Result<(), String> {
    for at in 0..NODES {
        let lines = verdict_lines(at_node!(world, at, |node| node.disk.clone()));
        if let Some((key, count)) = lines.iter().find(|&(_, &it)| it == 0 || it > 1 && !forgets) {
            return Err(format!("node {at} has {count} lines for the verdict of {key:?}"));
        }
        for (&(key, _), client) in world.clients.iter().filter(|(payment, _)| payment.1 == at) {
            let is_told = client.verdict_by == world.senders[at].log_id()
                && world.books.look_up((key, at)) != State::Void;
            if is_told && !lines.contains_key(&Key::sent(&key.to_string())) {
                return Err(format!("node {at} has told a verdict of {key}, and has no line"));
            }
        }
    }
    Ok(())
}

fn verdict_lines(disk: SimDisk) -> BTreeMap<Key, usize> {
    let (mut history, mut lines) = (History::of_folder(disk).unwrap(), BTreeMap::new());
    while let Some((_, stored)) = history.read().unwrap() {
        let Item::Entry(entry, _) = stored.item else { continue };
        let record = record_of(stored.seq, &entry).unwrap();
        if matches!(record.state, State::Acknowledged | State::Rejected(_)) {
            *lines.entry(record.key).or_default() += usize::from(entry.stage == Stage::Ended);
        }
    }
    lines
}
