//! Three machines and a spare, with their disks, their clocks and the network between them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use tessa_clock::{Mono, Now, Wall};

use crate::group::{self, Action, Done, Ended, Job, Packet, SEATS, Seat, Store};
use crate::log::sim::SimDisk;
use crate::log::{self, Disk, Limits, Log, LogError, Setup};
use crate::settle::system_time;

/// The last is a clone of the first, and has the same seat.
pub const MACHINES: usize = SEATS + 1;
/// 2030, which leaves room to step back.
const EPOCH: Wall = Wall::from_secs(1_893_456_000);
const UPKEEP: Duration = Duration::from_millis(500);

pub struct Cluster {
    pub rng: Rng,
    pub now: Mono,
    pub machines: [Machine; MACHINES],
    /// Whether packets from one machine to another are lost.
    pub cuts: [[bool; MACHINES]; MACHINES],
    /// Until when they are held up.
    pub holds: [[Mono; MACHINES]; MACHINES],
    /// Of every 100 packets and syncs, how many meet a fault.
    pub faults: u8,
    /// What is added to each round trip between machines, and to each job of a disk.
    pub round_trip: Duration,
    pub sync: Duration,
    pub keep: Duration,
    pub limits: group::Limits,
    /// Why a seat has ended that had no cause to.
    pub failure: Option<String>,
    /// How many jobs have read for another seat, and have begun a log anew.
    pub fills: [usize; 2],
    events: BTreeMap<(Mono, u64), (usize, Event)>,
    count: u64,
}

pub struct Machine {
    pub disk: SimDisk,
    /// What its wall clock shows at the start of the trial.
    pub epoch: Wall,
    /// Until then its process does nothing, and its disk does not answer.
    pub paused_until: Mono,
    pub hangs_until: Mono,
    /// Counts its starts, so that what was meant for one process does not reach the next.
    pub starts: u32,
    pub process: Option<Process>,
}

pub struct Process {
    pub seat: Seat,
    store: Store,
    started: Mono,
    is_write_due: bool,
}

enum Event {
    Packet(usize, Bytes),
    /// For the process of that start.
    Own(u32, Own),
}

enum Own {
    Tick,
    Work(Job),
    Done(Done),
    Write,
    Upkeep,
}

pub fn seat_of(machine: usize) -> usize {
    machine % SEATS
}

impl Cluster {
    /// With empty disks. Its logs `keep` final keys for so long.
    pub fn new(seed: u64, keep: Duration) -> Cluster {
        let mut rng = Rng::with_seed(seed);
        let machines = std::array::from_fn(|_| Machine {
            disk: SimDisk::new(rng.u64(..)),
            epoch: EPOCH,
            paused_until: Mono::default(),
            hangs_until: Mono::default(),
            starts: 0,
            process: None,
        });
        let limits = group::Limits {
            checkpoint_bytes: 1 << rng.u32(10..15),
            tail_bytes: 1 << rng.u32(8..16),
            ..Default::default()
        };
        let (cuts, holds, faults, failure, fills, events, count) = Default::default();
        Cluster {
            rng,
            now: Mono::START,
            machines,
            cuts,
            holds,
            faults,
            round_trip: Duration::ZERO,
            sync: Duration::ZERO,
            keep,
            limits,
            failure,
            fills,
            events,
            count,
        }
    }

    pub fn clock(&self, at: usize) -> Now {
        Now { mono: self.now, wall: self.machines[at].epoch + (self.now - Mono::START) }
    }

    pub fn setup(&mut self, at: usize) -> Setup {
        let (limits, now) =
            (Limits { keep: self.keep, ..Limits::tiny() }, system_time(self.clock(at).wall));
        Setup { limits, now, ..Setup::seeded(self.rng.u64(..)) }
    }

    pub fn disk(&self, at: usize) -> Arc<dyn Disk> {
        Arc::new(self.machines[at].disk.clone())
    }

    /// Founds the group on the first machine's log.
    pub fn found(&mut self) -> Result<(), LogError> {
        Store::found(&self.disk(0), self.setup(0))
    }

    /// A start on a failing disk may fail. One on a sound disk must not.
    pub fn start(&mut self, at: usize) -> Result<(), LogError> {
        if self.machines[at].process.is_none() {
            let (store, found) = Store::open(self.disk(at), self.setup(at))?;
            let seat = Seat::new(seat_of(at), found, self.limits, self.rng.u64(..))?;
            let machine = &mut self.machines[at];
            (machine.starts, machine.paused_until) = (machine.starts + 1, Mono::default());
            machine.process = Some(Process { seat, store, started: self.now, is_write_due: false });
            self.later(Duration::ZERO, at, Own::Tick);
            self.later(UPKEEP, at, Own::Upkeep);
        }
        Ok(())
    }

    /// Ends the process, perhaps after some `calls` of the disk work that it has begun.
    pub fn crash(&mut self, at: usize, calls: Option<u32>, is_power_cut: bool) {
        if let Some(calls) = calls {
            self.machines[at].disk.crash_after(calls);
            let is_job = |_: &_, it: &mut (usize, Event)| {
                it.0 == at && matches!(it.1, Event::Own(_, Own::Work(_)))
            };
            for (_, (_, job)) in Vec::from_iter(self.events.extract_if(.., is_job)) {
                self.take(at, job);
            }
            self.write(at);
        }
        let machine = &mut self.machines[at];
        machine.process = None;
        if is_power_cut { machine.disk.power_cut() } else { machine.disk.kill() }
    }

    /// Ends every fault, and starts the seats that are down.
    pub fn mend(&mut self) -> Result<(), String> {
        (self.cuts, self.holds, self.faults) = Default::default();
        for machine in &mut self.machines {
            machine.disk.fail_syncs(0);
            machine.disk.set_full(false);
            machine.process.iter_mut().for_each(|it| it.seat.set_willing(true));
        }
        (0..SEATS)
            .try_for_each(|at| self.start(at))
            .map_err(|why| format!("a sound disk does not open: {why}"))
    }

    pub fn seat(&self, at: usize) -> Option<&Seat> {
        self.machines[at].process.as_ref().map(|it| &it.seat)
    }

    pub fn lead(&self, at: usize) -> Option<(&Log, u64)> {
        self.seat(at)?.lead()
    }

    /// The machine with the latest lead.
    pub fn leader(&self) -> Option<usize> {
        (0..MACHINES).filter_map(|at| Some((self.lead(at)?.1, at))).max().map(|it| it.1)
    }

    pub fn is_current(&self, at: usize) -> bool {
        self.seat(at).is_some_and(|it| it.status().is_current)
    }

    pub fn is_paused(&self, at: usize) -> bool {
        self.now < self.machines[at].paused_until
    }

    /// From 0.1 ms up to `most_ms`, with each order of magnitude about as likely.
    pub fn delay(&mut self, most_ms: u64) -> Duration {
        Duration::from_micros((100.0 * (most_ms as f64 * 10.0).powf(self.rng.f64())) as u64)
    }

    pub fn is_faulty(&mut self) -> bool {
        self.rng.u8(..100) < self.faults
    }

    pub fn next_at(&self) -> Mono {
        self.events.first_key_value().map_or(Mono::NEVER, |it| it.0.0)
    }

    /// Takes the next event, and returns the machine whose process has had it, if any.
    pub fn step(&mut self) -> Option<usize> {
        let ((now, _), (at, event)) = self.events.pop_first()?;
        self.now = now;
        let machine = &self.machines[at];
        let held_until = machine.paused_until.max(match event {
            Event::Own(_, Own::Work(_) | Own::Write | Own::Upkeep) => machine.hangs_until,
            Event::Packet(from, _) => self.holds[from][at],
            _ => now,
        });
        if held_until > now {
            let time = held_until - now + self.delay(1);
            self.add(time, at, event);
            return None;
        }
        self.take(at, event)?;
        self.poll(at);
        Some(at)
    }

    fn take(&mut self, at: usize, event: Event) -> Option<()> {
        let (now, machine) = (self.now, &mut self.machines[at]);
        let process = machine.process.as_mut()?;
        match event {
            Event::Packet(from, _) if self.cuts[from][at] => return None,
            Event::Packet(_, bytes) => process.seat.receive(Packet::parse(bytes).unwrap()),
            Event::Own(start, _) if start != machine.starts => return None,
            Event::Own(_, Own::Tick) => self.later(group::TICK, at, Own::Tick),
            Event::Own(_, Own::Work(job)) => {
                self.fills[0] += usize::from(job.is_read());
                self.fills[1] += usize::from(job.closes().is_some());
                let (done, time) = (process.store.work(job), self.delay(1));
                self.later(time, at, Own::Done(done));
            }
            Event::Own(_, Own::Done(done)) => process.seat.hear(done, now),
            Event::Own(_, Own::Write) => {
                process.is_write_due = false;
                self.write(at);
            }
            Event::Own(_, Own::Upkeep) => {
                self.write(at);
                self.later(UPKEEP, at, Own::Upkeep);
            }
        }
        Some(())
    }

    fn write(&mut self, at: usize) {
        let (wall, now) = (system_time(self.clock(at).wall), self.now);
        if let Some(Process { store, started, .. }) = &mut self.machines[at].process {
            store
                .writer
                .iter_mut()
                .for_each(|it| it.step(log::Now { running: now - *started, wall }));
        }
    }

    /// Carries out what a seat has to do, also for the puts of its lead.
    pub fn poll(&mut self, at: usize) {
        let now = self.clock(at);
        let Some(process) = &mut self.machines[at].process else { return };
        let actions = process.seat.poll(now);
        if process.seat.log().is_some_and(Log::has_work)
            && !std::mem::replace(&mut process.is_write_due, true)
        {
            let time = self.delay(300);
            self.later(time, at, Own::Write);
        }
        for action in actions {
            match action {
                Action::Send(seat, packet) => self.send(at, seat, packet.to_bytes().into()),
                Action::Work(job) => {
                    let time = if self.is_faulty() { self.delay(100) } else { self.delay(2) };
                    self.later(time + self.sync, at, Own::Work(job));
                }
                Action::End(why) => {
                    if !matches!(why, Ended::Outrun | Ended::Log(LogError::Io { .. })) {
                        self.failure.get_or_insert(format!("a seat has ended: {why}"));
                    }
                    self.crash(at, None, false);
                }
            }
        }
    }

    /// To each machine that has that seat. A packet may outlive its sender.
    fn send(&mut self, from: usize, seat: usize, bytes: Bytes) {
        for to in (0..MACHINES).filter(|&it| seat_of(it) == seat) {
            let fault = self.is_faulty().then(|| self.rng.u8(..4));
            let copies = match fault {
                _ if to == SEATS && self.machines[to].process.is_none() => 0,
                Some(0) => 0,
                Some(1) => 2,
                _ => 1,
            };
            for _ in 0..copies {
                let time = if fault.is_some() { self.delay(2000) } else { self.delay(2) };
                self.add(time + self.round_trip / 2, to, Event::Packet(from, bytes.clone()));
            }
        }
    }

    fn later(&mut self, time: Duration, at: usize, event: Own) {
        self.add(time, at, Event::Own(self.machines[at].starts, event));
    }

    fn add(&mut self, time: Duration, at: usize, event: Event) {
        self.count += 1;
        self.events.insert((self.now + time, self.count), (at, event));
    }
}
