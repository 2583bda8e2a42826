//! Whether a host has heard lately of all that its replicas have revoked.

use std::time::Duration;

use tessa_clock::Mono;
use tessa_trust::feed::End;

/// A revocation has this long to reach a host.
pub(super) const FRESH_FOR: Duration = Duration::from_secs(5);
/// A quiet replica is called after 4 s. If it has not answered a quarter of a second later, other
/// members' replicas have the rest of that time.
pub(super) const DOUBTED_AFTER: Duration = Duration::from_millis(4_250);
/// A replica that has been called and says nothing for this long counts as tried.
const PATIENCE: Duration = Duration::from_secs(1);
/// Nobody waits longer than this for replicas that keep talking, and bring nothing new.
const LONGEST_WAIT: Duration = Duration::from_secs(5);

pub(super) struct Currency {
    feeds: Vec<Feed>,
    /// When a replica that had sent all it held was last heard, or else the start.
    last_current: Mono,
    /// The same for one that was sure of it.
    last_sure: Option<Mono>,
    wait: Wait,
}

#[derive(Clone, Copy, Default)]
struct Feed {
    /// Set once the open connection has brought all that the replica held. News then comes unasked.
    end: Option<End>,
    heard: Option<Mono>,
    /// Since when it has said that it lacks a majority.
    unsure_since: Option<Mono>,
    /// During a wait: when it was called, and whether its connection has ended since.
    called: Option<(Mono, bool)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Wait {
    None,
    Since(Mono),
    /// Every replica was tried. The host goes by what it has until one is back.
    InVain,
}

impl Currency {
    pub fn new(replicas: usize, now: Mono) -> Currency {
        Currency {
            feeds: vec![Feed::default(); replicas],
            last_current: now,
            last_sure: None,
            wait: Wait::None,
        }
    }

    /// Other replicas deserve another try.
    pub fn resize(&mut self, replicas: usize) {
        self.feeds.resize(replicas, Feed::default());
        self.wait = Wait::None;
    }

    pub fn on_heard(&mut self, replica: usize, end: Option<End>, now: Mono) {
        let Some(feed) = self.feeds.get_mut(replica) else { return };
        (feed.end, feed.heard) = (end.or(feed.end), Some(now));
        feed.unsure_since =
            feed.unsure_since.or(Some(now)).filter(|_| feed.end == Some(End::Unsure));
        if feed.end.is_some() {
            self.last_current = now;
        }
        if feed.end == Some(End::Complete) {
            (self.wait, self.last_sure) = (Wait::None, Some(now));
        }
    }

    /// A replica has sent pieces that were news. The rest of a long feed may revoke a peer, so it is waited for.
    pub fn on_news(&mut self, replica: usize, now: Mono) {
        if let Wait::Since(began) = &mut self.wait
            && self.feeds.get(replica).is_some_and(|feed| feed.end.is_none())
        {
            *began = now;
        }
    }

    pub fn on_closed(&mut self, replica: usize) {
        if let Some(feed) = self.feeds.get_mut(replica) {
            *feed = Feed { called: feed.called.map(|(at, _)| (at, true)), ..Feed::default() };
        }
    }

    /// Whether it is current, or has tried all it can.
    pub fn is_settled(&self, now: Mono) -> bool {
        let is_fresh = |feed: &Feed| {
            feed.end == Some(End::Complete) && feed.heard.is_some_and(|at| now - at < FRESH_FOR)
        };
        self.wait == Wait::InVain || self.feeds.iter().any(is_fresh)
    }

    /// Whether a replica has sent all that its member knows, on the open connection.
    pub fn is_sure(&self, replica: usize) -> bool {
        self.feeds.get(replica).is_some_and(|feed| feed.end == Some(End::Complete))
    }

    /// Whether one had within the time that a revocation has.
    pub fn was_sure_lately(&self, now: Mono) -> bool {
        self.last_sure.is_some_and(|at| now - at < FRESH_FOR)
    }

    /// From when no replica can be relied on to pass news on, unless one is heard again.
    pub fn doubted_from(&self) -> Mono {
        let sure = self.feeds.iter().filter(|feed| feed.end == Some(End::Complete));
        sure.filter_map(|feed| feed.heard).max().map_or(Mono(0), |at| at + DOUBTED_AFTER)
    }

    pub fn heard(&self, replica: usize) -> Option<Mono> {
        self.feeds.get(replica)?.heard
    }

    pub fn unsure_since(&self, replica: usize) -> Option<Mono> {
        self.feeds.get(replica)?.unsure_since
    }

    pub fn behind_for(&self, now: Mono) -> Duration {
        now - self.last_current
    }

    /// Somebody waits for it to be settled. Returns whether that is news.
    pub fn demand(&mut self, now: Mono) -> bool {
        let is_news = self.wait == Wait::None && !self.is_settled(now);
        if is_news {
            self.wait = Wait::Since(now);
            self.feeds.iter_mut().for_each(|feed| feed.called = None);
        }
        is_news
    }

    /// The replica to call now, or when to ask again. They are taken in turn from `first`, each once
    /// the others have been quiet for `gap`.
    pub fn poll(&mut self, first: usize, gap: Duration, now: Mono) -> Result<usize, Mono> {
        let Wait::Since(began) = self.wait else { return Err(Mono::NEVER) };
        let last_sign = |feed: &Feed| match feed.called? {
            (_, true) => None,
            _ if feed.end == Some(End::Unsure) => None,
            (called, false) => feed.heard.max(Some(called)),
        };
        let (last_sign, count) = (self.feeds.iter().filter_map(last_sign).max(), self.feeds.len());
        let mut in_turn = (0..count).map(|turn| (first + turn) % count);
        let next = in_turn.find(|&replica| self.feeds[replica].called.is_none());
        let due = last_sign.map_or(now, |at| at + if next.is_some() { gap } else { PATIENCE });
        // One that keeps talking must not keep the others from being asked.
        let due = due.min(began + if next.is_some() { PATIENCE } else { LONGEST_WAIT });
        match next {
            _ if now < due => Err(due),
            Some(replica) => {
                self.feeds[replica].called = Some((now, false));
                Ok(replica)
            }
            None => {
                self.wait = Wait::InVain;
                Err(Mono::NEVER)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GAP: Duration = Duration::from_millis(50);

    #[test]
    fn a_hung_replica_is_passed_over_and_only_a_whole_feed_counts() {
        let (mut currency, start) = (Currency::new(3, Mono::START), Mono::START);
        assert!(currency.demand(start));
        assert_eq!(currency.poll(1, GAP, start), Ok(1));
        assert_eq!(currency.poll(1, GAP, start), Err(start + GAP));
        assert_eq!(currency.poll(1, GAP, start + GAP), Ok(2));
        currency.on_heard(2, None, start + GAP);
        assert!(!currency.is_settled(start + GAP));
        currency.on_heard(2, Some(End::Complete), start + GAP);
        assert!(currency.is_settled(start + GAP));
        assert!(!currency.is_settled(start + GAP + FRESH_FOR));
    }

    #[test]
    fn a_replica_that_is_unsure_settles_nothing_and_holds_up_nothing() {
        let (mut currency, start) = (Currency::new(2, Mono::START), Mono::START);
        currency.on_heard(0, Some(End::Complete), start);
        currency.on_heard(0, Some(End::Unsure), start);
        assert!(currency.demand(start));
        assert_eq!([(); 2].map(|()| currency.poll(0, GAP, start)), [Ok(0), Ok(1)]);
        currency.on_closed(1);
        assert_eq!(currency.poll(0, GAP, start), Err(Mono::NEVER));
        assert!(currency.is_settled(start));
    }

    #[test]
    fn a_long_feed_is_waited_for_while_it_brings_news() {
        for has_news in [false, true] {
            let (mut currency, mut now) = (Currency::new(1, Mono::START), Mono::START);
            currency.demand(now);
            while now < Mono::START + 3 * LONGEST_WAIT {
                _ = currency.poll(0, GAP, now);
                now += GAP;
                currency.on_heard(0, None, now);
                has_news.then(|| currency.on_news(0, now));
            }
            assert_eq!(currency.is_settled(now), !has_news);
        }
    }

    #[test]
    fn with_every_replica_down_it_waits_once() {
        let (mut currency, start) = (Currency::new(2, Mono::START), Mono::START);
        currency.demand(start);
        assert_eq!(currency.poll(0, GAP, start), Ok(0));
        currency.on_closed(0);
        assert_eq!(currency.poll(0, GAP, start), Ok(1));
        assert_eq!(currency.poll(0, GAP, start), Err(start + PATIENCE));
        assert_eq!(currency.poll(0, GAP, start + PATIENCE), Err(Mono::NEVER));
        let later = start + 100 * FRESH_FOR;
        assert!(currency.is_settled(later) && !currency.demand(later));
    }
}
