//! The store's promises, in the interleavings that would break a simpler design.

mod cluster;
mod disk;
mod leases;
mod records;

use tessa_path::testing::{Link, Net, ia};
use tessa_store::{Event, Record, Shelf, State};

use crate::cluster::{Cluster, DiskIs};

#[test]
fn a_put_is_saved_only_once_a_majority_has_it_on_disk() {
    for size in [1, 3, 5] {
        let mut cluster = Cluster::new(size);
        let majority = usize::from(size / 2 + 1);
        cluster.replicas[majority - 1..]
            .iter_mut()
            .for_each(|replica| replica.disk = DiskIs::Stuck);
        let segment = cluster.segment(0);
        let put = cluster.put(0, &segment);
        cluster.run_ms(2_000);
        assert_eq!(cluster.saved(0, put), None);
        cluster.replicas[majority - 1].disk = DiskIs::Fine;
        cluster.run_ms(100);
        assert_eq!(cluster.saved(0, put), Some((0..=size / 2).collect()));

        (0..size).for_each(|replica| cluster.kill(replica));
        cluster.replicas.iter_mut().for_each(|replica| replica.disk = DiskIs::Fine);
        (0..size).for_each(|replica| cluster.start(replica));
        assert_eq!(cluster.sync(size - 1), Some(false));
        assert!(cluster.holds(size - 1, &segment));
    }
}

#[test]
fn without_a_majority_a_put_fails_and_a_sync_does_not_end() {
    let mut cluster = Cluster::new(3);
    cluster.hold(0, &[1, 2]);
    let segment = cluster.segment(0);
    let put = cluster.put(0, &segment);
    assert_eq!(cluster.sync(0), None);
    cluster.run_ms(5_000);
    assert!(
        cluster.replicas[0]
            .events
            .iter()
            .any(|event| matches!(event, Event::NotSaved(ticket) if *ticket == put))
    );
}

#[test]
fn a_sync_finds_what_the_replica_missed() {
    let mut cluster = Cluster::new(3);
    cluster.hold(2, &[0]);
    let segment = cluster.segment(0);
    let put = cluster.put(0, &segment);
    cluster.run_ms(200);
    assert_eq!(cluster.saved(0, put), Some(vec![0, 1]));
    assert!(!cluster.holds(2, &segment));
    assert_eq!(cluster.sync(2), Some(false));
    assert!(cluster.holds(2, &segment));
}

#[test]
fn a_silent_sibling_delays_only_the_first_sync() {
    for size in [3, 5] {
        let mut cluster = Cluster::new(size);
        cluster.hold(size - 1, &[0]);
        assert_eq!(cluster.sync(size - 1), Some(false));
        let now = cluster.now;
        let asked = cluster.store(size - 1).sync(now);
        cluster.run_ms(30);
        let last = cluster.replicas[usize::from(size - 1)].events.last();
        assert!(matches!(last, Some(&Event::Synced { ticket, partial: false }) if ticket == asked));
    }
}

#[test]
fn an_empty_replica_fetches_thousands_of_segments_in_a_few_rounds() {
    let (top, middle, end) = (ia("2-1"), ia("2-2"), ia("2-3"));
    let links = [[Link::child(top, middle); 50], [Link::child(middle, end); 50]];
    let (mut net, mut cluster) = (Net::new(links.as_flattened()), Cluster::new(3));
    let (segments, now) = (net.segments(end), cluster.now);
    cluster.wipe(2);
    net.domains[&2].add_to(&mut cluster.replicas[0].trust, now.wall).unwrap();
    cluster.run_ms(100);
    cluster.store(0).share(segments.iter().map(|s| Record::Segment(Shelf::Down, s.clone())), now);
    cluster.run_ms(500);
    cluster.start(2);
    // A round trip takes 20 ms here.
    cluster.run_ms(160);
    assert_eq!((cluster.state(2), segments.len()), (State::Ready, 2_500));
    assert!(segments.iter().all(|segment| cluster.holds(2, segment)));
    assert_eq!(cluster.replicas[2].verifier.signatures_checked(), 3 * 2_500);
}

#[test]
fn replicas_reconcile_unasked() {
    let mut cluster = Cluster::new(3);
    cluster.hold(2, &[0]);
    let segment = cluster.segment(0);
    cluster.put(0, &segment);
    cluster.run_ms(31_000);
    assert!(cluster.holds(2, &segment));
}

#[test]
fn an_old_or_empty_disk_is_partial_until_the_other_holder_is_back() {
    for keeps_old_disk in [false, true] {
        let mut cluster = Cluster::new(3);
        let old = cluster.replicas[0].log.clone();
        cluster.kill(2);
        let segment = cluster.segment(0);
        let put = cluster.put(0, &segment);
        cluster.run_ms(200);
        assert_eq!(cluster.saved(0, put), Some(vec![0, 1]));

        cluster.kill(1);
        cluster.wipe(0);
        cluster.replicas[0].log = if keeps_old_disk { old } else { Vec::new() };
        cluster.start(0);
        cluster.start(2);
        assert_eq!(cluster.sync(0), None);
        cluster.run_ms(1_000);
        assert_eq!((cluster.sync(0), cluster.sync(2)), (Some(true), Some(true)));
        let other = cluster.segment(1);
        let put = cluster.put(2, &other);
        cluster.run_ms(200);
        assert!(cluster.saved(2, put).is_some(), "a partial majority still takes registrations");

        cluster.start(1);
        assert_eq!(cluster.sync(0), Some(false));
        assert!(cluster.holds(0, &segment) && cluster.holds(1, &other));
    }
}

#[test]
fn a_ready_replica_that_syncs_only_with_a_partial_one_says_partial() {
    let mut cluster = Cluster::new(3);
    cluster.hold(2, &[0, 1]);
    cluster.wipe(0);
    cluster.start(0);
    cluster.run_ms(1_500);
    assert_eq!((cluster.state(0), cluster.state(1)), (State::Partial, State::Ready));
    assert_eq!(cluster.sync(1), Some(true));
}

/// Replica 1 acknowledges, loses its disk, and catches up from the three that lack the write. If
/// its acknowledgement still counted, replica 2's would make a majority of two disks in five.
#[test]
fn an_acknowledgement_from_an_earlier_incarnation_is_discarded() {
    // Also when the clock has gone back, so that the new start first draws a lesser number.
    for clock_offset_s in [0, -100] {
        let mut cluster = Cluster::new(5);
        cluster.hold(0, &[2, 3, 4]);
        let segment = cluster.segment(0);
        let put = cluster.put(0, &segment);
        cluster.run_ms(200);

        cluster.wipe(1);
        cluster.hold(0, &[1]);
        cluster.replicas[1].clock_offset_s = clock_offset_s;
        cluster.start(1);
        cluster.run_ms(300);
        assert_eq!(cluster.state(1), State::Ready);
        assert!(!cluster.holds(1, &segment));

        cluster.held.retain(|&link| link != (0, 2) && link != (2, 0));
        cluster.run_ms(1_000);
        assert_eq!(cluster.saved(0, put), None);
        cluster.held.clear();
        cluster.run_ms(300);
        assert!(cluster.saved(0, put).is_some());
    }
}

#[test]
fn two_lost_disks_of_five_do_not_vouch_for_each_other() {
    let mut cluster = Cluster::new(5);
    cluster.kill(3);
    cluster.kill(4);
    let segment = cluster.segment(0);
    cluster.put(0, &segment);
    cluster.run_ms(200);
    cluster.kill(2);
    cluster.wipe(0);
    cluster.wipe(1);
    [0, 1, 3, 4].into_iter().for_each(|replica| cluster.start(replica));
    cluster.run_ms(1_500);
    assert_eq!(cluster.sync(0), Some(true));
    cluster.start(2);
    assert_eq!(cluster.sync(0), Some(false));
    assert!(cluster.holds(0, &segment));
}

#[test]
fn a_full_disk_acknowledges_nothing_but_still_answers_and_recovers() {
    let mut cluster = Cluster::new(3);
    cluster.replicas[0].disk = DiskIs::Full;
    cluster.wipe(0);
    cluster.start(0);
    assert_eq!(cluster.sync(0), Some(false));
    let segment = cluster.segment(0);
    let put = cluster.put(0, &segment);
    cluster.run_ms(200);
    assert_eq!(cluster.saved(0, put), Some(vec![1, 2]));
    assert!(cluster.store(0).disk_is_failing());

    cluster.replicas[0].disk = DiskIs::Fine;
    cluster.run_ms(5_000);
    (0..3).for_each(|replica| cluster.kill(replica));
    cluster.start(0);
    assert!(cluster.holds(0, &segment));
}

#[test]
fn a_replica_with_a_wrong_clock_still_stores_what_it_acknowledges() {
    let mut cluster = Cluster::new(3);
    cluster.replicas[1].clock_offset_s = 30 * 86_400;
    cluster.kill(2);
    let segment = cluster.segment(0);
    let put = cluster.put(0, &segment);
    cluster.run_ms(200);
    assert_eq!(cluster.saved(0, put), Some(vec![0, 1]));
    cluster.kill(0);
    cluster.kill(1);
    cluster.start(1);
    cluster.run_ms(20_000);
    assert!(cluster.holds(1, &segment));
}
