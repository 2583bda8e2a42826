//! Turns losses, answers and link states into doubts about parts.

use std::time::Duration;

use smallvec::SmallVec;
use tessa_clock::Mono;

use super::cases::Cases;
use super::outliers::Outliers;
use super::parts::End;
use super::{Doubt, LaneKey, PartId, Paths};

/// Amid noise, evidence changes with nearly every packet, and is judged no more often than this.
const NOISY_PACE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Evidence {
    cases: Cases,
    outliers: Outliers,
    has_changed: bool,
    judged: Mono,
}

impl Paths {
    /// A packet of `size` bytes, sent at `sent`, was lost, and not by the peer.
    pub fn accuse(&mut self, key: LaneKey, size: u16, sent: Mono) {
        let (lane, evidence) = (&mut self.lanes[key], &mut self.evidence);
        evidence.has_changed = true;
        match lane.parts.iter().find(|&&id| self.parts[id].doubt.is_noticed()) {
            // The loss confirms the notice, so that one answer no longer ends the doubt.
            Some(&cut) if !self.parts[cut].doubt.is_confirmed() => {
                evidence.cases.accuse(key, &[cut], size, sent)
            }
            Some(_) => {}
            None if self.noise.is_high() => {
                evidence.outliers.lose(&lane.parts, self.noise.share());
                lane.parts.iter().for_each(|&id| self.parts.mark(id));
                // The losses so far were taken for the first of a failure.
                let dismissed = evidence.cases.dismiss(|id| self.parts[id].doubt.is_convicted());
                self.pardon(dismissed);
            }
            None => {
                evidence.cases.accuse(key, &lane.parts, size, sent);
                lane.record.strike();
            }
        }
    }

    fn pardon(&mut self, lanes: Vec<LaneKey>) {
        for key in lanes {
            self.lanes.get_mut(key).into_iter().for_each(|lane| lane.record.pardon());
        }
    }

    /// The receipt of a packet that was taken for lost has come after all.
    pub fn forgive(&mut self, key: LaneKey) {
        self.evidence.cases.forgive(key);
        self.evidence.has_changed = true;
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
        if in_order && lane.record.vouches() {
            self.evidence.cases.credit(&marked, size, sent, now);
        }
        self.evidence.has_changed = true;
        for id in marked {
            self.evidence.outliers.pass(id);
            self.revise(id, now, |doubt| doubt.pass(sent));
        }
    }

    /// Takes a signed link state. Returns the link, if a path crosses it.
    pub fn set_down(&mut self, end: End, down: bool) -> Option<PartId> {
        let link = self.parts.set_down(end, down)?;
        if down {
            let explained = self.evidence.cases.close(link);
            self.pardon(explained);
            self.evidence.has_changed = true;
        }
        Some(link)
    }

    /// Takes a router's unsigned word that a link is down. Returns the link, if that is news.
    pub fn notice(&mut self, end: End, now: Mono) -> Option<PartId> {
        let link = self.parts.find(end).filter(|&link| !self.parts[link].doubt.is_noticed())?;
        self.parts[link].doubt.hint(now);
        self.parts[link].missed_at = now;
        self.parts.mark(link);
        self.evidence.has_changed = true;
        self.noise.count_notice(end.0, now);
        Some(link)
    }

    /// Brings every doubt up to date. Returns whether there is a new suspect, and adds the newly
    /// convicted to `failed`.
    pub fn judge(&mut self, failed: &mut Vec<PartId>, now: Mono) -> bool {
        let Evidence { cases, outliers, has_changed, judged } = &mut self.evidence;
        if !*has_changed || self.noise.is_high() && now - *judged < NOISY_PACE {
            return false;
        }
        (*has_changed, *judged) = (false, now);
        let mut findings = cases.judge(|id| self.parts[id].doubt.is_noticed(), now);
        outliers.findings().for_each(|(id, finding)| findings.entry(id).or_default().add(finding));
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
