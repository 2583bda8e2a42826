//! A leader that is cut off from the network, but not from the other seats, hands over.
//!
//! By itself it cannot tell that from a receiver that is down, for which a take-over does no good. So **it hands the
//! lead only to a seat that has just reached a peer which it then fails to reach,** and only while it hears no peer at all.

use std::future::pending;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use tessa_endpoint::{Address, Deadline, Terms};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::Seated;
use super::lead::Lead;
use super::wire::{Body, Frame, Out};
use crate::http::Front;
use crate::settle::sender::{Heard, Sent};
use crate::settle::wire::Question;

/// The bound on a failover between paths. Silence for longer is not that of one link.
const PATIENCE: Duration = Duration::from_secs(1);

/// What a lead has heard from its peers.
#[derive(Default)]
pub(in crate::http) struct Silence {
    words: AtomicU64,
    /// Whom it has called last, and until when, unless it has heard any peer since.
    called: Mutex<Option<(Address, Deadline)>>,
    /// The last seat to say that it has reached a peer.
    reached: watch::Sender<Option<(usize, Address)>>,
}

impl Silence {
    pub fn call(&self, to: Address, until: Deadline) {
        *self.called() = Some((to, until));
    }

    pub fn hear(&self, heard: &Heard) {
        if let Heard::Word(_) = heard {
            self.words.fetch_add(1, Relaxed);
            *self.called() = None;
        }
    }

    pub(super) fn note_reached(&self, seat: usize, peer: &str) {
        self.reached.send_replace(peer.parse().ok().map(|peer| (seat, peer)));
    }

    fn called(&self) -> MutexGuard<'_, Option<(Address, Deadline)>> {
        self.called.lock().expect("nothing panics while it holds the address")
    }
}

impl Seated {
    pub(super) async fn mind_silence(self: Arc<Self>, Lead { gateway, calls }: Lead) {
        let Some(silence) = &gateway.silence else { return };
        loop {
            let (words, since) = (silence.words.load(Relaxed), Deadline::now());
            let is_silent = || silence.words.load(Relaxed) == words;
            sleep(PATIENCE).await;
            let called = *silence.called();
            let Some((peer, _)) = called.filter(|it| since < it.1 && is_silent()) else { continue };
            let mut reached = silence.reached.subscribe();
            calls.tell_all(|| Frame::bare(Body::Probe(peer.to_string())));
            let _ = timeout(2 * PATIENCE, reached.changed()).await;
            let found = silence.reached.send_replace(None).filter(|it| it.1 == peer);
            if let Some((seat, _)) = found
                && is_silent()
                && !reaches(&self.front, peer, PATIENCE).await
                && is_silent()
            {
                tracing::warn!(%peer, seat = seat + 1, "handing over to a seat that reaches a peer which this one does not");
                self.group.hand_to(seat);
            }
        }
    }
}

/// Tells the lead if this seat reaches the `peer`. It may need a lookup and a handshake first.
pub(super) async fn probe_for(front: Arc<Front>, peer: String, out: Out) {
    if let Ok(address) = peer.parse()
        && reaches(&front, address, 2 * PATIENCE).await
    {
        let _ = out.send(Frame::bare(Body::Reached(peer)));
    }
}

async fn reaches(front: &Front, peer: Address, within: Duration) -> bool {
    let (describe, terms) =
        (Sent::Call(Question::Describe, Bytes::new()), Terms::by(Deadline::after(within)));
    matches!(front.transmit(peer, describe, terms, pending()).await.0, Heard::Word(_))
}
