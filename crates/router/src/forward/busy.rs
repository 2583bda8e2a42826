//! Busy notices: telling senders of the queues that their packets meet.
//!
//! Nothing here grows with the number of senders. journal/busy-notices.md has the figures behind the
//! limits.

use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::quality::FixedState;
use tessa_clock::{Budget, Mono, Now};
use tessa_underlay::{LineQueue, Outbox};
use tessa_wire::notice::{Load, Notice, Part, Report};
use tessa_wire::{Header, ScionAddr};

use super::reply::{Original, source, way_back};
use super::verdict::Rewrite;
use crate::table::{INTERNAL, Table};
use crate::watch::Watch;

/// A sender hears of a queue once in this time: about a round trip, in which its answer takes effect.
const EVERY: Duration = Duration::from_millis(100);
/// One signed report serves for this long, which is the time that a share speaks of.
const REPORT_LASTS: Duration = Duration::from_millis(25);
/// The notices for each neighbour, each sibling, and all hosts together: the first when a queue forms,
/// and a trickle for a thin line.
const ALLOWANCE: Budget = Budget::new(10, 64);
/// Beyond that, so many of its packets that meet a queue pay for one notice. These are the fewest
/// notices that cost no goodput. The router's own are scarcer, since each adds to its work.
const PACKETS_PER_LINK_NOTICE: u32 = 4;
const PACKETS_PER_ROUTER_NOTICE: u32 = 16;
/// The size of [`Told`] in words of 64 bits: 8 KiB, in which 1,000 senders hide one in 130.
const TOLD_WORDS: usize = 1024;

/// Sends one thread's busy notices. What is over its allowance is counted and not sent.
#[derive(Debug)]
pub struct Reporter {
    /// What the packets at hand have met in the sockets.
    pub backlog: Load,
    /// By socket, as of the last flush. Empty if no link's rate is known.
    queues: Vec<Option<LineQueue>>,
    told: Told,
    /// By the link that packets come in by, and last for hosts.
    allowances: Vec<Budget>,
    /// By socket, with the router's own at [`INTERNAL`], and then by forwarding key.
    signed: Vec<[Option<Box<Signed>>; 2]>,
    pub sent: u64,
    pub limited: u64,
    /// The socket of each notice since the watch was last told.
    pub sockets: Vec<usize>,
}

#[derive(Debug)]
struct Signed {
    report: Report,
    signature: [u8; 64],
    until: Mono,
}

/// Who has been told of which queue in this period: one bit for each hash. The hash changes with the
/// period, so a sender that another hides is told in the next.
#[derive(Debug, Default)]
struct Told {
    bits: Vec<u64>,
    ends: Mono,
}

impl Reporter {
    pub fn new(table: &Table) -> Reporter {
        let queues = [None].into_iter().chain(table.links.iter().map(|link| link.queue));
        Reporter {
            backlog: Load::IDLE,
            queues: if table.has_rates() { queues.collect() } else { Vec::new() },
            told: Told::default(),
            allowances: vec![ALLOWANCE; table.links.len() + 1],
            signed: (0..=table.links.len()).map(|_| [None, None]).collect(),
            sent: 0,
            limited: 0,
            sockets: Vec::new(),
        }
    }

    pub fn copy_queues(&mut self, watch: &Watch) {
        for (copy, (_, watched)) in self.queues.iter_mut().skip(INTERNAL + 1).zip(watch.links()) {
            *copy = watched.queue;
        }
    }

    /// Whether a packet that leaves by the socket `next` meets a queue that is worth a notice.
    #[inline]
    pub fn is_busy(&self, now: Mono, next: usize) -> bool {
        self.backlog.is_busy() || self.full_queue(now, next).is_some()
    }

    /// Tells the sender of a packet that has passed its checks, unless it has just been told.
    #[cold]
    pub fn report(
        &mut self,
        table: &Table,
        now: Now,
        to: Original<'_>,
        next: usize,
        rewrite: Rewrite,
        out: &mut Outbox,
    ) {
        let quote = to.packet.udp().ok().and_then(|udp| udp.payload.get(1..)?.first_chunk());
        let (Some(&quote), Ok(path), Rewrite::Segments { arrived, .. }) =
            (quote, to.packet.scion_path(), rewrite)
        else {
            return;
        };
        let router = self.backlog.is_busy().then_some((INTERNAL, PACKETS_PER_ROUTER_NOTICE));
        let link = self.full_queue(now.mono, next).map(|_| (next, PACKETS_PER_LINK_NOTICE));
        let payer = table.sender(to.route).link().unwrap_or(table.links.len());
        for (socket, packets_per_notice) in link.into_iter().chain(router) {
            let allowance = &mut self.allowances[payer];
            allowance.earn_one_in(packets_per_notice);
            // With the link in it, a neighbour that forges a source hides it from no other's packets.
            let (word, bit) = self.told.place(now.mono, (source(&to.packet), payer, socket));
            if *word & bit != 0 {
                continue;
            }
            if !allowance.take(now.mono) {
                self.limited += 1;
                continue;
            }
            *word |= bit;
            let is_current = table.keys.current.verify(&arrived, &path.hop());
            let Signed { report, signature, .. } = *self.signed(table, now, socket, is_current);
            if send(table, to, Notice { quote, report, signature }, out).is_some() {
                self.sent += 1;
                self.sockets.push(to.route.socket);
            }
        }
    }

    #[inline]
    fn full_queue(&self, now: Mono, next: usize) -> Option<&LineQueue> {
        self.queues.get(next)?.as_ref().filter(|queue| queue.wait(now) > Load::TARGET)
    }

    /// The report on the queue at `socket`, signed with the forwarding key whose notice key the sender
    /// has from its segment.
    fn signed(&mut self, table: &Table, now: Now, socket: usize, is_current: bool) -> &Signed {
        let slot = &mut self.signed[socket][usize::from(is_current)];
        slot.take_if(|signed| now.mono >= signed.until);
        slot.get_or_insert_with(|| {
            let link = self.queues.get(socket).and_then(|queue| {
                Some((queue.as_ref()?, table.links[socket - INTERNAL - 1].interface()?))
            });
            let (part, load) = match link {
                Some((queue, interface)) => (Part::Link(interface.id), queue.load(now.mono)),
                None => (Part::Router(table.tag), self.backlog),
            };
            let report = Report { isd_as: table.isd_as, part, load, at: now.wall };
            let key = table.keys.other.as_ref().filter(|_| !is_current);
            let signature = key.unwrap_or(&table.keys.current).notices().sign(report);
            Box::new(Signed { report, signature, until: now.mono + REPORT_LASTS })
        })
    }
}

fn send(table: &Table, to: Original<'_>, notice: Notice, out: &mut Outbox) -> Option<()> {
    let (path, dst) = (way_back(table, to)?, to.packet.udp().ok()?.src);
    let src = ScionAddr { port: 0, ..ScionAddr::new(table.isd_as, table.addr) };
    let header = Header { flow_id: to.packet.flow_id(), ..Header::new(src, dst, &path) };
    out.queue_urgent(to.route, |out| header.write_udp_with(out, |out| notice.write(out)));
    Some(())
}

impl Told {
    /// The word and the bit for `key`.
    fn place(&mut self, now: Mono, key: impl std::hash::Hash) -> (&mut u64, u64) {
        if now >= self.ends {
            self.ends = now + EVERY;
            self.bits.clear();
            self.bits.resize(TOLD_WORDS, 0);
        }
        let hash = FixedState::with_seed(self.ends.0).hash_one(key);
        (&mut self.bits[(hash / 64) as usize % TOLD_WORDS], 1 << (hash % 64))
    }
}
