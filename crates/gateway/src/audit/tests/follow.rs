//! A follower prints each line once, or says why it cannot.

use super::*;
use crate::log::Disk;

fn print(follower: &mut Follower, disk: &SimDisk) -> Result<String, AuditError> {
    let mut text = Vec::new();
    follower.print(disk.clone(), &mut text).map(|_| String::from_utf8(text).unwrap())
}

/// A new follower, after the last of these lines.
fn after(text: &str) -> Follower {
    Follower::after(column(text, "position").last().map(|it| it.parse().unwrap()))
}

/// One that has printed all that there is, and one that is started after its last line.
fn followers(disk: &SimDisk) -> [Follower; 2] {
    let mut running = after("");
    let text = print(&mut running, disk).unwrap();
    [running, after(&text)]
}

impl Payer {
    /// Returns the names of all files that may then be moved away.
    fn forget(&mut self, disk: &SimDisk, day: u64) -> Vec<String> {
        for days in [day, day + 10] {
            self.writer.step(Now { running: Duration::from_secs(days * 86_400), wall: UNIX_EPOCH });
        }
        let mut names = disk.list().unwrap();
        names.retain(|it| it.ends_with(".audit"));
        names.sort();
        names
    }
}

#[test]
fn crashes_of_the_gateway_and_of_the_follower_neither_repeat_nor_lose_a_line() {
    for seed in 0..300 {
        let (mut rng, disk) = (fastrand::Rng::with_seed(seed), SimDisk::new(seed));
        let (mut payer, mut follower, mut text) =
            (Payer::on(disk.clone()), after(""), String::new());
        for second in 0..20 {
            let crashes = rng.bool();
            if crashes {
                disk.crash_after(rng.u32(..12));
            }
            for n in 0..rng.u32(1..20) {
                payer.put(&format!("{second}-{n}"), State::Acknowledged, Stage::Ended);
            }
            payer.writer.step(Now {
                running: Duration::ZERO,
                wall: UNIX_EPOCH + Duration::from_secs(second),
            });
            if crashes {
                disk.kill();
            }
            text += &print(&mut follower, &disk).unwrap();
            if crashes {
                rng.bool().then(|| disk.power_cut());
                payer = Payer::on(disk.clone());
                payer.commit(Duration::from_secs(100 + second));
            }
            if rng.bool() {
                follower = after(&text);
            }
        }
        text += &print(&mut follower, &disk).unwrap();
        let mut all = Vec::new();
        print_tries(vec![History::of_folder(disk).unwrap()], &mut all).unwrap();
        assert_eq!(column(&text, "id"), column(str::from_utf8(&all).unwrap(), "id"), "seed {seed}");
    }
}

/// Two logs with one id and the same beginning are one whose disk has gone back.
#[test]
fn a_position_is_refused_by_another_history_however_far_that_has_grown() {
    for payments in 0..6 {
        let disks = [1, 2].map(SimDisk::new);
        let [mut original, mut other] = disks.clone().map(Payer::on);
        original.pay(2);
        other.pay(2);
        let shared = print(&mut after(""), &disks[0]).unwrap();
        original.pay(2);
        // Even the records are the same, but for when they were written.
        for number in 2..2 + payments {
            other.put(&number.to_string(), State::Bound, Stage::Open);
            other.put(&number.to_string(), State::Acknowledged, Stage::Ended);
        }
        other.commit(Duration::from_millis(1));
        other.log.count_refusal(400);
        other.forget(&disks[1], 1);
        for mut follower in followers(&disks[0]) {
            let printed = print(&mut follower, &disks[1]);
            assert!(matches!(printed, Err(AuditError::Diverged)), "{payments}: {printed:?}");
        }
        assert_eq!(print(&mut after(&shared), &disks[1]).unwrap().lines().count(), payments);
    }
}

#[test]
fn a_position_from_before_a_restore_is_refused_and_told_where_to_go_on_if_the_copy_has_it() {
    let disk = SimDisk::new(1);
    let mut payer = Payer::on(disk.clone());
    payer.pay(2);
    let (behind, copy) = (followers(&disk), disk.backup());
    payer.pay(2);
    let (log, writer) =
        Log::open(copy.clone(), Setup { new_id: true, ..Setup::seeded(2) }).unwrap();
    Payer { log, writer, payments: 7 }.pay(3);
    for mut follower in followers(&disk) {
        assert!(matches!(print(&mut follower, &copy), Err(AuditError::Diverged)));
    }
    for mut follower in behind {
        let Err(AuditError::Restored(next)) = print(&mut follower, &copy) else { panic!() };
        let text = print(&mut Follower::after(Some(next)), &copy).unwrap();
        assert_eq!(column(&text, "key"), ["7", "8", "9"]);
    }
}

#[test]
fn records_that_were_moved_away_are_not_skipped_in_silence() {
    for moved in [0..1, 1..2, 0..2] {
        let disk = SimDisk::new(1);
        let mut payer = Payer::on(disk.clone());
        payer.pay(1);
        let followers = followers(&disk);
        payer.pay(1);
        payer.forget(&disk, 10);
        payer.pay(1);
        let names = payer.forget(&disk, 30);
        payer.pay(1);
        for mut follower in followers {
            let (names, mut text) = (&names[moved.clone()], Vec::new());
            names.iter().for_each(|it| disk.rename(it, &format!("{it}.away")).unwrap());
            let why = follower.print(disk.clone(), &mut text).unwrap_err().to_string();
            assert!(why.contains("put"), "{why}");
            names.iter().for_each(|it| disk.rename(&format!("{it}.away"), it).unwrap());
            let text = String::from_utf8(text).unwrap() + &print(&mut follower, &disk).unwrap();
            assert_eq!(column(&text, "key"), ["1", "2", "3"]);
        }
    }
}

#[test]
fn only_a_follower_that_has_seen_its_last_record_goes_on_without_it() {
    let disk = SimDisk::new(1);
    let mut payer = Payer::on(disk.clone());
    payer.pay(1);
    let [mut running, mut new] = followers(&disk);
    payer.forget(&disk, 10).iter().for_each(|it| disk.remove(it).unwrap());
    payer.pay(1);
    assert_eq!(column(&print(&mut running, &disk).unwrap(), "key"), ["1"]);
    assert!(matches!(print(&mut new, &disk), Err(AuditError::MovedAway { from: 2, to: 2 })));
    assert_eq!(after("").print(disk, &mut Vec::new()).unwrap(), 2);
}
