//! Seeded trials of a group's log, on raft-rs and the real log, with disks and a network that fail.
//!
//! A lone log is given two empty seats. Whoever leads then puts records and bodies amid the faults, and every later
//! lead must have all that any has confirmed. `TRIAL_SEEDS=FIRST..END` runs other seeds.

pub(crate) mod cluster;
mod events;
pub(crate) mod faults;
mod user;

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use self::cluster::{Cluster, MACHINES, seat_of};
use self::faults::{Faults, Losses};
use self::user::{Confirmed, User};
use super::{Role, Run, SEATS};
use crate::log::{self, Disk, History, Item, Log, LogId, Setup, Stored, outbox};
use crate::settle::system_time;

const KEEP: Duration = Duration::from_secs(4);
const SECOND: Duration = Duration::from_secs(1);

struct Trial {
    cluster: Cluster,
    faults: Faults,
    confirmed: Confirmed,
    /// With the epoch of each one's lead.
    users: [Option<(User, u64)>; MACHINES],
    /// The run of the log under each lead.
    leads: BTreeMap<u64, u64>,
    /// The run that has led in each term.
    leaders: BTreeMap<u64, Run>,
    /// In a storm, the seat whose disk goes back.
    victim: Option<usize>,
    /// Whether an operator has moved audit records away.
    has_moved_files: bool,
}

impl Trial {
    /// A lone gateway has run, was perhaps restored, and has founded the group. No seat runs yet.
    fn new(seed: u64, losses: Losses) -> Result<Trial, String> {
        let (cluster, faults) = (Cluster::new(seed, KEEP), Faults::new(losses));
        let (mut confirmed, users, leads, leaders, victim, has_moved_files): (
            Confirmed,
            _,
            _,
            _,
            _,
            _,
        ) = Default::default();
        confirmed.keep = KEEP;
        let mut trial =
            Trial { cluster, faults, confirmed, users, leads, leaders, victim, has_moved_files };
        trial.run_alone(false)?;
        if trial.cluster.rng.u8(..4) == 0 {
            trial.cluster.machines[0].disk = trial.cluster.machines[0].disk.backup();
            trial.run_alone(true)?;
        }
        trial.cluster.machines[0].disk.crash_after(trial.cluster.rng.u32(..40));
        let _ = trial.cluster.found();
        trial.cluster.crash(0, None, true);
        trial.cluster.found().map_err(|why| format!("a founding cannot be repeated: {why}"))?;
        Ok(trial)
    }

    fn run_alone(&mut self, new_id: bool) -> Result<(), String> {
        let (setup, now) = (Setup { new_id, ..self.cluster.setup(0) }, self.cluster.clock(0));
        let (log, mut writer) =
            Log::open_shared(self.cluster.disk(0), setup).map_err(|it| it.to_string())?;
        let mut user = User::new(&log);
        // As a gateway does, since only their numbers show that they came with a copy.
        log.open_entries().into_iter().filter(|_| new_id).for_each(|(entry, _)| _ = log.put(entry));
        for _ in 0..self.cluster.rng.usize(1..100) {
            user.act(&mut self.cluster.rng, &mut self.confirmed, now);
            writer.step(log::Now { running: Duration::ZERO, wall: system_time(now.wall) });
            user.hear(&mut self.confirmed)?;
        }
        self.confirmed.check(&log, now.mono)
    }

    /// Runs with about so many puts and faults a second.
    fn run_for(&mut self, time: Duration, puts: u32, faults: u32) -> Result<(), String> {
        const STEP: Duration = Duration::from_millis(10);
        for step in 0..time.div_duration_f64(STEP) as u32 {
            let until = self.cluster.now + STEP;
            while self.cluster.next_at() <= until {
                self.cluster.step().into_iter().try_for_each(|at| self.look(at))?;
            }
            self.cluster.now = until;
            for at in 0..MACHINES {
                let (now, rng) = (self.cluster.clock(at), &mut self.cluster.rng);
                let (puts, tidies) = (rng.u32(..100) < puts, step % 50 == 49);
                if (puts || tidies) && !self.cluster.is_paused(at) {
                    self.look(at)?;
                    let Some((user, _)) = &mut self.users[at] else { continue };
                    if puts {
                        user.act(&mut self.cluster.rng, &mut self.confirmed, now)
                    } else {
                        user.bodies.tidy()
                    }
                    self.cluster.poll(at);
                    self.look(at)?;
                }
            }
            if faults > 0 {
                self.faults.mind(&mut self.cluster);
                if self.cluster.rng.u32(..100) < faults {
                    match self.victim {
                        Some(seat) => self.faults.harry(&mut self.cluster, seat),
                        None => self.faults.strike(&mut self.cluster),
                    }
                }
            }
        }
        self.cluster.failure.take().map_or(Ok(()), Err)
    }

    /// Gives a machine a user for as long as it leads.
    fn look(&mut self, at: usize) -> Result<(), String> {
        self.users[at].iter_mut().try_for_each(|(user, _)| user.hear(&mut self.confirmed))?;
        if let Some((seat, status)) = self.cluster.seat(at).map(|it| (it, it.status()))
            && let (Role::Leader, run) = (status.role, seat.runs()[seat_of(at)])
            && *self.leaders.entry(status.term).or_insert(run) != run
        {
            return Err(format!("two leaders have one term: {}", status.term));
        }
        let lead = self.cluster.lead(at);
        self.users[at].take_if(|(_, epoch)| lead.is_none_or(|it| it.1 != *epoch));
        let Some((log, epoch)) = lead.filter(|_| self.users[at].is_none()) else { return Ok(()) };
        if self.leads.insert(epoch, log.run()).is_some() {
            return Err(format!("two leads have one epoch: {epoch}"));
        }
        // A leader may learn of its first commit when the next has long taken over.
        if self.leads.last_key_value().is_some_and(|it| *it.0 == epoch) {
            self.confirmed.check(log, self.cluster.now)?;
        }
        self.users[at] = Some((User::new(log), epoch));
        Ok(())
    }

    /// Runs with no faults until all seats are current under a lead.
    fn settle(&mut self) -> Result<(), String> {
        self.cluster.crash(SEATS, None, false);
        let until = self.cluster.now + 15 * SECOND;
        while self.cluster.now < until {
            self.cluster.mend()?;
            self.run_for(SECOND / 10, 0, 0)?;
            let is_well = |at: usize| {
                let machine = &self.cluster.machines[at];
                self.cluster.is_current(at)
                    && machine.paused_until.max(machine.hangs_until) + SECOND < self.cluster.now
            };
            if (0..SEATS).all(is_well) && self.cluster.leader().is_some() {
                return Ok(());
            }
        }
        Err(format!(
            "the group is stuck: {:?}",
            [0, 1, 2].map(|at| self.cluster.seat(at).map(|it| it.status()))
        ))
    }

    fn move_audit_files(&mut self) {
        for machine in &self.cluster.machines {
            let share = self.cluster.rng.u8(..=4);
            let files =
                machine.disk.list().unwrap().into_iter().filter(|it| it.ends_with(".audit"));
            files
                .filter(|_| self.cluster.rng.u8(..4) < share)
                .for_each(|it| _ = machine.disk.remove(&it));
        }
        self.has_moved_files = true;
    }

    /// Once all is quiet, each seat's own files must have everything, and nothing else.
    fn compare_seats(&mut self) -> Result<(), String> {
        let (mut all, mut outboxes) = (BTreeMap::<u64, (LogId, Stored)>::new(), BTreeSet::new());
        for at in 0..SEATS {
            let log = self.cluster.seat(at).and_then(|it| it.log()).ok_or("a seat has no log")?;
            self.confirmed.check(log, self.cluster.now)?;
            outboxes.insert(Vec::from_iter(outbox::list(log.disk()).unwrap().into_keys()));
            let (history, mut count) = (History::after(log, 0), 0);
            let mut history = history.map_err(|it| format!("a history cannot be read: {it}"))?;
            while let Ok(Some(found)) = history.read() {
                let (seq, confirmed) = (found.1.seq, self.confirmed.records.get(&found.1.seq));
                let is_it = confirmed
                    .is_none_or(|it| matches!(&found.1.item, Item::Entry(own, _) if own == it));
                if !is_it || *all.entry(seq).or_insert(found.clone()) != found {
                    return Err(format!("the seats' histories differ at record {seq}"));
                }
                count += 1;
            }
            if count < self.confirmed.records.last_key_value().map_or(0, |it| *it.0)
                && !self.has_moved_files
            {
                return Err(format!("a seat lacks part of the audit record: {at}"));
            }
        }
        if outboxes.len() > 1 {
            Err(format!("the seats' outboxes differ: {outboxes:?}"))
        } else {
            Ok(())
        }
    }
}

/// Returns what has happened in it.
fn trial(seed: u64) -> Result<BTreeSet<&'static str>, String> {
    let losses = [Losses::Disks, Losses::Clones, Losses::Disks, Losses::TwoEmpty, Losses::None]
        [seed as usize % 5];
    let mut trial = Trial::new(seed, losses)?;
    let (packet_faults, faults) =
        ([0, 2, 10, 30][trial.cluster.rng.usize(..4)], trial.cluster.rng.u32(1..8));
    trial.cluster.faults = packet_faults;
    trial.run_for(10 * SECOND, 40, faults)?;
    if losses == Losses::TwoEmpty {
        trial.cluster.mend()?;
        trial.run_for(5 * SECOND, 40, 0)?;
        return Ok(BTreeSet::from_iter(
            trial.cluster.leader().is_none().then_some("a group that has stopped"),
        ));
    }
    // Keys are forgotten amid the next faults.
    if seed.is_multiple_of(3) {
        trial.settle()?;
        trial.run_for(60 * SECOND, 1, 0)?;
        trial.cluster.faults = packet_faults;
        for _ in 0..4 {
            trial.run_for(5 * SECOND, 10, faults)?;
            if seed.is_multiple_of(2) {
                trial.move_audit_files();
            }
        }
    }
    trial.settle()?;
    let before = trial.confirmed.records.len();
    trial.run_for(2 * SECOND, 40, 0)?;
    // A packet of a run that has long ended can outrun the present one.
    trial.settle()?;
    trial.run_for(3 * SECOND, 0, 0)?;
    if trial.confirmed.records.len() == before {
        return Err("a sound group commits nothing".to_owned());
    }
    trial.compare_seats()?;
    let Trial { cluster, mut faults, confirmed, leads, .. } = trial;
    let counts = [
        (cluster.fills[0], "a fill"),
        (cluster.fills[1], "a log that skips records"),
        (confirmed.forgotten, "a forgotten key"),
        (confirmed.barriers, "a barrier"),
        (leads.len() - 1, "a take-over"),
        (BTreeSet::from_iter(leads.into_values()).len() - 1, "a new run"),
    ];
    faults.seen.extend(counts.into_iter().filter(|it| it.0 > 0).map(|it| it.1));
    Ok(faults.seen)
}

/// Only a dense row of faults finds the orders of events that the rules for a start are for.
fn storm(seed: u64) -> Result<BTreeSet<()>, String> {
    let mut trial =
        Trial::new(seed, if seed.is_multiple_of(2) { Losses::Disks } else { Losses::Clones })?;
    trial.settle()?;
    trial.victim = Some(if seed.is_multiple_of(2) { trial.cluster.rng.usize(..SEATS) } else { 0 });
    trial.cluster.faults = [0, 3][trial.cluster.rng.usize(..2)];
    let faults = trial.cluster.rng.u32(8..40);
    trial.run_for(20 * SECOND, 15, faults)?;
    trial.settle().map(|()| BTreeSet::new())
}

#[test]
fn no_term_has_two_leaders_and_no_record_is_lost_in_a_storm_of_old_disks() {
    run_all(150, storm);
}

pub(crate) fn seeds(usual: u64) -> std::ops::Range<u64> {
    let Ok(seeds) = std::env::var("TRIAL_SEEDS") else { return 0..usual };
    let (first, end) = seeds.split_once("..").expect("TRIAL_SEEDS is FIRST..END");
    first.parse().unwrap()..end.parse().unwrap()
}

/// Runs a trial for each seed, and reports all that fail. Returns what has happened in any.
pub(crate) fn run_all<T: Ord>(
    usual: u64,
    trial: impl Fn(u64) -> Result<BTreeSet<T>, String>,
) -> BTreeSet<T> {
    let (mut seen, mut failures) = (BTreeSet::new(), Vec::new());
    for seed in seeds(usual) {
        let result = catch_unwind(AssertUnwindSafe(|| trial(seed))).unwrap_or_else(|panic| {
            let text = panic
                .downcast_ref::<String>()
                .map(|it| &**it)
                .or(panic.downcast_ref::<&str>().copied());
            Err(format!("a panic, {}", text.unwrap_or_default()))
        });
        match result {
            Ok(more) => seen.extend(more),
            Err(why) => failures.push(format!("seed {seed}: {why}")),
        }
    }
    assert!(failures.is_empty(), "{} failed:\n{}", failures.len(), failures.join("\n"));
    seen
}

#[test]
fn no_confirmed_record_is_lost_and_all_seats_end_alike() {
    let seen = run_all(150, trial);
    let all = [
        "an old disk",
        "an empty disk",
        "a damaged file",
        "a clone",
        "a group that has stopped",
        "a fill",
        "a log that skips records",
        "a forgotten key",
        "a barrier",
        "a take-over",
        "a new run",
    ];
    let missing = Vec::from_iter(all.into_iter().filter(|it| !seen.contains(it)));
    assert!(missing.is_empty(), "these never happened: {missing:?}");
}
