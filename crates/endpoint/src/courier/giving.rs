//! The answering side: an answer's way to its caller.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::wire::{Ticket, twin};
use super::{Answer, Missing, Shared, lock};
use crate::policies::{Apart, Mark};
use crate::{Address, Deadline, IsdAs, NotSent, Priority, SendError, Terms, Unknown};

/// The most answers under way, in 128 MiB: half of what a host may have unsettled. A member must leave as
/// many free as it has.
const MAX_GIVING: usize = 8192;
/// Before a message is sent again, which its receiver could not take or may have lost in a restart.
pub(super) const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// Replies wait for no way that has been silent for longer than a failover takes.
const SILENCE: Duration = Duration::from_secs(1);
/// Even then an answer has this start on its reply, in case the way is back.
const HEAD_START: Duration = Duration::from_millis(100);

/// The answers that are under way.
#[derive(Default)]
pub(super) struct Giving {
    total: usize,
    members: HashMap<IsdAs, usize>,
    /// With how many each has.
    peers: HashMap<Address, (usize, Introduced)>,
    /// Since when answers have been leaving for these, and none has got through.
    silent: HashMap<Address, Instant>,
}

/// When the last exchange of policies with a peer began. It is locked during one.
type Introduced = Arc<Mutex<Option<Instant>>>;

/// An answer's place among them.
struct Place<'a> {
    shared: &'a Shared,
    peer: Address,
    introduced: Introduced,
}

impl Giving {
    pub fn has(&self, peer: Address) -> bool {
        self.peers.contains_key(&peer)
    }

    fn begin(&mut self, peer: Address) -> Option<Introduced> {
        if self.members.get(&peer.isd_as).unwrap_or(&0) + self.total >= MAX_GIVING {
            return None;
        }
        *self.members.entry(peer.isd_as).or_default() += 1;
        let (count, introduced) = self.peers.entry(peer).or_default();
        (self.total, *count) = (self.total + 1, *count + 1);
        Some(Arc::clone(introduced))
    }

    fn end(&mut self, peer: Address) {
        let held = self.members.get_mut(&peer.isd_as).expect("what ends has begun");
        let (count, _) = self.peers.get_mut(&peer).expect("what ends has begun");
        (self.total, *held, *count) = (self.total - 1, *held - 1, *count - 1);
        if *held == 0 {
            self.members.remove(&peer.isd_as);
        }
        if *count == 0 {
            self.peers.remove(&peer);
            self.silent.remove(&peer);
        }
    }
}

impl Place<'_> {
    /// Has the two ends state their policies. An exchange that has begun since this was called will do.
    async fn introduce_unless(&self, is_agreed: impl Fn() -> bool) -> Result<(), SendError> {
        if is_agreed() {
            return Ok(());
        }
        let (began, mut introduced) = (Instant::now(), self.introduced.lock().await);
        if !is_agreed() && *introduced < Some(began) {
            let now = Instant::now();
            self.shared.policies.announce(self.peer, true).await?;
            *introduced = Some(now);
        }
        Ok(())
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.shared.policies.touch(self.peer);
        lock(&self.shared.giving).end(self.peer);
    }
}

impl Shared {
    /// Gets an answer's `message` to the carrier `peer`. The error stands in for the answer.
    pub(super) async fn give(
        &self,
        peer: Address,
        ticket: Ticket,
        mut is_outdated: bool,
        message: Bytes,
        deadline: Deadline,
    ) -> Result<(), Answer> {
        let no_room = |why: &str| Answer::Missing(Missing::NoRoom, why.to_owned());
        let place = self.place(peer);
        let place =
            place.ok_or_else(|| no_room("too many answers are on their way to this member"))?;
        let priority = if ticket.yields { Priority::Low } else { Priority::Normal };
        let terms = Terms { protected: ticket.protected, priority, ..Terms::by(deadline) };
        // Carriers' messages may arrive twice, so they are sent again where that can help.
        while !deadline.has_passed() {
            let is_agreed = || {
                !is_outdated
                    && self.policies.marks(peer) == Some([ticket.marks[1], ticket.marks[0]])
            };
            let mut sent = place.introduce_unless(is_agreed).await;
            if sent.is_ok() {
                let untaken = || no_room("the answerer could not take this end's policy");
                self.policies.marks(peer).ok_or_else(untaken)?;
                lock(&self.giving).silent.entry(peer).or_insert_with(Instant::now);
                sent = self
                    .carrier
                    .send_by(peer, message.clone(), terms.clone())
                    .await
                    .result
                    .map(drop);
            }
            match sent {
                Ok(()) => {
                    lock(&self.giving).silent.insert(peer, Instant::now());
                    return Ok(());
                }
                Err(SendError::NotSent(why)) if why.was_seen() => {}
                // The caller may have restarted, with another policy.
                Err(SendError::Unknown(it)) if it.why != Unknown::TimedOut => is_outdated = true,
                Err(error) => return Err(missing(error)),
            }
            sleep(RETRY_PAUSE).await;
        }
        Err(undelivered("its time ran out"))
    }

    /// Asks a `caller` for its policy, unless the one with this `mark` is held. That takes `time` at most, and is
    /// tried again only after its next call.
    pub(super) async fn learn(&self, caller: Address, mark: Mark, time: Duration) {
        if let Some(place) = self.place(twin(caller)) {
            _ = timeout(time, place.introduce_unless(|| self.policies.holds(place.peer, mark)))
                .await;
        }
        lock(&self.callers).note_asked(caller, mark);
    }

    fn place(&self, peer: Address) -> Option<Place<'_>> {
        let introduced = lock(&self.giving).begin(peer)?;
        Some(Place { shared: self, peer, introduced })
    }

    /// Ends once the way to the carrier `peer`, for which an answer is under way, has been silent for too long.
    /// Returns what stands in for the answer.
    pub(super) async fn silence(&self, peer: Address) -> Answer {
        let mut until = Instant::now() + HEAD_START;
        while Instant::now() < until {
            sleep_until(until).await;
            until = lock(&self.giving).silent.get(&peer).copied().unwrap_or(until) + SILENCE;
        }
        match self.carrier.connect(peer, RETRY_PAUSE).await {
            Err(why @ NotSent::NoPaths(_)) => missing(SendError::NotSent(why)),
            _ => undelivered("the paths that both ends allow are silent"),
        }
    }
}

fn missing(error: SendError) -> Answer {
    match (Apart::of(&error), error) {
        (Some(apart), _) => {
            Answer::Missing(Missing::NoSharedPath, format!("the answerer finds that {apart}"))
        }
        (None, SendError::NotSent(why)) => undelivered(why),
        (None, SendError::Unknown(why)) => undelivered(why),
    }
}

pub(super) fn undelivered(why: impl std::fmt::Display) -> Answer {
    Answer::Missing(Missing::Undelivered, format!("the answerer could not get it here: {why}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_leaves_as_much_room_as_it_has_at_all_its_addresses() {
        let peer =
            |member: u8, n: usize| format!("1-{member},10.0.0.1:1/{}", n % 9).parse().unwrap();
        let mut giving = Giving::default();
        let taken = [1, 2].map(|it| (0..).map_while(|n| giving.begin(peer(it, n))).count());
        assert_eq!(taken, [MAX_GIVING / 2, MAX_GIVING / 4]);
        for (member, count) in (1..).zip(taken) {
            (0..count).for_each(|n| giving.end(peer(member, n)));
        }
        assert!(giving.total == 0 && giving.members.is_empty() && giving.peers.is_empty());
    }
}
