//! Turns losses, answers and link states into doubts about parts.

use smallvec::SmallVec;
use tessa_clock::Mono;

use super::parts::End;
use super::{Doubt, LaneKey, PartId, Paths};

impl Paths {
    /// A packet of `size` bytes, sent at `sent`, was lost, and not by the peer.
    pub fn accuse(&mut self, key: LaneKey, size: u16, sent: Mono) {
        let lane = &mut self.lanes[key];
        match lane
            .parts
            .iter()
            .find(|&&id| self.parts.is_marked(id) && self.parts[id].doubt.is_noticed())
        {
            // The loss confirms the notice, so that one answer no longer ends the doubt.
            Some(&cut) if !self.parts[cut].doubt.is_confirmed() => {
                self.cases.accuse(key, &[cut], size, sent)
            }
            Some(_) => {}
            None => {
                self.cases.accuse(key, &lane.parts, size, sent);
                if !self.noise.is_high() {
                    lane.record.strike();
                }
            }
        }
    }

    /// The receipt of a packet that was taken for lost has come after all.
    pub fn forgive(&mut self, key: LaneKey) {
        self.cases.forgive(key);
        if let Some(lane) = self.lanes.get_mut(key) {
            lane.record.forgive();
        }
    }

    /// A packet has been answered in time.
    pub(super) fn speak_for(
        &mut self,
        key: LaneKey,
        size: u16,
        sent: Mono,
        in_order: bool,
        now: Mono,
    ) {
        let lane = &self.lanes[key];
        let marked: SmallVec<[PartId; 8]> =
            lane.parts.iter().copied().filter(|&id| self.parts.is_marked(id)).collect();
        if marked.is_empty() {
            return;
        }
        let size = if size >= lane.mtu { u16::MAX } else { size };
        let vouches = self.noise.is_high() || in_order && lane.record.vouches();
        self.cases.credit(key, if vouches { &marked } else { &[] }, size, sent, now);
        for id in marked {
            self.revise(id, now, |doubt| doubt.pass(sent));
        }
    }

    /// Takes a signed link state. Returns the link, if a path crosses it.
    pub fn set_down(&mut self, end: End, down: bool) -> Option<PartId> {
        let link = self.parts.set_down(end, down)?;
        if down {
            self.explain(link);
        }
        Some(link)
    }

    /// Lays the losses so far to a part that is known to have failed.
    pub fn explain(&mut self, part: PartId) {
        for key in self.cases.close(part) {
            self.lanes.get_mut(key).into_iter().for_each(|lane| lane.record.pardon());
        }
    }

    /// Brings every doubt up to date. Returns whether there is a new suspect, and adds the newly
    /// convicted to `failed`.
    pub fn judge(&mut self, failed: &mut Vec<PartId>, now: Mono) -> bool {
        let Some(findings) = self.cases.judge(self.noise.is_high(), now) else { return false };
        findings.keys().for_each(|&id| self.parts.mark(id));
        let mut has_new_suspect = false;
        for id in self.parts.all_marked() {
            let before = self.parts[id].doubt;
            self.revise(id, now, |doubt| doubt.set_finding(findings.get(&id).copied(), now));
            let part = &mut self.parts[id];
            if part.doubt.is_convicted() && !before.is_convicted() {
                failed.push(id);
            }
            if part.doubt.is_suspect() && !before.is_suspect() {
                (part.missed_at, part.probe_at, has_new_suspect) = (now, now, true);
            }
        }
        has_new_suspect
    }

    fn revise(&mut self, id: PartId, now: Mono, change: impl FnOnce(&mut Doubt)) {
        // A part that comes back after a real outage has not cried wolf, and says nothing of noise.
        let before = self.parts[id].doubt;
        self.parts.relieve(id, |part| change(&mut part.doubt));
        let part = &mut self.parts[id];
        if before.is_convicted() && !before.is_outage(now) && !part.doubt.is_convicted() {
            part.acquitted_at = Some(now);
            if before.is_noticed() && !part.doubt.exists() {
                self.noise.count_false_alarm(now);
            }
        }
    }
}
