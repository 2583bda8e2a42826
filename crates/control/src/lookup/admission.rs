//! A bounded queue for each client. Machines are served in turn, and so are the clients of each.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_path::set::{BadQuestion, Breadth, Gaps, MAX_AVOIDED, Need, PARK_FOR, SetName};
use tessa_proto::tessa::lookup::{Interface, Question};
use tessa_rpc::Peer;
use tessa_wire::{IfId, IsdAs};

use super::entry::JUST_READ;
use crate::context::links::FRESH_FOR;

/// Questions that one client may have open. Past it, the client is told "busy".
const PER_CLIENT: usize = 2_048;

/// Past this many open questions, a client may only have its part of its machine's equal share. So at
/// most a few times as many are ever open, at about 100 bytes each, and 1 KiB for what they avoid.
const CROWDED: usize = 8_192;

/// A client that is told "busy" is back within this time.
pub(super) const RETRY_WITHIN: Duration = Duration::from_secs(2);

/// A question that was let in.
#[derive(Debug)]
pub(super) struct Request {
    pub client: Peer,
    pub id: u64,
    pub name: SetName,
    pub need: Need,
    /// How many others its client had open when it came, and one for each other client on its machine that had any.
    pub ahead: usize,
    /// The digest of the set that the client holds.
    pub held: u64,
    /// The client waits for anything but that set with these gaps.
    pub park: Option<Gaps>,
    /// It would have been answered, but for that.
    pub is_parked: bool,
    pub avoid: Vec<(IsdAs, IfId)>,
    pub confirm: bool,
    pub max_age: Duration,
    pub arrived: Mono,
    /// When its sources could first be asked: after its wait in the queue, and for reports.
    pub taken: Mono,
    /// If it may be a retry: when the first of the questions came that its set has just told "busy".
    pub first_try: Option<Mono>,
}

impl Request {
    pub fn of(client: Peer, question: &Question, arrived: Mono) -> Result<Request, BadQuestion> {
        let end = |it: &Interface| Some((IsdAs(it.network), IfId::try_from(it.id).ok()?));
        let avoid: Option<Vec<_>> = question.avoid.iter().take(MAX_AVOIDED + 1).map(end).collect();
        let avoid = avoid.filter(|avoid| avoid.len() <= MAX_AVOIDED).ok_or(BadQuestion::Avoid)?;
        Ok(Request {
            client,
            id: question.id,
            name: SetName::of(question)?,
            need: Need::from_number(question.need),
            ahead: 0,
            held: question.held,
            park: (question.park && avoid.is_empty()).then(|| Gaps::from_bits(question.held_gaps)),
            is_parked: false,
            avoid,
            confirm: question.confirm,
            max_age: Duration::from_millis(question.max_age_ms.into()),
            arrived,
            taken: arrived,
            first_try: None,
        })
    }

    /// Whether what was read `then` is for this request: just before it came, or for an earlier try.
    /// The age that it accepts is another matter.
    pub fn follows(&self, then: Mono) -> bool {
        let is_for_a_try = self.first_try.is_some_and(|first| first <= then);
        self.arrived - then <= if is_for_a_try { RETRY_WITHIN } else { JUST_READ }
    }

    /// Whether its client lacks something, and may conclude from the answer that there is no more.
    pub fn is_keen(&self) -> bool {
        let is_whole = self.name.breadth == Breadth::All && self.name != SetName::UP;
        // Few segments are never all that there are, and the up set is parked only beside others.
        let may_be_last = self.name.breadth > Breadth::Few && self.name != SetName::UP;
        is_whole
            || !self.is_patient()
                && (self.park.is_some() && may_be_last || self.max_age < FRESH_FOR)
    }

    /// Whether it would rather wait for its sources than be told "busy".
    pub fn is_patient(&self) -> bool {
        self.park == Some(Gaps::AWAITED) || self.awaits_any()
    }

    /// Whether its client holds nothing of the few segments, and waits for any. An answer without is no news.
    pub fn awaits_any(&self) -> bool {
        self.park.is_some() && self.held == 0 && self.name.breadth == Breadth::Few
    }

    /// From when its deadline runs.
    pub fn owed_from(&self) -> Mono {
        self.arrived + PARK_FOR * u32::from(self.is_parked || self.is_patient())
    }
}

#[derive(Default)]
pub(super) struct Admission {
    addresses: BTreeMap<Peer, IpAddr>,
    clients: BTreeMap<Peer, Client>,
    machines: BTreeMap<Origin, Machine>,
    /// The machines with queued requests, next to be served first.
    turns: VecDeque<Origin>,
    open: usize,
}

/// A host gains nothing by opening more connections.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Origin {
    Address(IpAddr),
    Alone(Peer),
}

#[derive(Default)]
struct Machine {
    /// How many of its clients have requests open.
    clients: usize,
    /// Those with queued requests, next to be served first.
    turns: VecDeque<Peer>,
}

struct Client {
    origin: Origin,
    queue: VecDeque<Request>,
    /// Queued, or taken and not yet closed.
    open: usize,
}

impl Admission {
    /// A host's connection comes from this address.
    pub fn locate(&mut self, peer: Peer, ip: IpAddr) {
        self.addresses.insert(peer, ip);
    }

    /// Queues a request, and says whether there was room.
    pub fn offer(&mut self, request: Request) -> bool {
        let peer = request.client;
        let origin =
            self.addresses.get(&peer).map_or(Origin::Alone(peer), |&it| Origin::Address(it));
        let machine = self.machines.entry(origin).or_default();
        let client = self.clients.entry(peer).or_insert_with(|| {
            machine.clients += 1;
            Client { origin, queue: VecDeque::new(), open: 0 }
        });
        let beside = machine.clients;
        let crowded_share = (CROWDED / self.machines.len() / beside).max(1);
        let share = if self.open < CROWDED { PER_CLIENT } else { crowded_share.min(PER_CLIENT) };
        if client.open >= share {
            return false;
        }
        if client.queue.is_empty() {
            let turns = &mut self.machines.entry(origin).or_default().turns;
            self.turns.extend(turns.is_empty().then_some(origin));
            turns.push_back(peer);
        }
        client.queue.push_back(Request { ahead: client.open + beside - 1, ..request });
        client.open += 1;
        self.open += 1;
        true
    }

    /// The oldest request of the client whose turn it is. It stays open until it is closed.
    pub fn take(&mut self) -> Option<Request> {
        let origin = self.turns.pop_front()?;
        let turns = &mut self.machines.get_mut(&origin)?.turns;
        let peer = turns.pop_front()?;
        let queue = &mut self.clients.get_mut(&peer)?.queue;
        turns.extend((queue.len() > 1).then_some(peer));
        self.turns.extend((!turns.is_empty()).then_some(origin));
        queue.pop_front()
    }

    /// Takes, out of turn, every request that `is_overdue`.
    pub fn take_overdue(&mut self, is_overdue: impl Fn(&Request) -> bool) -> Vec<Request> {
        let mut overdue = Vec::new();
        self.turns.retain(|origin| {
            let Some(Machine { turns, .. }) = self.machines.get_mut(origin) else { return false };
            turns.retain(|peer| {
                let Some(Client { queue, .. }) = self.clients.get_mut(peer) else { return false };
                if queue.iter().any(&is_overdue) {
                    let late: VecDeque<_>;
                    (late, *queue) = queue.drain(..).partition(&is_overdue);
                    overdue.extend(late);
                }
                !queue.is_empty()
            });
            !turns.is_empty()
        });
        overdue
    }

    /// Drops what a client that has gone still has queued, so that nothing is fetched for it.
    pub fn forget(&mut self, peer: Peer) {
        self.addresses.remove(&peer);
        let Some(Client { origin, queue, .. }) = self.clients.get_mut(&peer) else { return };
        let queued = std::mem::take(queue);
        let turns = &mut self.machines.entry(*origin).or_default().turns;
        turns.retain(|&turn| turn != peer);
        if turns.is_empty() {
            self.turns.retain(|turn| turn != origin);
        }
        queued.iter().for_each(|_| self.close(peer));
    }

    /// One of this client's requests has had its reply.
    pub fn close(&mut self, peer: Peer) {
        let Some(client) = self.clients.get_mut(&peer) else { return };
        client.open -= 1;
        self.open -= 1;
        if client.open == 0 {
            let machine = self.machines.entry(client.origin).or_default();
            machine.clients -= 1;
            if machine.clients == 0 {
                self.machines.remove(&client.origin);
            }
            self.clients.remove(&peer);
        }
    }

    pub fn has_queued(&self) -> bool {
        !self.turns.is_empty()
    }

    pub fn open(&self) -> usize {
        self.open
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn request(host: u64) -> Request {
        Request::of(Peer::Host(host), &SetName::UP.question(0, 0, Duration::ZERO), Mono(0)).unwrap()
    }

    #[test]
    fn greedy_clients_neither_lock_out_nor_delay_a_modest_one() {
        let mut admission = Admission::default();
        for greedy in 0..10 {
            let admitted = (0..10_000).filter(|_| admission.offer(request(greedy))).count();
            assert!(admitted <= PER_CLIENT);
        }
        assert!(admission.open() < 2 * CROWDED);
        assert!(admission.offer(request(99)));
        let turn = std::iter::from_fn(|| admission.take()).position(|r| r.client == Peer::Host(99));
        assert_eq!(turn, Some(10));
    }

    #[test]
    fn a_host_gains_nothing_by_many_connections() {
        let (mut admission, modest) = (Admission::default(), 400);
        for host in 0..=modest {
            admission.locate(Peer::Host(host), [10, 0, 0, u8::from(host == modest)].into());
        }
        assert!(
            (0..40_000).filter(|count| admission.offer(request(count % modest))).count()
                < 2 * CROWDED
        );
        assert!((0..100).all(|_| admission.offer(request(modest))));
        let taken = Vec::from_iter(std::iter::from_fn(|| admission.take()));
        let (own, greedy): (Vec<_>, Vec<_>) =
            taken[..200].iter().partition(|it| it.client == Peer::Host(modest));
        assert_eq!(own.len(), 100);
        assert!(greedy[3..].iter().all(|it| it.ahead > own[2].ahead));
        taken.iter().for_each(|it| admission.close(it.client));
        assert!(admission.machines.is_empty() && admission.open() == 0);
    }

    #[test]
    fn the_queue_of_a_client_that_has_gone_is_dropped() {
        let mut admission = Admission::default();
        assert!([1, 1, 1, 2].into_iter().all(|host| admission.offer(request(host))));
        admission.take();
        admission.forget(Peer::Host(1));
        assert_eq!(admission.open(), 2);
        assert_eq!(admission.take().map(|request| request.client), Some(Peer::Host(2)));
        assert!(!admission.has_queued());
    }

    #[test]
    fn a_request_counts_until_it_is_closed() {
        let mut admission = Admission::default();
        while admission.offer(request(1)) {}
        assert_eq!(admission.take_overdue(|_| true).len(), PER_CLIENT);
        assert!(!admission.has_queued() && !admission.offer(request(1)));
        admission.close(Peer::Host(1));
        assert!(admission.offer(request(1)));
    }
}
