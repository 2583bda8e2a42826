//! What an operator does to a group, and what it costs, each on several seeds.

use std::collections::BTreeSet;
use std::time::Duration;

use tessa_endpoint::IsdAs;

use super::cluster::Cluster;
use super::faults::Losses;
use super::user::User;
use super::{SECOND, Trial, run_all};
use crate::group::{Role, SEATS, Store};
use crate::log::sim::SimDisk;
use crate::log::{Key, Log, LogError, Setup, Stage};

/// Runs a `story` on a sound group that is in use. It gets the leader.
fn with_group(story: impl Fn(&mut Trial, usize) -> Result<(), String>) {
    run_all(20, |seed| {
        let mut trial = Trial::new(seed, Losses::None)?;
        trial.settle()?;
        trial.run_for(SECOND + SECOND.mul_f64(seed as f64 % 20.0 / 20.0), 40, 0)?;
        let leader = trial.cluster.leader().unwrap();
        story(&mut trial, leader).map(|()| BTreeSet::<()>::new())
    });
}

impl Trial {
    /// How long it takes until another machine than `former` confirms a record.
    fn pause_after(&mut self, former: usize) -> Result<Duration, String> {
        let (since, mut confirmed) = (self.cluster.now, usize::MAX);
        while self.confirmed.records.len() <= confirmed && self.cluster.now < since + 3 * SECOND {
            if self.cluster.leader().is_some_and(|it| it != former) {
                confirmed = confirmed.min(self.confirmed.records.len());
            }
            self.run_for(SECOND / 100, 100, 0)?;
        }
        Ok(self.cluster.now - since)
    }

    fn put_one(&mut self, at: usize, stage: Stage) {
        self.users[at].as_mut().unwrap().0.put_one(
            stage,
            &mut self.confirmed,
            self.cluster.clock(at),
        );
        self.cluster.poll(at);
    }

    fn runs(&self) -> usize {
        BTreeSet::from_iter(self.leads.values()).len()
    }

    fn replace(&mut self, at: usize, disk: SimDisk) {
        self.cluster.crash(at, None, true);
        self.cluster.machines[at].disk = disk;
        self.cluster.start(at).unwrap();
    }

    fn commits_nothing(&mut self) -> Result<bool, String> {
        self.run_for(SECOND, 40, 0)?;
        let before = self.confirmed.records.len();
        self.run_for(3 * SECOND, 40, 0).map(|()| self.confirmed.records.len() == before)
    }
}

#[test]
fn another_seat_commits_within_a_second_of_any_failure_of_the_leader() {
    let failures: [fn(&mut Cluster, usize); 6] = [
        |cluster, at| cluster.crash(at, None, true),
        |cluster, at| cluster.machines[at].paused_until = cluster.now + 5 * SECOND,
        |cluster, at| cluster.cuts[at] = [true; _],
        |cluster, at| cluster.machines[at].hangs_until = cluster.now + 5 * SECOND,
        |cluster, at| cluster.machines[at].disk.fail_syncs(1000),
        |cluster, at| cluster.machines[at].process.as_mut().unwrap().seat.set_willing(false),
    ];
    for (number, fail) in failures.into_iter().enumerate() {
        with_group(|trial, leader| {
            let runs = trial.runs();
            fail(&mut trial.cluster, leader);
            let pause = trial.pause_after(leader)?;
            println!("failure {number} took {pause:?}");
            assert!(pause < SECOND);
            assert_eq!(trial.runs(), runs, "the log keeps its run");
            Ok(())
        });
    }
}

#[test]
fn the_log_and_its_run_outlast_the_replacing_of_all_three_machines() {
    with_group(|trial, _| {
        let runs = trial.runs();
        for at in 0..SEATS {
            trial.replace(at, SimDisk::new(at as u64));
            trial.run_for(SECOND, 40, 0)?;
            trial.settle()?;
        }
        assert_eq!(trial.runs(), runs);
        trial.run_for(3 * SECOND, 0, 0)?;
        trial.compare_seats()
    });
}

#[test]
fn with_one_machine_dead_a_restart_of_another_stops_the_group_until_the_third_seat_is_started() {
    with_group(|trial, leader| {
        let [dead, restarted] = [1, 2].map(|it| (leader + it) % SEATS);
        [dead, restarted].into_iter().for_each(|at| trial.cluster.crash(at, None, false));
        trial.cluster.start(restarted).unwrap();
        assert!(trial.commits_nothing()?);
        assert_eq!(trial.cluster.seat(restarted).unwrap().status().role, Role::Waiting(vec![dead]));
        trial.replace(dead, SimDisk::new(1));
        trial.settle()
    });
}

#[test]
fn a_former_leader_does_not_fill_two_empty_seats() {
    with_group(|trial, leader| {
        trial.cluster.machines[leader].paused_until = trial.cluster.now + 2 * SECOND;
        trial.run_for(2 * SECOND - SECOND / 100, 40, 0)?;
        (1..SEATS).for_each(|it| trial.replace((leader + it) % SEATS, SimDisk::new(it as u64)));
        assert!(trial.commits_nothing()?);
        Ok(())
    });
}

#[test]
fn a_group_whose_disks_all_go_back_has_a_new_run() {
    with_group(|trial, _| {
        let mut images = Vec::new();
        for at in 0..SEATS {
            images.push(trial.cluster.machines[at].disk.snapshot());
            trial.run_for(SECOND / 5, 40, 0)?;
        }
        trial.run_for(SECOND, 40, 0)?;
        let runs = BTreeSet::from_iter(std::mem::take(&mut trial.leads).into_values());
        images.into_iter().enumerate().for_each(|(at, image)| trial.replace(at, image));
        (trial.confirmed, trial.leaders) = Default::default();
        trial.users = Default::default();
        trial.settle()?;
        assert!(
            trial.leads.values().all(|it| !runs.contains(it)),
            "its silence about a key would count"
        );
        Ok(())
    });
}

#[test]
fn a_backup_with_records_that_the_group_has_given_up_takes_no_part() {
    with_group(|trial, _| {
        let images = [0, 1, 2].map(|at| trial.cluster.machines[at].disk.snapshot());
        let (seat, take_overs) = (trial.cluster.rng.usize(..SEATS), trial.cluster.rng.usize(..3));
        for _ in 0..take_overs {
            trial.cluster.crash(trial.cluster.leader().unwrap(), None, false);
            trial.settle()?;
        }
        trial.run_for(3 * SECOND, 40, 0)?;
        let later = trial.cluster.machines[seat].disk.snapshot();
        images.into_iter().enumerate().for_each(|(at, image)| trial.replace(at, image));
        (trial.confirmed, trial.leaders, trial.leads, trial.users) = Default::default();
        trial.settle()?;
        let time = trial.cluster.delay(5000);
        trial.run_for(time, 40, 0)?;
        trial.replace(seat, later);
        trial.cluster.mend()?;
        trial.run_for(5 * SECOND, 40, 0)?;
        let status = |at| trial.cluster.seat(at).expect("no seat ends").status();
        assert!(matches!(status(seat).role, Role::Waiting(_)), "{:?}", status(seat));
        assert!((0..SEATS).filter(|&it| it != seat).all(|it| status(it).foreign == [seat]));
        assert!(trial.cluster.leader().is_some());
        trial.replace(seat, SimDisk::new(0));
        trial.settle()?;
        trial.run_for(3 * SECOND, 0, 0)?;
        trial.compare_seats()
    });
}

#[test]
fn the_best_seat_goes_on_alone_under_a_new_id_and_founds_another_group() {
    with_group(|trial, leader| {
        let id = trial.cluster.lead(leader).unwrap().0.id();
        // A leader's entries may be committed before it has saved them, but it confirms none that it has not.
        trial.cluster.crash(leader, None, true);
        let [old, empty] = [1, 2].map(|it| (leader + it) % SEATS);
        trial.cluster.crash(empty, None, true);
        let (disk, cluster) = (trial.cluster.disk(leader), &mut trial.cluster);
        let open = |setup| Log::open_shared(disk.clone(), setup).map(|it| it.0.id());
        assert!(matches!(open(cluster.setup(leader)), Err(LogError::OfGroup(_))));
        cluster.machines[leader].disk.crash_after(cluster.rng.u32(..30));
        let _ = Store::leave(&disk, cluster.setup(leader));
        cluster.crash(leader, None, true);
        Store::leave(&disk, cluster.setup(leader)).unwrap();
        assert!(matches!(open(cluster.setup(leader)), Err(LogError::Copied(_))));
        assert_ne!(open(Setup { new_id: true, ..cluster.setup(leader) }).unwrap(), id);
        Store::found(&disk, cluster.setup(leader)).unwrap();
        cluster.start(leader).unwrap();
        trial.replace(empty, SimDisk::new(1));
        trial.cluster.crash(old, None, false);
        (trial.leads, trial.leaders, trial.users) = Default::default();
        trial.run_for(SECOND, 0, 0)?;
        trial.cluster.start(old).unwrap();
        assert!(trial.commits_nothing()?);
        assert_eq!(trial.cluster.seat(leader).unwrap().status().foreign, [old]);
        trial.replace(old, SimDisk::new(2));
        trial.settle()
    });
}

#[test]
fn a_record_is_never_committed_without_all_of_its_body() {
    with_group(|trial, leader| {
        trial.cluster.faults = 100;
        trial.put_one(leader, Stage::Open);
        trial.cluster.crash(leader, None, true);
        trial.cluster.faults = 0;
        trial.run_for(SECOND, 0, 0)?;
        trial.settle()
    });
}

#[test]
fn a_late_write_of_a_former_leader_damages_no_body() {
    with_group(|trial, leader| {
        let former = User::new(trial.cluster.lead(leader).unwrap().0);
        trial.cluster.machines[leader].paused_until = trial.cluster.now + SECOND;
        trial.run_for(3 * SECOND, 40, 0)?;
        trial.run_for(SECOND, 0, 0)?;
        (0..20).for_each(|seed| _ = former.store(seed, IsdAs(100 + seed)));
        trial.confirmed.check(trial.cluster.seat(leader).unwrap().log().unwrap(), trial.cluster.now)
    });
}

#[test]
fn time_without_a_leader_makes_no_key_older() {
    with_group(|trial, _| {
        trial.cluster.cuts = [[true; _]; _];
        trial.run_for(100 * SECOND, 0, 0)?;
        trial.settle()?;
        trial.run_for(2 * SECOND, 0, 0)?;
        trial.compare_seats()?;
        assert_eq!(trial.confirmed.forgotten, 0);
        Ok(())
    });
}

#[test]
fn a_restart_shortens_no_keys_retention() -> Result<(), String> {
    let (mut trial, keep) = (Trial::new(1, Losses::None)?, 300 * SECOND);
    (trial.cluster.keep, trial.cluster.limits) = (keep, Default::default());
    trial.settle()?;
    trial.run_for(keep / 12, 0, 0)?;
    let leader = trial.cluster.leader().unwrap();
    trial.put_one(leader, Stage::Ended);
    trial.run_for(SECOND, 0, 0)?;
    let follower = (leader + 1) % SEATS;
    trial.cluster.crash(follower, None, false);
    trial.cluster.start(follower).unwrap();
    trial.cluster.holds[leader][follower] = trial.cluster.now + SECOND;
    for at in (0..SEATS).filter(|&it| it != follower) {
        trial.cluster.machines[at].process.as_mut().unwrap().seat.set_willing(false);
    }
    for (time, is_kept) in [(keep + 60 * SECOND, true), (keep / 5, false)] {
        trial.run_for(time, 0, 0)?;
        let (log, _) = trial.cluster.lead(follower).unwrap();
        assert_eq!(log.get(&Key { from: None, text: "one".into() }).unwrap().is_some(), is_kept);
    }
    Ok(())
}
