//! When each process runs: its socket, its batching, its stalls, and its wait for a core.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use tessa_clock::Mono;
use tessa_underlay::{Backlog, SocketPair};
use tessa_wire::notice::Load;

use super::processor::Processor;

/// The packets that a socket of 4 MiB holds, at the kernel's 2 KiB each. More are dropped.
const SOCKET_PACKETS: usize = 2048;
/// The longest that one round reads.
const READ_FOR: Duration = Duration::from_millis(10);
/// The longest that it spends on other work: Linux's time slice.
const SLICE: Duration = Duration::from_millis(3);

pub(super) type NodeId = usize;

/// How slow a host with a core of its own is. By default it takes no time at all.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pace {
    /// It lets work gather for this long after each round.
    pub wait: Duration,
    /// What each packet that it receives costs.
    pub each_packet: Duration,
}

/// A packet in a socket.
pub(super) struct Datagram {
    pub arrived: Mono,
    pub route: SocketPair,
    pub bytes: Vec<u8>,
}

#[derive(Default)]
pub(super) struct Node {
    pub pace: Pace,
    /// The processor that it shares, which then sets its pace.
    pub processor: Option<usize>,
    is_router: bool,
    /// When it has something to do besides reading.
    pub due: Mono,
    /// It does nothing before this time.
    pub stalled_until: Mono,
    /// Other work that it has yet to do.
    pub chores: Duration,
    socket: VecDeque<Datagram>,
    gauge: Backlog,
    /// It lets packets gather until then.
    paced_until: Mono,
    state: State,
    /// How many rounds in a row have read and sent nothing, and left its deadline in the past.
    spins: u32,
    /// Its time on a shared core.
    had: Duration,
    /// Its entry in the agenda that counts.
    planned: Option<Mono>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum State {
    #[default]
    Asleep,
    /// It waits for a core of this processor, or has its own.
    Queued(Option<usize>),
    /// It holds a core of this processor, for a round of this cost.
    Running(usize, Duration),
}

/// What a node finds when it wakes.
pub(super) struct Round {
    /// Each with what it has met in the socket.
    pub packets: Vec<(Datagram, Load)>,
    /// No more wait in its socket.
    pub is_drained: bool,
    /// How much later than it meant to it has woken.
    pub late: Duration,
    /// How long it lets packets gather, and how much of that is for lack of a free core.
    pub wait: Duration,
    pub extra_wait: Duration,
}

/// What a node has done in a round.
#[derive(Clone, Copy, Default)]
pub(super) struct Work {
    /// The packets that it has read, and those that it has made.
    pub read: usize,
    pub made: usize,
    /// The entries of its logs that it has looked through.
    pub scanned: u64,
}

impl Node {
    /// One that first runs when it is `due`.
    pub fn new(is_router: bool, due: Mono) -> Node {
        Node { is_router, due, ..Node::default() }
    }

    /// When it would run if nothing held it up.
    fn wanted(&self) -> Mono {
        let arrived = self.socket.front().map_or(Mono::NEVER, |it| it.arrived);
        self.due.min(arrived).max(self.paced_until)
    }
}

/// All processes, and the order in which they run.
#[derive(Default)]
pub(super) struct Nodes {
    all: Vec<Node>,
    pub processors: Vec<Processor>,
    agenda: BinaryHeap<Reverse<(Mono, NodeId)>>,
}

impl Nodes {
    pub fn add(&mut self, node: Node) -> NodeId {
        self.all.push(node);
        self.plan(self.all.len() - 1);
        self.all.len() - 1
    }

    pub fn change(&mut self, id: NodeId, change: impl FnOnce(&mut Node)) {
        change(&mut self.all[id]);
        self.plan(id);
    }

    pub fn processor_of(&self, id: NodeId) -> Option<&Processor> {
        self.all[id].processor.map(|it| &self.processors[it])
    }

    pub fn deliver(&mut self, id: NodeId, packet: Datagram) {
        let is_instant = self.pace(id).each_packet.is_zero();
        self.change(id, |node| {
            if is_instant || node.socket.len() < SOCKET_PACKETS {
                node.socket.push_back(packet);
            }
        });
    }

    pub fn deadline(&self) -> Mono {
        self.agenda.peek().map_or(Mono::NEVER, |next| next.0.0)
    }

    /// The nodes that run now. Each must [`begin`](Self::begin) and [`end`](Self::end) a round.
    pub fn take_due(&mut self, now: Mono) -> Vec<NodeId> {
        let mut due = Vec::new();
        while let Some(&Reverse((at, id))) = self.agenda.peek().filter(|next| next.0.0 <= now) {
            self.agenda.pop();
            let node = &mut self.all[id];
            if node.planned.take_if(|planned| *planned == at).is_none() {
                continue;
            }
            match (
                node.processor,
                std::mem::replace(&mut node.state, State::Queued(node.processor)),
            ) {
                (None, _) => due.push(id),
                (_, State::Running(processor, cost)) => {
                    self.processors[processor].release(cost, now);
                    node.state = State::Asleep;
                    self.plan(id);
                }
                (Some(processor), _) => {
                    let had = (!node.is_router).then_some(&mut node.had);
                    self.processors[processor].enqueue(id, had, now)
                }
            }
        }
        for processor in &mut self.processors {
            due.extend(std::iter::from_fn(|| processor.dispatch()));
        }
        due
    }

    pub fn begin(&mut self, id: NodeId, now: Mono) -> Round {
        let Pace { wait, each_packet } = self.pace(id);
        let extra_wait = self.processor_of(id).map_or(Duration::ZERO, Processor::extra_wait);
        let node = &mut self.all[id];
        let late = now - node.wanted();
        let most = READ_FOR.as_nanos().div_ceil(each_packet.as_nanos().max(1));
        if let Some(oldest) = node.socket.front() {
            node.gauge.take(now, oldest.arrived);
        }
        let read = node.socket.drain(..node.socket.len().min(most as usize));
        let meet = |packet: Datagram| {
            let load = node.gauge.load(now, packet.arrived);
            (packet, load)
        };
        let packets = read.map(meet).collect();
        Round { packets, is_drained: node.socket.is_empty(), late, wait, extra_wait }
    }

    /// Ends a round, after which the node is next `due` then. Returns when its packets leave.
    pub fn end(&mut self, id: NodeId, work: Work, due: Mono, now: Mono) -> Mono {
        let Work { read, made, scanned } = work;
        let (pace, node) = (self.pace(id), &mut self.all[id]);
        node.spins = if due <= now && read + made == 0 { node.spins + 1 } else { 0 };
        assert!(node.spins < 10, "node {id} keeps doing nothing, and was due {:?} ago", now - due);
        let chore = node.chores.min(SLICE);
        node.chores -= chore;
        node.due = if node.chores.is_zero() { due } else { now };
        let State::Queued(Some(place)) = node.state else {
            node.paced_until = now + (pace.each_packet * read as u32 + chore).max(pace.wait);
            node.state = State::Asleep;
            if node.socket.is_empty() {
                node.gauge.rest(now + pace.wait);
            }
            self.plan(id);
            return now;
        };
        let (processor, work) =
            (&mut self.processors[place], pace.each_packet * (read + made) as u32);
        let scans = processor.cores.each_entry.mul_f64(scanned as f64);
        let cost = processor.cores.each_round + work + scans + chore;
        processor.used += cost;
        processor.packet_work += work;
        node.had += cost;
        let gathers = read + made > 0 && node.socket.is_empty();
        node.paced_until = now + if gathers { pace.wait.max(cost) } else { cost };
        if gathers {
            node.gauge.rest(now + pace.wait);
        }
        (node.state, node.planned) = (State::Running(place, cost), Some(now + cost));
        self.agenda.push(Reverse((now + cost, id)));
        now + cost
    }

    fn pace(&self, id: NodeId) -> Pace {
        let node = &self.all[id];
        self.processor_of(id).map_or(node.pace, |processor| Pace {
            wait: processor.wait,
            each_packet: processor.cores.each_packet * if node.is_router { 1 } else { 2 },
        })
    }

    fn plan(&mut self, id: NodeId) {
        let node = &mut self.all[id];
        let at = node.wanted().max(node.stalled_until);
        if node.state == State::Asleep && node.planned.replace(at) != Some(at) && at != Mono::NEVER
        {
            self.agenda.push(Reverse((at, id)));
        }
    }
}
