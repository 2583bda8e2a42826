//! A replica that takes itself for current holds all that is saved.

use crate::cluster::{Cluster, DiskIs};

impl Cluster {
    /// Replica 2 has had a reader, and holds a lease from each sibling.
    fn leased() -> Cluster {
        let mut cluster = Cluster::new(3);
        assert!(!cluster.is_current(2));
        cluster.sync(2);
        cluster.beat();
        cluster.beat();
        assert!(cluster.is_current(2));
        cluster
    }

    fn is_current(&mut self, replica: u8) -> bool {
        let now = self.now;
        self.store(replica).is_current(now)
    }

    /// Heartbeats pass between all that run, unless they are held up.
    fn beat(&mut self) {
        let runs = |it: &u8| self.replicas[usize::from(*it)].store.is_some();
        let (all, now) = (Vec::from_iter((0..self.replicas.len() as u8).filter(runs)), self.now);
        for (&from, &to) in all.iter().flat_map(|from| all.iter().map(move |to| (from, to))) {
            let lease = self.store(from).lease_for(to, now);
            if let Some(lease) = lease.filter(|_| !self.held.contains(&(from, to))) {
                self.store(to).on_lease(from, &lease, now.mono);
            }
        }
    }
}

#[test]
fn the_first_request_and_the_first_grant_call_for_a_heartbeat_and_later_ones_do_not() {
    let mut cluster = Cluster::new(3);
    let news = |cluster: &mut Cluster| [0, 1, 2].map(|it| cluster.store(it).take_lease_news());
    cluster.is_current(2);
    assert_eq!(news(&mut cluster), [false, false, true]);
    cluster.beat();
    assert_eq!(news(&mut cluster), [true, true, false]);
    cluster.is_current(2);
    cluster.beat();
    assert_eq!(news(&mut cluster), [false; 3]);
}

#[test]
fn a_put_waits_out_the_lease_of_a_replica_that_is_cut_off_but_only_once() {
    let mut cluster = Cluster::leased();
    cluster.hold(2, &[0]);
    let segment = cluster.segment(0);
    let put = cluster.put(0, &segment);
    while cluster.is_current(2) {
        assert_eq!(cluster.saved(0, put), None);
        cluster.beat();
        cluster.run_ms(10);
    }
    cluster.run_ms(100);
    assert!(cluster.saved(0, put).is_some());
    let segment = cluster.segment(1);
    let put = cluster.put(0, &segment);
    cluster.run_ms(50);
    assert!(cluster.saved(0, put).is_some());
}

#[test]
fn a_replica_that_has_missed_a_put_gets_no_lease_until_it_has_read_it() {
    let mut cluster = Cluster::leased();
    cluster.hold(2, &[0]);
    let segment = cluster.segment(0);
    cluster.put(0, &segment);
    cluster.run_ms(3_000);
    // Heartbeats overtake the store's messages.
    cluster.held.clear();
    (0..3).for_each(|_| cluster.beat());
    assert!(!cluster.holds(2, &segment) && !cluster.is_current(2));
    cluster.sync(2);
    (0..2).for_each(|_| cluster.beat());
    assert!(cluster.holds(2, &segment) && cluster.is_current(2));
}

#[test]
fn a_stop_that_only_the_wall_clock_shows_ends_the_leases_and_those_on_their_way() {
    let mut cluster = Cluster::leased();
    cluster.now.wall += std::time::Duration::from_secs(3);
    assert!(!cluster.is_current(2));
    cluster.beat();
    assert!(!cluster.is_current(2));
    cluster.run_ms(5_000);
    (0..2).for_each(|_| cluster.beat());
    assert!(cluster.is_current(2));
}

#[test]
fn a_holders_stuck_disk_holds_up_no_put() {
    let mut cluster = Cluster::leased();
    cluster.replicas[2].disk = DiskIs::Stuck;
    let segment = cluster.segment(0);
    let put = cluster.put(0, &segment);
    cluster.run_ms(50);
    assert_eq!(cluster.saved(0, put), Some(vec![0, 1]));
    assert!(cluster.is_current(2) && cluster.holds(2, &segment));
}

#[test]
fn a_grantor_that_starts_again_keeps_the_lease_that_it_has_forgotten() {
    let mut cluster = Cluster::leased();
    cluster.hold(2, &[0, 1]);
    cluster.wipe(0);
    cluster.start(0);
    let segment = cluster.segment(0);
    cluster.run_ms(1_200);
    let put = cluster.put(0, &segment);
    assert!(cluster.is_current(2));
    while cluster.is_current(2) {
        assert_eq!(cluster.saved(0, put), None);
        cluster.run_ms(10);
    }
    cluster.run_ms(100);
    assert!(cluster.saved(0, put).is_some());
}

#[test]
fn whoever_is_current_holds_what_is_saved_amid_random_cuts_and_restarts() {
    let mut current = 0;
    for seed in 0..30 {
        let (mut rng, size) = (fastrand::Rng::with_seed(seed), 3 + 2 * (seed % 2) as u8);
        let (mut cluster, mut saved) = (Cluster::new(size), Vec::new());
        let mut puts = Vec::<(u8, _, _)>::new();
        for _ in 0..600 {
            let [a, b] = [(); 2].map(|()| rng.u8(..size));
            match rng.u8(..100) {
                0..2 => drop(cluster.held.insert((a, b))),
                2..5 => cluster.held.clear(),
                5 if rng.bool() => {
                    puts.retain(|(by, ..)| *by != a);
                    cluster.kill(a);
                    cluster.start(a);
                }
                6..12 => {
                    let segment = cluster.segment(rng.u64(..3));
                    puts.push((a, cluster.put(a, &segment), segment));
                }
                12..24 => cluster.beat(),
                24..50 => {
                    let now = cluster.now;
                    cluster.store(a).sync(now);
                }
                _ => {}
            }
            cluster.run_ms(40);
            let done = puts.extract_if(.., |(by, put, _)| cluster.saved(*by, *put).is_some());
            saved.extend(done.map(|(.., segment)| segment));
            for replica in 0..size {
                if cluster.is_current(replica) {
                    current += 1;
                    for it in &saved {
                        let store = cluster.store(replica);
                        let held = store.segment(tessa_store::Shelf::Down, it.last(), it.id());
                        assert!(held.is_some_and(|held| held.version() >= it.version()), "{seed}");
                    }
                }
            }
        }
    }
    assert!(current > 10_000, "{current}");
}
