//! The answering side: an answer's way to its caller.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::wire::Ticket;
use super::{Answer, Missing, Shared, lock};
use crate::policies::Apart;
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
struct Place<'a>(&'a Shared, Address);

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

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.policies.touch(self.1);
        lock(&self.0.giving).end(self.1);
    }
}

impl Shared {
    /// Gets an answer's `message` to the carrier `peer`. The error stands in for the answer.
    pub(super) async fn give(
        &self,
        peer: Address,
        ticket: Ticket,
        is_outdated: bool,
        message: Bytes,
        deadline: Deadline,
    ) -> Result<(), Answer> {
        let no_room = |why: &str| Answer::Missing(Missing::NoRoom, why.to_owned());
        let (began, introduced) = (Instant::now(), lock(&self.giving).begin(peer));
        let introduced = introduced
            .ok_or_else(|| no_room("too many answers are on their way to this member"))?;
        let _place = Place(self, peer);
        let is_agreed = || {
            !is_outdated && self.policies.marks(peer) == Some([ticket.marks[1], ticket.marks[0]])
        };
        if !is_agreed() {
            let mut introduced = introduced.lock().await;
            // What the caller has stated since it called holds in place of what its ticket names.
            if !is_agreed() && *introduced < Some(began) {
                let now = Instant::now();
                persist(deadline, || self.policies.announce(peer, true)).await?;
                *introduced = Some(now);
            }
            let untaken = || no_room("the answerer could not take this end's policy");
            self.policies.marks(peer).ok_or_else(untaken)?;
        }
        let priority = if ticket.yields { Priority::Low } else { Priority::Normal };
        let terms = Terms { protected: ticket.protected, priority, ..Terms::by(deadline) };
        lock(&self.giving).silent.entry(peer).or_insert_with(Instant::now);
        persist(deadline, || async {
            self.carrier.send_by(peer, message.clone(), terms.clone()).await.result.map(drop)
        })
        .await?;
        lock(&self.giving).silent.insert(peer, Instant::now());
        Ok(())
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

/// Carriers' messages may arrive twice, so one is sent again where that can help.
async fn persist<Sending: Future<Output = Result<(), SendError>>>(
    deadline: Deadline,
    send: impl Fn() -> Sending,
) -> Result<(), Answer> {
    while !deadline.has_passed() {
        match send().await {
            Ok(()) => return Ok(()),
            Err(SendError::NotSent(why)) if why.was_seen() => sleep(RETRY_PAUSE).await,
            Err(SendError::Unknown(it)) if it.why != Unknown::TimedOut => sleep(RETRY_PAUSE).await,
            Err(error) => return Err(missing(error)),
        }
    }
    Err(undelivered("its time ran out"))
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
