//! Link states: taking them in, and telling senders and routes.

use std::time::Duration;

use bytes::Bytes;
use tessa_clock::{Mono, Now};
use tessa_path::LinkState;
use tessa_wire::{IfId, IsdAs};

use super::{Directory, Event, ROUTES_PER_POLL};

/// Routes hear that a link is down after this long, when the failover that they started is over.
const LINKS_DELAY: Duration = Duration::from_millis(400);

impl Directory {
    /// Whether this end has signed that its link is down.
    pub fn is_down(&self, isd_as: IsdAs, ifid: IfId) -> bool {
        self.host.link_states.is_down(isd_as, ifid)
    }

    /// A member's signed link state, for a peer that asks.
    pub(crate) fn link_state(&self, isd_as: IsdAs) -> Option<&Bytes> {
        self.host.link_states.get(isd_as).map(|state| state.bytes())
    }

    /// A peer has sent a link state. It counts only if it takes a link back, since anybody can keep an
    /// old "down" to play it later.
    pub(crate) fn on_peers_link_state(&mut self, bytes: &Bytes, now: Now) {
        let Ok(state) = LinkState::decode(bytes) else { return };
        let held = self.host.link_states.get(state.isd_as());
        if held.is_some_and(|held| held.down().iter().any(|&id| !state.is_down(id))) {
            self.on_link_state(bytes, now);
        }
    }

    pub(super) fn on_link_state(&mut self, bytes: &Bytes, now: Now) {
        let Ok(state) = LinkState::decode(bytes) else { return };
        let isd_as = state.isd_as();
        if self.host.link_states.get(isd_as).is_some_and(|old| !state.supersedes(old)) {
            return;
        }
        let Ok(state) = self.verifier.verify(&self.host.trust, state, now.wall) else { return };
        self.announce_links(isd_as, state.down(), now);
        self.host.link_states.insert(state);
        self.reminders.on_news(now.mono);
    }

    /// Tells senders and routes how a member's links that are `now_down` differ from the held record.
    pub(super) fn announce_links(&mut self, isd_as: IsdAs, now_down: &[IfId], now: Now) {
        let was_down = self.host.link_states.get(isd_as).map_or(&[][..], |old| old.down());
        let downs = now_down.iter().filter(|id| was_down.binary_search(id).is_err());
        let ups = was_down.iter().filter(|id| now_down.binary_search(id).is_err());
        for (&ifid, down) in downs.map(|id| (id, true)).chain(ups.map(|id| (id, false))) {
            self.events.push_back(Event::Link { isd_as, ifid, down });
            let due = now.mono + LINKS_DELAY * u32::from(down);
            let news = self.links_news.get_or_insert((due, false, false));
            (news.1, news.2) = (news.1 || down, news.2 || !down);
        }
    }

    pub(super) fn follow_links(&mut self, now: Now) -> Mono {
        if let Some((_, went_down, came_up)) = self.links_news.take_if(|news| news.0 <= now.mono) {
            let ids = self.routes.iter().map(|(id, _)| (id, went_down, came_up));
            self.concerned.extend(ids);
        }
        let mut routes = 0;
        while routes < ROUTES_PER_POLL
            && let Some((id, went_down, came_up)) = self.concerned.pop_first()
        {
            let (sets, host) = (&self.fetcher.sets, &mut self.host);
            self.routes.update(id, &mut self.events, now, |route| {
                if went_down && !route.paths.iter().all(|path| host.is_up(path)) {
                    routes += 1;
                    route.on_links_down(sets, host, now);
                }
                routes += usize::from(came_up && route.on_links_up(host, now));
            });
        }
        if !self.concerned.is_empty() {
            return now.mono;
        }
        self.links_news.map_or(Mono::NEVER, |news| news.0)
    }
}
