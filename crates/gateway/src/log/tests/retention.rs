//! What the keeper must leave alone, whatever the clocks do.

use super::*;

fn rig(disk: &SimDisk) -> Rig {
    Rig::with(disk, Limits { keep: 10 * MINUTE, ..Limits::tiny() })
}

/// As a log whose index does not reach its disk.
fn unspilled() -> Limits {
    Limits { max_kept: 170, spill_records: u64::MAX, ..Limits::tiny() }
}

fn pass(rig: &mut Rig, minutes: u32) {
    for _ in 0..minutes {
        rig.now.wall += MINUTE;
        rig.run_for(MINUTE);
    }
}

#[test]
fn a_clock_that_passes_a_deadline_does_not_shorten_its_keys_retention() {
    let mut rig = rig(&SimDisk::new(1));
    rig.commit(Entry { deadline: epoch() + 60 * MINUTE, ..entry(0, Stage::Ended) });
    rig.now.wall += 120 * MINUTE;
    pass(&mut rig, 70);
    assert!(rig.stage(0).is_some());
    pass(&mut rig, 30);
    assert_eq!(rig.stage(0), None);
}

#[test]
fn a_time_from_a_wrong_clock_raises_no_horizon_before_it_has_come() {
    for from in [None, Some(BANK)] {
        let (mut rig, deadline) = (rig(&SimDisk::new(1)), epoch() + 100 * MINUTE);
        rig.now.wall = deadline;
        rig.commit(Entry { deadline, key: Key { from, ..key(0) }, ..entry(0, Stage::Ended) });
        rig.now.wall = epoch();
        pass(&mut rig, 90);
        assert_eq!(rig.log.horizon(from), UNIX_EPOCH);
        pass(&mut rig, 30);
        assert_eq!(rig.log.horizon(from), deadline);
    }
}

/// DS-3.
#[test]
fn a_full_log_refuses_its_largest_member_and_forgets_no_key_before_keep() {
    let disk = SimDisk::new(1);
    let limits = Limits { keep: 100 * MINUTE, ..unspilled() };
    let mut rig = Rig::with(&disk, limits.clone());
    rig.pay(0..160);
    rig.commit(Entry { member: OTHER_BANK, ..entry(160, Stage::Ended) });
    for minute in 1..=100 {
        pass(&mut rig, 1);
        if minute == 50 {
            let wall = rig.now.wall;
            rig = Rig::with(&disk, limits.clone());
            rig.now.wall = wall;
        }
        assert!((0..=160).all(|it| rig.stage(it).is_some()), "after {minute} minutes");
        let admitted = [BANK, OTHER_BANK].map(|it| rig.log.admit(it));
        assert_eq!(admitted, [Err(NoRoom::Kept(BANK)), Ok(())], "after {minute} minutes");
    }
    // The restart has set the running time back, to the start of the last segment.
    pass(&mut rig, 70);
    assert_eq!([0, 160].map(|it| rig.stage(it)), [None, None]);
    assert_eq!((rig.log.admit(BANK), rig.log.trouble()), (Ok(()), None));
}

#[test]
fn a_log_raises_an_alarm_while_a_quarter_of_its_room_for_keys_is_left() {
    let mut rig = Rig::with(&SimDisk::new(1), unspilled());
    rig.pay(0..119);
    assert_eq!(rig.log.trouble(), None);
    rig.pay([119]);
    let alarm = rig.log.trouble().expect("there is no alarm");
    assert!(["75%", "index", &BANK.to_string()].iter().all(|it| alarm.contains(it)), "{alarm}");
    rig.pay(120..159);
    assert_eq!(rig.log.admit(BANK), Ok(()));
    rig.pay([159]);
    assert!(rig.log.trouble().unwrap().starts_with("new payments are refused"));
}

#[test]
fn a_log_with_too_many_files_refuses_every_member_and_says_why() {
    let rig = rig(&SimDisk::new(1));
    let first = rig.log.0.table().segments[0];
    let most = index::MAX_SEGMENTS as usize / 2;
    for (files, admitted) in [(most, Ok(())), (most + 1, Err(NoRoom::Segments))] {
        rig.log.0.table().segments.resize(files, first);
        assert_eq!([BANK, OTHER_BANK].map(|it| rig.log.admit(it)), [admitted.clone(), admitted]);
    }
    assert!(rig.log.trouble().unwrap().contains("too many files"));
}

#[test]
fn a_full_log_keeps_a_key_whose_time_is_from_a_wrong_clock() {
    let mut rig =
        Rig::with(&SimDisk::new(1), Limits { keep: 10 * MINUTE, max_kept: 1, ..Limits::tiny() });
    let key = Key { from: Some(BANK), ..key(0) };
    let deadline = epoch() + 1000 * MINUTE;
    rig.commit(Entry { deadline, key: key.clone(), ..entry(0, Stage::Ended) });
    pass(&mut rig, 90);
    assert!(rig.log.get(&key).unwrap().is_some());
    assert_eq!(rig.log.horizon(key.from), UNIX_EPOCH);
}

#[test]
fn a_time_that_release_0_4_forgot_ahead_still_counts_as_forgotten() {
    let (disk, wrong) = (SimDisk::new(1), epoch() + 1000 * MINUTE);
    rig(&disk).pay([0]);
    let ahead = format!(r#"[["{BANK}",{}]]"#, entry::millis(wrong) / 60_000);
    let ahead = serde_json::from_str(&ahead).unwrap();
    head::Head { ahead, ..head::Head::read(&disk).unwrap().unwrap() }.write(&disk).unwrap();
    let mut running = rig(&disk);
    pass(&mut running, 90);
    assert_eq!(running.stage(0), None);
    for log in [running.log, rig(&disk).log] {
        let times = [wrong - MINUTE, wrong, wrong + MINUTE];
        assert_eq!(times.map(|it| log.has_forgotten_ahead(BANK, it)), [false, true, false]);
    }
}

#[test]
fn an_open_try_from_a_backup_stays_inherited_however_long_the_start_takes() {
    let disk = SimDisk::new(1);
    rig(&disk).commit(entry(0, Stage::Open));
    let limits = Limits { keep: 10 * MINUTE, ..Limits::tiny() };
    let setup = Setup { new_id: true, limits, ..Setup::seeded(2) };
    let mut restored = Rig::open(disk.backup(), setup).unwrap();
    restored.pay([1]);
    pass(&mut restored, 30);
    assert_eq!(restored.log.open_entries(), [(entry(0, Stage::Open), restored.log.inherited())]);
}

#[test]
fn a_key_that_ends_many_times_takes_the_room_of_one() {
    let (disk, limits) = (SimDisk::new(1), Limits { keep: 10 * MINUTE, ..Limits::default() });
    let (mut rig, kept) =
        (Rig::with(&disk, limits.clone()), |it: &Rig| it.log.0.table().kept.total);
    for _ in 0..11 {
        rig.pay(0..20);
        rig.commit(entry(0, Stage::Noted));
    }
    assert_eq!(kept(&rig), 20);
    rig.pay([20]);
    pass(&mut rig, 100);
    assert_eq!((rig.stage(0), kept(&rig)), (None, 0));
    (0..11).for_each(|_| rig.pay(0..20));
    let mut restarted = Rig::with(&disk, limits);
    restarted.step();
    // The last group is written again, into a new segment.
    assert!((20..=21).contains(&kept(&restarted)), "{}", kept(&restarted));
}

/// One segment has so many keys that are final, and are kept until `minutes` from now.
fn with_lasting_keys(keys: u32, minutes: u32) -> Rig {
    let mut rig = Rig::with(&SimDisk::new(1), Limits { keep: 10 * MINUTE, ..Limits::default() });
    for number in 0..keys {
        rig.commit(Entry { deadline: epoch() + minutes * MINUTE, ..entry(number, Stage::Ended) });
    }
    rig
}

#[test]
fn an_idle_log_writes_no_key_again_however_many_it_keeps() {
    for keys in [100, 1000] {
        let mut rig = with_lasting_keys(keys, 300);
        pass(&mut rig, 300);
        assert!((0..keys).all(|it| rig.stage(it).is_some()));
        pass(&mut rig, 100);
        assert!((0..keys).all(|it| rig.stage(it).is_none()));
        assert_eq!(rig.log.0.table().last, u64::from(keys));
    }
}

#[test]
fn keys_that_last_for_years_hold_up_others_only_until_those_have_paid_for_them() {
    let mut rig = with_lasting_keys(100, 1_000_000);
    pass(&mut rig, 100);
    rig.pay(100..300);
    pass(&mut rig, 100);
    assert!(rig.stage(100).is_some());
    rig.pay(300..500);
    let given = rig.log.0.table().last;
    pass(&mut rig, 100);
    assert_eq!([100, 299].map(|it| rig.stage(it)), [None, None]);
    assert!((0..100).all(|it| rig.stage(it).is_some()));
    assert!(rig.log.0.table().last <= given + 100);
}
