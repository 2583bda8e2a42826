//! Joining the chains of two folders, each of which may have acts that the other lacks.

use std::collections::BTreeSet;

use tessa_clock::Wall;

use super::{Act, Acts, Change, SecretKind, Topic};
use crate::Enrolment;

impl Acts {
    /// Takes up the acts of `theirs`. Where both have acted on a topic, the stricter act holds, and
    /// otherwise the later one. Returns the own acts that so come to nothing.
    pub fn merge(&mut self, theirs: &Acts) -> Vec<Act> {
        let topics = self.lacks(theirs).filter_map(|act| Some(act.change.as_ref()?.topic()));
        let topics = BTreeSet::from_iter(topics);
        let mut outcomes = Vec::from_iter(topics.iter().filter_map(|it| self.settle(theirs, it)));
        // Their routers are to go on accepting the forwarding key that they have in use, unless this
        // folder has kept none either, as after a theft.
        let former = Topic::Secret(SecretKind::FormerForwarding);
        let forwarding = Topic::Secret(SecretKind::Forwarding);
        if let Some(in_use @ Change::Secret(_, key)) = theirs.latest(&forwarding)
            && outcomes.iter().any(|(it, _)| it.topic() == forwarding && it != in_use)
            && !self.has_outdated(in_use)
            && let Some(Change::Secret(_, kept)) = self.latest(&former)
            && self.knows(&Change::Secret(SecretKind::Forwarding, kept.clone()))
        {
            outcomes.push((Change::Secret(SecretKind::FormerForwarding, key.clone()), None));
        }

        let as_theirs = outcomes.iter().filter(|(it, _)| theirs.latest(&it.topic()) == Some(it));
        let void = as_theirs.filter_map(|(it, _)| self.on(&it.topic()).next_back());
        let void =
            Vec::from_iter(void.filter(|it| it.at.is_some() && !theirs.has(&it.id)).cloned());

        let Some(their_last) = theirs.last().filter(|act| !self.has(&act.id)) else { return void };
        let own_last = self.last().map(|act| act.id.clone()).filter(|id| !theirs.has(id));
        match own_last {
            None => self.clone_from(theirs),
            Some(own_last) => {
                theirs.list.iter().for_each(|act| self.push(act.clone()));
                self.append(vec![own_last, their_last.id.clone()], None, None);
            }
        }
        outcomes.iter().for_each(|(change, at)| self.record(change, *at));
        void
    }

    /// How a topic on which `theirs` has news is to stand, and since when.
    fn settle(&self, theirs: &Acts, topic: &Topic) -> Option<(Change, Option<Wall>)> {
        let outcome = |act: &Act| Some((act.change.clone()?, act.at));
        let their = theirs.on(topic).next_back()?;
        let has_own_news = self.on(topic).any(|act| !theirs.has(&act.id));
        let Some(own) = self.on(topic).next_back().filter(|_| has_own_news) else {
            return outcome(their);
        };
        let [earlier, later] = if own.at > their.at { [their, own] } else { [own, their] };
        let is_outdated = |it| self.has_outdated(it) || theirs.has_outdated(it);
        match (earlier.change.as_ref()?, later.change.as_ref()?) {
            (Change::Enrolled(member, first), Change::Enrolled(_, second)) => {
                Some((Change::Enrolled(*member, join(first, second)), later.at))
            }
            // An edit of an older file would undo theirs, however late it was made.
            (Change::File(..), _) => {
                let follows_theirs =
                    self.knows(their.change.as_ref()?) && !theirs.knows(own.change.as_ref()?);
                outcome(if follows_theirs { own } else { their })
            }
            (_, Change::Unenrolled(..)) => outcome(later),
            (Change::Unenrolled(..), _) => outcome(earlier),
            (first @ Change::Secret(kind, _), second)
                if is_outdated(first) && is_outdated(second) =>
            {
                Some((Change::Secret(*kind, None), later.at))
            }
            (_, second) if is_outdated(second) => outcome(earlier),
            _ => outcome(later),
        }
    }
}

/// The keys of both entries, but none that either has left behind.
fn join(earlier: &Enrolment, later: &Enrolment) -> Enrolment {
    let mut joined = later.clone();
    for key in earlier.former_keys.iter().filter(|key| !later.former_keys.contains(key)) {
        joined.former_keys.push(key.clone());
    }
    joined.keys.extend(earlier.keys.iter().filter(|key| !later.keys.contains(key)).cloned());
    let former_keys = joined.former_keys.clone();
    joined.keys.retain(|key| !former_keys.contains(key));
    joined
}
