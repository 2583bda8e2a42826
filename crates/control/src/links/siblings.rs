//! What the siblings hear of the routers.
//!
//! A router's silence towards one replica may be that replica's fault. So once any replica misses a
//! router, all tell each other in their heartbeats what they hear.

use std::collections::BTreeMap;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_proto::tessa::{Hearing, Heartbeat};
use tessa_wire::IfId;

use crate::context::Cx;

/// Two heartbeats of a standby.
const WORD_COUNTS_FOR: Duration = Duration::from_secs(4);
/// A router that was merely slow answers all replicas within this time of each other.
const OUTDONE_AFTER: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Siblings {
    /// Each one's last heartbeat, and when it came.
    words: BTreeMap<u8, (Heartbeat, Mono)>,
    outdone_since: Option<Mono>,
}

impl Siblings {
    /// Returns whether it says anything new.
    pub fn on_heartbeat(&mut self, sibling: u8, beat: Heartbeat, now: Mono) -> bool {
        let old = self.words.insert(sibling, (beat.clone(), now));
        old.is_none_or(|(old, at)| old != beat || now >= at + WORD_COUNTS_FOR)
    }

    pub fn on_gone(&mut self, sibling: u8) {
        self.words.remove(&sibling);
    }

    fn words(&self, now: Mono) -> impl Iterator<Item = &Heartbeat> {
        self.words.values().filter(move |(_, at)| now < *at + WORD_COUNTS_FOR).map(|it| &it.0)
    }

    fn hearings(&self, now: Mono) -> impl Iterator<Item = &Hearing> {
        self.words(now).filter_map(|word| word.hearing.as_ref())
    }

    /// Whether this replica and those that it hears are a majority.
    pub fn are_majority(&self, cx: &Cx) -> bool {
        is_majority_with(self.words(cx.now.mono).count(), cx)
    }

    pub fn miss_a_router(&self, now: Mono) -> bool {
        self.hearings(now).any(|hearing| !hearing.unheard.is_empty())
    }

    /// Whether the speaker sends probes over the link.
    pub fn speaker_probes(&self, id: IfId, now: Mono) -> bool {
        let speakers = self.words(now).filter(|word| word.speaking);
        speakers.filter_map(|word| word.hearing.as_ref()).any(|it| it.probed.contains(&id.into()))
    }

    /// Whether the link is up, if a sibling knows.
    pub fn say_up(&self, id: IfId, now: Mono) -> Option<bool> {
        let lists = |list: fn(&Hearing) -> &[u32]| {
            self.hearings(now).any(|hearing| list(hearing).contains(&id.into()))
        };
        if lists(|it| &it.down) { Some(false) } else { lists(|it| &it.up).then_some(true) }
    }

    /// Whether a majority misses the link's router, given that this replica does.
    pub fn miss_too(&self, cx: &Cx, id: IfId) -> bool {
        let missing = self.hearings(cx.now.mono).filter(|it| it.unheard.contains(&id.into()));
        is_majority_with(missing.count(), cx)
    }

    /// From when this replica, which hears of so many links, should leave speaking to a sibling that
    /// hears of more.
    pub fn outdo_from(&mut self, heard: usize, now: Mono) -> Mono {
        let able = self.words(now).filter(|word| word.able);
        let is_outdone = able
            .filter_map(|word| word.hearing.as_ref())
            .any(|hearing| hearing.up.len() + hearing.down.len() > heard);
        self.outdone_since = is_outdone.then(|| self.outdone_since.unwrap_or(now));
        self.outdone_since.map_or(Mono::NEVER, |since| since + OUTDONE_AFTER)
    }
}

fn is_majority_with(siblings: usize, cx: &Cx) -> bool {
    1 + siblings > cx.member.topology.replicas.len() / 2
}
