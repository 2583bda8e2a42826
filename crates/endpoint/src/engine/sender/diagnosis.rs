//! Finds out, for the operator, which link keeps losing packets. Delivery never depends on it.
//!
//! A loss counts against all the avoidable links of its path, and a peer that has moved away learns
//! no more. So it puts further paths on trial while it has no other use for one: first those that
//! cross only some of the suspects, which clears the innocent, and then the lost one again.

use foldhash::HashMap;
use tessa_clock::Mono;

use super::choice::Ranked;
use super::links::PartId;
use super::losses::{FORGOTTEN, Loss};
use super::peer::Peer;
use super::{Context, Sender};

/// A path that has lost packets so many separate times is worth looking into. One time more, which
/// comes after its suspects have been sifted, counts against those that are left.
const REPEATED: u8 = 2;

impl Peer {
    /// During and just after congestion, probes would lengthen the queue, and their losses would prove nothing.
    fn may_diagnose(&self, cx: &Context) -> bool {
        cx.diagnose && !self.rate.is_wary(&cx.rate, cx.now.mono)
    }

    /// A path that tells the suspects of a repeated loss apart.
    pub(super) fn sifting<'a>(&self, ranked: &'a [Ranked], cx: &Context) -> Option<&'a Ranked> {
        let losses = || self.choice.losses.confirmed();
        if !self.may_diagnose(cx) || losses().all(|it| it.strikes < REPEATED) {
            return None;
        }
        let links = |it: &Ranked| cx.routes.all[self.choice.route].links(it.place);
        let sifts = |it: &&Ranked| {
            !it.is_noticed
                && losses().any(|loss| loss.strikes >= REPEATED && loss.overlap(links(it)) > 0)
                && losses().all(|loss| loss.overlap(links(it)) < loss.suspects.len())
        };
        let suspects = |it: &Ranked| losses().map(|loss| loss.overlap(links(it))).sum::<usize>();
        ranked.iter().filter(sifts).min_by_key(|it| (suspects(it), it.delay))
    }

    /// A path that shows whether a loss repeats itself.
    pub(super) fn retrying<'a>(&self, ranked: &'a [Ranked], cx: &Context) -> Option<&'a Ranked> {
        let losses = &self.choice.losses;
        let has_lost = |it: &&Ranked| it.key.is_some_and(|key| losses.strikes(key) > 0);
        let links = |it: &Ranked| cx.routes.all[self.choice.route].links(it.place);
        (ranked.iter().filter(has_lost))
            .find(|it| !it.is_noticed && !losses.hold_down(links(it), cx.now.mono))
            .filter(|_| self.may_diagnose(cx))
    }
}

impl Sender {
    /// The links that keep losing packets, and since when. One that has been cleared since is not
    /// among them, although each further loss on its path makes it suspect again for a moment.
    pub(super) fn culprits(&self, now: Mono) -> HashMap<PartId, Mono> {
        let lasts = |it: &&Loss| it.strikes > REPEATED && now - it.missed_at < FORGOTTEN;
        let mut culprits = HashMap::default();
        for loss in
            self.peers.values().flat_map(|peer| peer.choice.losses.confirmed()).filter(lasts)
        {
            for &id in loss.suspects.iter().filter(|&&id| self.cx.links[id].cleared_at < loss.since)
            {
                let since = culprits.entry(id).or_insert(loss.since);
                *since = loss.since.min(*since);
            }
        }
        culprits
    }
}
