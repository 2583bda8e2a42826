//! Audit files that are ahead of a restored log, or behind it.

use super::*;

impl Payer {
    pub(super) fn restored(disk: SimDisk, payments: usize) -> Payer {
        let (log, writer) = Log::open(disk, Setup { new_id: true, ..Setup::seeded(2) }).unwrap();
        Payer { log, writer, payments }
    }
}

#[test]
fn a_restored_file_goes_on_from_its_own_last_line() {
    for lost_bytes in [0, 100, 500] {
        let disk = SimDisk::new(1);
        let mut rig = Rig::on(disk.clone());
        let mut copy = rig.open().unwrap();
        rig.payer.pay(4);
        copy.add_batch().and_then(|()| copy.sync()).unwrap();
        let text = fs::read(rig.path()).unwrap();

        let mut restored = Rig { payer: Payer::restored(disk.backup(), 4), ..Rig::new() };
        fs::write(restored.path(), &text[..text.len() - lost_bytes]).unwrap();
        restored.payer.pay(1);
        restored.open().unwrap().add_batch().unwrap();
        restored.check(&format!("{lost_bytes} bytes lost"));
    }
}

#[test]
fn so_does_one_that_is_rotated_before_its_next_line() {
    for lost_bytes in [100, 500] {
        let mut rig = Rig::new();
        let mut copy = rig.open().unwrap();
        rig.payer.pay(4);
        copy.add_batch().and_then(|()| copy.sync()).unwrap();
        let text = fs::read(rig.path()).unwrap();
        fs::write(rig.path(), &text[..text.len() - lost_bytes]).unwrap();
        fs::rename(rig.path(), rig.path().with_extension("1")).unwrap();
        copy.reopen().and_then(|()| copy.add_batch()).unwrap();
        rig.check(&format!("{lost_bytes} bytes lost"));
    }
}

#[test]
fn records_that_were_moved_away_are_not_skipped_in_silence() {
    let disk = SimDisk::new(1);
    let mut rig = Rig::on(disk.clone());
    rig.payer.pay(1);
    let mut copy = rig.open().unwrap();
    copy.add_batch().and_then(|()| copy.sync()).unwrap();
    drop(copy);
    // It runs without the file for a while.
    rig.payer = Payer { payments: 1, ..Payer::on(disk.clone()) };
    rig.payer.pay(2);
    for days in [10, 20] {
        rig.payer
            .writer
            .step(Now { running: Duration::from_secs(days * 86_400), wall: UNIX_EPOCH });
    }
    let disk: &dyn log::Disk = &disk;
    disk.list()
        .unwrap()
        .iter()
        .filter(|it| it.ends_with(".audit"))
        .for_each(|it| disk.remove(it).unwrap());
    let mut copy = rig.open().unwrap();
    copy.add_batch().unwrap();
    assert_eq!((copy.skipped(), copy.written()), (Some(3..=6), 6));
}

#[test]
fn a_restored_log_leaves_out_no_line_for_one_that_the_original_has_copied() {
    for rotations in 0..3 {
        let disk = SimDisk::new(1);
        let mut rig = Rig::on(disk.clone());
        let mut copy = rig.open().unwrap();
        (0..3).for_each(|key| rig.payer.put(&key.to_string(), State::Bound, Stage::Open));
        rig.payer.commit(Duration::ZERO);
        copy.add_batch().unwrap();
        let backup = disk.backup();
        rig.payer.pay(2);
        for number in 0..rotations {
            fs::rename(rig.path(), rig.folders[1].path().join(number.to_string())).unwrap();
            copy.reopen().and_then(|()| copy.add_batch()).unwrap();
        }
        copy.add_batch().unwrap();
        drop(copy);

        let original = std::mem::replace(&mut rig.payer, Payer::restored(backup, 0));
        let mut copy = rig.open().unwrap();
        rig.payer.pay(4);
        copy.add_batch().unwrap();
        drop(copy);
        rig.open().unwrap().add_batch().unwrap();
        for payer in [&original, &rig.payer] {
            let (text, id) = (rig.text(), payer.log.id().to_string());
            let own: String = text.split_inclusive('\n').filter(|it| it.contains(&id)).collect();
            payer.check(&own, &format!("{rotations} rotations"));
        }
    }
}
