//! Keys whose index is on the disk.

use super::super::index::{KeyId, Place};
use super::super::run::{About, Draft, Found, Run};
use super::*;

fn index_files(disk: &SimDisk) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|it| it.ends_with(".index")).collect()
}

#[test]
fn a_log_remembers_more_keys_than_its_memory_holds_and_forgets_them_in_time() {
    let (disk, limits) =
        (SimDisk::new(1), Limits { keep: 100 * MINUTE, max_kept: 50, ..Limits::tiny() });
    let mut rig = Rig::with(&disk, limits.clone());
    rig.commit(entry(9999, Stage::Open));
    for number in 0..1000 {
        assert_eq!((rig.log.admit(BANK), rig.stage(number)), (Ok(()), None));
        rig.pay([number]);
    }
    rig.commit(entry(7, Stage::Noted));
    rig.pay(1000..1050);
    for is_lost in [false, false, true] {
        let table = rig.log.0.table();
        assert!(table.index.len() < 30 && table.runs.filter_bytes() <= limits.filter_bytes);
        assert!((2..=12).contains(&table.runs.all().count()) || is_lost);
        assert_eq!(index_files(&disk).len(), table.runs.all().count());
        drop(table);
        if is_lost {
            disk.remove(&index_files(&disk)[0]).unwrap();
        }
        disk.power_cut();
        rig = Rig::with(&disk, limits.clone());
        let expected = |number| if number == 7 { Stage::Noted } else { Stage::Ended };
        assert!((0..1050).all(|it| rig.stage(it) == Some(expected(it))));
        assert_eq!((rig.stage(1050), rig.log.open_entries().len()), (None, 1));
    }
    for _ in 0..200 {
        rig.now.wall += MINUTE;
        rig.run_for(MINUTE);
    }
    assert!((0..1050).all(|it| rig.stage(it).is_none()) && rig.stage(9999) == Some(Stage::Open));
    let table = rig.log.0.table();
    assert_eq!((index_files(&disk), table.kept.total, table.kept_bytes.total), (vec![], 0, 0));
}

#[test]
fn a_damaged_run_makes_no_key_new_and_the_next_start_mends_it() {
    let disk = SimDisk::new(1);
    let mut rig = Rig::on(&disk);
    rig.commit(entry(99, Stage::Open));
    rig.pay(0..30);
    // After this no start finds a run to make.
    Rig::on(&disk).step();
    let name = index_files(&disk).remove(0);
    let (size, mut alarms) = (disk.open(&name, disk::Access::Read).unwrap().size().unwrap(), 0);
    for at in (0..size).filter(|at| at % 97 == 0 || *at < 30 || size - at < 200) {
        let (running, stopped) = (disk.snapshot(), disk.snapshot());
        let rig = Rig::on(&running);
        [&running, &stopped].into_iter().for_each(|disk| flip(disk, &name, at));
        for number in 0..30 {
            match rig.log.get(&key(number)) {
                Ok(found) => assert_eq!(found.unwrap().0.stage, Stage::Ended),
                Err(_) => alarms += usize::from(rig.log.trouble().unwrap().contains("restart")),
            }
        }
        for rig in [&running, &stopped].map(Rig::on) {
            assert!((0..30).all(|it| rig.stage(it) == Some(Stage::Ended)), "byte {at}");
            assert_eq!((rig.log.open_entries().len(), rig.log.trouble()), (1, None));
        }
    }
    assert!(alarms > 0);
}

#[test]
fn a_run_of_another_history_of_the_log_is_not_believed() {
    let disk = SimDisk::new(1);
    Rig::on(&disk).pay([0]);
    let other = disk.snapshot();
    for (disk, keys, minutes) in [(&disk, 100..130, 1), (&other, 200..230, 2)] {
        let mut rig = Rig::on(disk);
        rig.run_for(minutes * MINUTE);
        rig.pay(keys);
    }
    assert_eq!(index_files(&disk), index_files(&other));
    for name in index_files(&other) {
        let (from, to): (&dyn Disk, &dyn Disk) = (&other, &disk);
        to.replace(&name, |_| from.read_whole(&name)).unwrap();
    }
    let rig = Rig::on(&disk);
    assert!((100..130).all(|it| rig.stage(it).is_some()));
}

#[test]
fn a_run_finds_each_key_also_where_blocks_overflow_or_are_empty() {
    let (disk, mut rng) = (SimDisk::new(1), fastrand::Rng::with_seed(1));
    let most = 1 << KeyId::BITS;
    let parts =
        [(0..most, 3000), (most / 3..most / 3 + most / 1000, 900), (most - 5000..most, 500)];
    let mut ids = Vec::new();
    parts
        .into_iter()
        .for_each(|(range, count)| ids.extend((0..count).map(|_| rng.u128(range.clone()) & !1)));
    ids.retain(|it| !(most / 2..most / 4 * 3).contains(it));
    ids.sort_unstable();
    ids.dedup();
    let found = |id: &u128| Found {
        id: KeyId(*id),
        segment: 2,
        place: Place::new(2, *id as u64 % 999, false),
    };
    let header = segment::Header::new(LogId([0; 16]), &[0; 16], 2, 1, Duration::ZERO);
    let mut draft =
        Draft::new(&disk, "draft", About::new(1, [header; 2]), ids.len() as u64, u64::MAX).unwrap();
    ids.iter().for_each(|id| draft.add(found(id)).unwrap());
    let name = draft.finish(&disk).unwrap().0.about.name();
    let (run, filter, _) = Run::open(&disk, &name).unwrap();
    for id in &ids {
        assert!(filter.may_have(KeyId(*id)));
        assert_eq!(
            [*id, id + 1].map(|it| run.find(&disk, KeyId(it)).unwrap()),
            [Some(found(id)), None]
        );
    }
    let mut next = 0;
    assert_eq!(run.read_on(&disk, &mut next).unwrap(), Vec::from_iter(ids.iter().map(found)));
}

#[test]
fn a_key_with_a_far_deadline_outlasts_its_run_and_keeps_its_last_record() {
    let mut rig = Rig::with(&SimDisk::new(1), Limits { keep: 10 * MINUTE, ..Limits::tiny() });
    let far = |number, stage| Entry { deadline: epoch() + 600 * MINUTE, ..entry(number, stage) };
    rig.commit(far(100, Stage::Ended));
    rig.commit(far(101, Stage::Ended));
    rig.pay(0..30);
    rig.commit(Entry { record: "later".into(), ..far(101, Stage::Noted) });
    rig.pay(30..60);
    assert!(rig.log.0.table().index.len() < 20);
    for _ in 0..60 {
        rig.now.wall += MINUTE;
        rig.run_for(MINUTE);
    }
    let record = |number| rig.log.get(&key(number)).unwrap().map(|it| it.0.record);
    assert_eq!(
        [0, 100, 101].map(record),
        [None, Some(far(100, Stage::Ended).record), Some("later".into())]
    );
}
