//! What replaces, removes and refuses a record.

use std::time::Duration;

use tessa_path::Withdrawal;
use tessa_store::{Mark, MarkKey, Quotas, Record, Refused, Shelf};
use tessa_trust::Subject;

use crate::cluster::{Cluster, core, leaf};

fn withdrawal(cluster: &mut Cluster, by: u64, segment: &tessa_path::Segment) -> Record {
    let signed = Withdrawal::sign(
        cluster.net.signer(leaf(by)),
        std::slice::from_ref(segment),
        cluster.now.wall,
    );
    Record::Withdrawal(cluster.net.verify(signed[0].clone()))
}

#[test]
fn the_newer_segment_wins_in_either_order() {
    let mut cluster = Cluster::new(3);
    let old = cluster.segment(0);
    cluster.run_ms(1_000);
    let new = cluster.segment(0);
    cluster.put(0, &new);
    let put = cluster.put(1, &old);
    cluster.run_ms(200);
    assert!(cluster.saved(1, put).is_some());
    assert!((0..3).all(|replica| cluster.holds(replica, &new)));
    assert_eq!(cluster.store(2).starting_at(Shelf::Down, core()).count(), 1);
    assert_eq!(cluster.store(2).origins(Shelf::Down).collect::<Vec<_>>(), [core()]);
}

#[test]
fn only_its_registrant_withdraws_a_segment_and_an_old_disk_does_not_bring_it_back() {
    let mut cluster = Cluster::new(3);
    let segment = cluster.segment(0);
    cluster.put(0, &segment);
    cluster.run_ms(200);
    cluster.kill(2);
    for (by, stays) in [(1, true), (0, false)] {
        let (record, now) = (withdrawal(&mut cluster, by, &segment), cluster.now);
        cluster.store(0).put(vec![record], now).unwrap();
        cluster.run_ms(200);
        assert_eq!(cluster.holds(1, &segment), stays);
    }
    cluster.start(2);
    assert!(cluster.holds(2, &segment));
    cluster.run_ms(500);
    assert!((0..3).all(|replica| !cluster.holds(replica, &segment)));
}

#[test]
fn a_quota_refuses_at_the_door_but_not_between_siblings() {
    let mut cluster = Cluster::with_quotas(3, Quotas { down: 1, ..Quotas::default() });
    let segments = cluster.net.segments(leaf(0));
    let record = |index: usize| Record::Segment(Shelf::Down, segments[index].clone());
    let now = cluster.now;
    cluster.put(0, &segments[0]);
    cluster.put(0, &segments[0]);
    let refused = cluster.store(0).put(vec![record(1)], now);
    assert_eq!(refused, Err(Refused::Quota { registrant: leaf(0), limit: 1 }));
    let swap = vec![withdrawal(&mut cluster, 0, &segments[0]), record(1)];
    cluster.store(0).put(swap, now).unwrap();
    let other = cluster.segment(1);
    cluster.put(0, &other);

    cluster.put(1, &segments[2]);
    cluster.run_ms(200);
    assert_eq!(cluster.store(2).ending_at(Shelf::Down, leaf(0)).count(), 2);
}

#[test]
fn withdrawals_are_limited_by_size_for_each_member() {
    let mut cluster = Cluster::new(1);
    let (now, version) = (cluster.now, cluster.segment(0).version());
    let mut put = |by, number: u128| {
        let item =
            |index: u128| (tessa_path::SegmentId((number << 16 | index).to_be_bytes()), version);
        let items: Vec<_> = (0..Withdrawal::MAX_ITEMS as u128).map(item).collect();
        let expiry = now.wall + Duration::from_secs(3_600);
        let signed = Withdrawal::sign_items(cluster.net.signer(leaf(by)), &items, expiry, now.wall);
        let record = Record::Withdrawal(cluster.net.verify(signed[0].clone()));
        cluster.store(0).put(vec![record], now).err()
    };
    let refused = (0..120).find_map(|number| put(0, number));
    assert_eq!(refused, Some(Refused::Bytes { registrant: leaf(0), limit: 4 << 20 }));
    assert_eq!(put(1, 0), None);
}

#[test]
fn an_expired_segment_is_deleted_only_by_a_confirmed_clock() {
    let mut cluster = Cluster::new(3);
    cluster.net.lifetime = Duration::from_secs(15);
    let segment = cluster.segment(0);
    cluster.put(0, &segment);
    cluster.store(0).set_clock_confirmed(true);
    cluster.run_ms(14_000);
    assert!(cluster.holds(0, &segment));
    cluster.run_ms(16_000);
    assert!(!cluster.holds(0, &segment) && cluster.holds(1, &segment));
}

#[test]
fn a_put_is_saved_although_the_siblings_have_deleted_one_of_its_records() {
    let mut cluster = Cluster::new(3);
    cluster.net.lifetime = Duration::from_secs(15);
    let segment = cluster.segment(0);
    cluster.put(0, &segment);
    (1..3).for_each(|sibling| cluster.store(sibling).set_clock_confirmed(true));
    cluster.run_ms(40_000);
    assert!(cluster.holds(0, &segment) && !cluster.holds(1, &segment));
    let put = cluster.put(0, &segment);
    cluster.run_ms(300);
    assert!(cluster.saved(0, put).is_some());
}

#[test]
fn a_segment_that_stays_without_trust_is_deleted() {
    let mut cluster = Cluster::new(1);
    let segment = cluster.segment(0);
    cluster.put(0, &segment);
    cluster.store(0).set_clock_confirmed(true);
    let now = cluster.now.wall;
    let stranger = tessa_trust::Domain::with_members(&[core()], &[], now).trc().clone();
    cluster.replicas[0].trust.pin(stranger, now).unwrap();
    cluster.run_ms(60_000);
    assert!(cluster.holds(0, &segment), "its new certificate may still come");
    cluster.run_ms(90_000);
    assert!(!cluster.holds(0, &segment));
}

#[test]
fn the_log_is_compacted() {
    let mut cluster = Cluster::new(1);
    let mut written = 0;
    let mut segment = cluster.segment(0);
    while written < 3 << 20 {
        segment = cluster.segment(0);
        written += segment.bytes().len();
        cluster.put(0, &segment);
        cluster.run_ms(20);
    }
    assert!(cluster.replicas[0].log.len() < 3 << 19);
    cluster.run_ms(100);
    cluster.kill(0);
    cluster.start(0);
    assert!(cluster.holds(0, &segment));
}

#[test]
fn what_a_revoked_key_has_withdrawn_may_be_stored_again() {
    let mut cluster = Cluster::new(3);
    let (segment, now) = (cluster.segment(0), cluster.now);
    let record = withdrawal(&mut cluster, 0, &segment);
    cluster.store(0).put(vec![record], now).unwrap();
    cluster.run_ms(200);
    let is_withdrawn =
        |cluster: &mut Cluster| cluster.store(2).withdrawn(leaf(0), segment.id()).is_some();
    assert!(is_withdrawn(&mut cluster));

    let domain = &cluster.net.domains[&1];
    let key = tessa_trust::Subject::Key(leaf(0), domain.signer(leaf(0)).chain().key().clone());
    let revocation = domain.authority(core()).unwrap().decide(&key, false, now.wall, domain.trc());
    cluster.replicas[0].trust.add_decision(revocation.unwrap(), now.wall).unwrap();
    cluster.store(2).set_clock_confirmed(true);
    cluster.run_ms(3_000);
    assert!(!is_withdrawn(&mut cluster));
}

#[test]
fn ended_chains_that_a_sibling_keeps_are_not_fetched_for_ever() {
    let mut cluster = Cluster::new(3);
    let now = cluster.now.wall;
    let (domain, trust) =
        (cluster.net.domains.get_mut(&1).unwrap(), &mut cluster.replicas[1].trust);
    let key = Subject::Key(leaf(0), domain.signer(leaf(0)).chain().key().clone());
    domain.roll_over(Duration::ZERO, true, now).unwrap();
    domain.add_to(trust, now).unwrap();
    // Its chain is refused at any time, so the sibling is read again at each change of trust.
    let revocation = domain.authority(core()).unwrap().decide(&key, false, now, domain.trc());
    trust.add_decision(revocation.unwrap(), now).unwrap();
    // The first replica has no witness for its clock, and so drops nothing.
    let run_s = |cluster: &mut Cluster, seconds| {
        for _ in 0..100 * seconds {
            cluster.run_ms(10);
            for replica in [1, 2] {
                cluster.store(replica).set_clock_confirmed(true);
                cluster.replicas[usize::from(replica)].trust.tick(cluster.now.wall);
            }
        }
        cluster.replicas[1].trust.generation()
    };
    run_s(&mut cluster, 70);
    cluster.kill(0);
    cluster.start(0);
    assert_eq!(run_s(&mut cluster, 2), run_s(&mut cluster, 2));
    assert_eq!(cluster.sync(1), Some(false));
}

#[test]
fn a_logs_furthest_mark_outlasts_a_lost_disk_and_keeps_its_room_until_it_expires() {
    let mut cluster = Cluster::with_quotas(3, Quotas { marks: 1, ..Quotas::default() });
    let ([own, other], now) = ([b"a", b"b"].map(|it| MarkKey::derive(b"secret", it)), cluster.now);
    let date = now.wall + Duration::from_secs(60) - Mark::LIFE;
    let [further, later] = [own.sign(9, [0; 8], date), own.sign(8, [0; 8], now.wall)];
    let another = vec![Record::Mark(other.sign(1, [0; 8], now.wall))];
    let put = cluster.store(0).put(vec![Record::Mark(further.clone())], now).unwrap();
    cluster.store(1).put(vec![Record::Mark(later)], now).unwrap();
    cluster.run_ms(200);
    assert!(cluster.saved(0, put).is_some());
    cluster.wipe(0);
    cluster.start(0);
    cluster.run_ms(500);
    assert!((0..3).all(|it| cluster.store(it).mark(own.public()) == Some(&further)));
    assert_eq!(cluster.store(0).put(another.clone(), now), Err(Refused::Marks(1)));
    cluster.store(0).set_clock_confirmed(true);
    cluster.run_ms(80_000);
    let now = cluster.now;
    assert!(cluster.store(0).put(another, now).is_ok());
}
