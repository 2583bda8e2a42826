//! One member's stores, joined in memory and run in virtual time.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::time::Duration;

use tessa_clock::{Mono, Now};
use tessa_path::testing::{Link, Net, ia};
use tessa_path::{Segment, Verified, Verifier};
use tessa_proto::tessa::store::StoreMessage;
use tessa_store::{
    Checks, Config, DiskWrite, Event, Output, Quotas, Record, Shelf, State, Store, Ticket,
};
use tessa_trust::TrustStore;
use tessa_wire::IsdAs;

const STEP: Duration = Duration::from_millis(10);

pub struct Cluster {
    pub net: Net,
    pub now: Now,
    pub quotas: Quotas,
    pub secret: &'static [u8],
    pub replicas: Vec<Replica>,
    /// Messages from the first to the second wait.
    pub held: BTreeSet<(u8, u8)>,
    in_flight: VecDeque<(u8, u8, StoreMessage)>,
    starts: u64,
}

#[derive(Default)]
pub struct Replica {
    pub store: Option<Store>,
    pub log: Vec<u8>,
    pub disk: DiskIs,
    pub events: Vec<Event>,
    pub clock_offset_s: i64,
    pub trust: TrustStore,
    pub verifier: Verifier,
    writing: Option<DiskWrite>,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum DiskIs {
    #[default]
    Fine,
    Stuck,
    Full,
}

pub fn core() -> IsdAs {
    ia("1-ff00:0:110")
}

pub fn leaf(number: u64) -> IsdAs {
    IsdAs(core().0 + 1 + number)
}

impl Cluster {
    /// Started from empty disks, and caught up.
    pub fn new(size: u8) -> Cluster {
        Cluster::with_quotas(size, Quotas::default())
    }

    pub fn with_quotas(size: u8, quotas: Quotas) -> Cluster {
        let links = [0, 0, 0, 1, 2].map(|number| Link::child(core(), leaf(number)));
        let mut cluster = Cluster {
            net: Net::new(&links),
            now: Now { mono: Mono(0), wall: Net::START },
            quotas,
            secret: b"secret",
            replicas: (0..size).map(|_| Replica::default()).collect(),
            held: BTreeSet::new(),
            in_flight: VecDeque::new(),
            starts: 0,
        };
        (0..size).for_each(|replica| cluster.start(replica));
        // The others learn all trust material from the first.
        cluster.net.domains[&1].add_to(&mut cluster.replicas[0].trust, Net::START).unwrap();
        cluster.run_ms(5_000);
        assert!((0..size).all(|replica| cluster.state(replica) == State::Ready));
        cluster
    }

    pub fn segment(&mut self, number: u64) -> Verified<Segment> {
        self.net.now = self.now.wall;
        self.net.segment(&[core(), leaf(number)])
    }

    pub fn store(&mut self, replica: u8) -> &mut Store {
        self.replicas[usize::from(replica)].store.as_mut().expect("it runs")
    }

    pub fn state(&mut self, replica: u8) -> State {
        self.store(replica).state()
    }

    pub fn put(&mut self, replica: u8, segment: &Verified<Segment>) -> Ticket {
        let now = self.now;
        self.store(replica).put(vec![Record::Segment(Shelf::Down, segment.clone())], now).unwrap()
    }

    /// The replicas that acknowledged, once the put is saved.
    pub fn saved(&self, replica: u8, put: Ticket) -> Option<Vec<u8>> {
        self.replicas[usize::from(replica)].events.iter().find_map(|event| match event {
            Event::Saved { ticket, replicas, .. } if *ticket == put => Some(replicas.clone()),
            _ => None,
        })
    }

    /// Whether the sync was partial, if it ended within half a second.
    pub fn sync(&mut self, replica: u8) -> Option<bool> {
        let now = self.now;
        let asked = self.store(replica).sync(now);
        self.run_ms(500);
        self.replicas[usize::from(replica)].events.iter().find_map(|event| match *event {
            Event::Synced { ticket, partial } if ticket >= asked => Some(partial),
            _ => None,
        })
    }

    pub fn holds(&mut self, replica: u8, segment: &Segment) -> bool {
        self.store(replica)
            .segment(Shelf::Down, segment.last(), segment.id())
            .is_some_and(|held| **held == *segment)
    }

    /// Holds up all that passes between `a` and each of `others`.
    pub fn hold(&mut self, a: u8, others: &[u8]) {
        self.held.extend(others.iter().flat_map(|&b| [(a, b), (b, a)]));
    }

    /// A power loss: what was not synced is gone. What it has already sent still arrives.
    pub fn kill(&mut self, replica: u8) {
        let dead = &mut self.replicas[usize::from(replica)];
        (dead.store, dead.writing, dead.events) = (None, None, Vec::new());
        self.in_flight.retain(|&(_, to, _)| to != replica);
        self.replicas
            .iter_mut()
            .filter_map(|other| other.store.as_mut())
            .for_each(|store| store.on_gone(replica));
    }

    pub fn wipe(&mut self, replica: u8) {
        self.kill(replica);
        self.replicas[usize::from(replica)].log.clear();
    }

    pub fn start(&mut self, me: u8) {
        self.starts += 1;
        let mut config = Config::new(me, self.replicas.len() as u8, self.starts << 32, self.secret);
        config.quotas = self.quotas;
        let running: Vec<u8> = (0..config.replicas)
            .filter(|&r| self.replicas[usize::from(r)].store.is_some())
            .collect();
        let replica = &mut self.replicas[usize::from(me)];
        let now = replica.clock(self.now);
        (replica.trust, replica.verifier) = Default::default();
        let checks = &mut Checks { trust: &mut replica.trust, verifier: &mut replica.verifier };
        replica.store = Some(Store::new(config, &replica.log, checks, now));
        for other in running {
            self.store(me).on_connected(other);
            self.store(other).on_connected(me);
        }
    }

    pub fn run_ms(&mut self, millis: u64) {
        let end = self.now.mono + Duration::from_millis(millis);
        while self.now.mono < end {
            for (from, to, message) in std::mem::take(&mut self.in_flight) {
                let replica = &mut self.replicas[usize::from(to)];
                let now = replica.clock(self.now);
                if self.held.contains(&(from, to)) {
                    self.in_flight.push_back((from, to, message));
                } else if let Replica { store: Some(store), trust, verifier, .. } = replica {
                    store.on_message(from, message, &mut Checks { trust, verifier }, now);
                }
            }
            for (from, replica) in (0..).zip(&mut self.replicas) {
                replica.work(self.now, |to, message| self.in_flight.push_back((from, to, message)));
            }
            self.now = self.now + STEP;
        }
    }
}

impl Replica {
    fn clock(&self, mut now: Now) -> Now {
        now.wall.0 = now.wall.0.saturating_add_signed(self.clock_offset_s * 1_000_000_000);
        now
    }

    fn work(&mut self, now: Now, mut send: impl FnMut(u8, StoreMessage)) {
        let now = self.clock(now);
        let Some(store) = &mut self.store else { return };
        if let Some(write) = self.writing.take_if(|_| self.disk != DiskIs::Stuck) {
            match write {
                _ if self.disk == DiskIs::Full => {}
                DiskWrite::Append(bytes) => self.log.extend(bytes),
                DiskWrite::Replace(bytes) => self.log = bytes,
            }
            store.on_written(
                if self.disk == DiskIs::Full {
                    Err(io::ErrorKind::StorageFull.into())
                } else {
                    Ok(())
                },
                now,
            );
        }
        store.poll(&mut Checks { trust: &mut self.trust, verifier: &mut self.verifier }, now);
        while let Some(output) = store.next_output() {
            match output {
                Output::Send(to, message) => send(to, message),
                Output::Write(write) => {
                    assert!(self.writing.replace(write).is_none(), "one write at a time")
                }
                Output::Event(event) => self.events.push(event),
            }
        }
    }
}
