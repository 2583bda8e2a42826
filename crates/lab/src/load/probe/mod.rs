//! The checker's own lookups: for cut links, for saved segments, and for segments to verify.
//!
//! They use the protocol that endpoints use, but the checker reads the answers with its own code.

mod asker;
mod feed;
mod watchlist;

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::thread;

use nix::poll::{PollFd, PollFlags, poll};
use tessa_rpc::HostLink;
pub use watchlist::Watchlist;

use crate::Layout;
use crate::emulate::FaultTable;
use crate::load::{Shared, now};
use asker::Asker;
use feed::Feed;

/// The longest that the thread sleeps.
const TICK_MS: u8 = 20;

/// Starts the thread that asks this machine's replicas. It ends with the run.
pub fn start(
    layout: Arc<Layout>,
    machine: usize,
    faults: FaultTable,
    collector: Shared,
) -> io::Result<()> {
    let (mut feed, mut askers) = (Feed::new(&layout, machine), Vec::<Asker>::new());
    let work = move || {
        loop {
            let mut facts = Vec::new();
            feed.drive(&mut facts);
            let ended: Vec<_> =
                askers.iter_mut().map(|asker| asker.drive(&layout, &faults)).collect();
            let running = collector.with(|collector| {
                for (asker, ended) in askers.iter_mut().zip(ended) {
                    facts.extend(
                        ended
                            .into_iter()
                            .flat_map(|ended| asker.facts(&ended, &layout, &collector.watchlist)),
                    );
                }
                facts.into_iter().for_each(|(t, fact)| collector.record(t, fact));
                askers.retain(|asker| !asker.is_over(&collector.watchlist));
                askers.extend(collector.watchlist.take(now()).into_iter().map(Asker::new));
            });
            if running.is_none() {
                return;
            }
            wait(feed.links().chain(askers.iter().filter_map(|asker| asker.link.as_ref())));
        }
    };
    thread::Builder::new().name("prober".into()).spawn(work).map(drop)
}

fn wait<'a>(links: impl Iterator<Item = &'a HostLink>) {
    let interest = |link: &'a HostLink| {
        let write = if link.wants_write() { PollFlags::POLLOUT } else { PollFlags::empty() };
        PollFd::new(link.as_fd(), PollFlags::POLLIN | write)
    };
    // Whatever ends the wait, every link is looked at next.
    let _ = poll(&mut links.map(interest).collect::<Vec<_>>(), TICK_MS);
}
