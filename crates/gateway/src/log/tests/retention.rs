//! What the keeper must leave alone, whatever the clocks do.

use super::*;

fn rig(disk: &SimDisk) -> Rig {
    Rig::with(disk, Limits { keep: 10 * MINUTE, ..Limits::tiny() })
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

#[test]
fn nor_does_it_in_a_crowded_log_which_must_forget_it() {
    let (disk, wrong) = (SimDisk::new(1), epoch() + 1000 * MINUTE);
    let limits = Limits { kept: 0, ..Limits::tiny() };
    let mut rig = Rig::with(&disk, limits.clone());
    let key = Key { from: Some(BANK), ..key(0) };
    rig.commit(Entry { deadline: wrong, key: key.clone(), ..entry(0, Stage::Ended) });
    pass(&mut rig, 90);
    for log in [rig.log, Rig::with(&disk, limits).log] {
        assert_eq!((log.get(&key).unwrap(), log.horizon(key.from)), (None, epoch()));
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
