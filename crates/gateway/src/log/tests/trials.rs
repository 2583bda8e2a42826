//! Seeded runs through crashes, torn writes, failed syncs and full disks.

use std::collections::HashMap;

use super::*;

const KEYS: u32 = 40;

/// All that the log must have, and all that it may have.
#[derive(Default)]
struct Model {
    records: Vec<Item>,
    durable: Seq,
    /// What earlier lives had written. A tail that one start did not see is ruled out only by the next
    /// record that becomes durable; until then, nothing has been done on the strength of its absence.
    earlier: Vec<Vec<Item>>,
}

impl Model {
    /// Takes in what the log has queued by itself.
    fn follow(&mut self, log: &Log) {
        let table = log.0.table();
        for queued in &table.queue {
            if queued.seq > self.records.len() as u64 {
                self.records.push(queued.item.clone());
            }
        }
        assert_eq!(table.last, self.records.len() as u64);
        if table.durable > self.durable {
            (self.durable, self.earlier) = (table.durable, Vec::new());
        }
    }

    fn restart(&mut self, log: &Log, disk: &SimDisk) {
        let found = all(History::of_folder(disk.clone()).unwrap()).unwrap();
        let found: Vec<_> = found.into_iter().map(|stored| stored.item).collect();
        assert!(found.len() as u64 >= self.durable, "a durable record is lost");
        assert_eq!(log.0.table().last, found.len() as u64);
        self.earlier.push(std::mem::replace(&mut self.records, found));
        assert!(self.earlier.iter().any(|written| written.starts_with(&self.records)));
    }

    fn check(&self, log: &Log, disk: &SimDisk) {
        let entries = self.records.iter().zip(1..).filter_map(|(item, seq)| match item {
            Item::Entry(entry, _) => Some((entry.key.clone(), (entry.clone(), seq))),
            Item::Refusals(_) => None,
        });
        let last: HashMap<_, _> = entries.collect();
        for key in (0..KEYS).map(key) {
            match (log.get(&key).unwrap(), last.get(&key)) {
                (None, Some((entry, _))) => {
                    assert!(entry.stage != Stage::Open && entry.deadline <= log.horizon(None));
                }
                (found, expected) => assert_eq!(found.as_ref(), expected),
            }
        }
        let open = last.values().filter(|(entry, _)| entry.stage == Stage::Open);
        assert_eq!(log.open_entries().len(), open.count());
        let history = all(History::of_folder(disk.clone()).unwrap()).unwrap();
        assert!(history.len() as u64 >= self.durable && history.len() <= self.records.len());
        assert!(history.iter().zip(&self.records).all(|(found, item)| found.item == *item));
    }
}

/// Returns whether keys were forgotten.
fn trial(seed: u64) -> bool {
    let (mut rng, disk, mut model) =
        (fastrand::Rng::with_seed(seed), SimDisk::new(seed), Model::default());
    let limits = Limits { keep: 10 * MINUTE, ..Limits::tiny() };
    let (mut wall, mut has_forgotten) = (epoch(), false);
    for _ in 0..12 {
        let setup = Setup { limits: limits.clone(), ..Setup::seeded(seed) };
        let (log, mut writer) = Log::open(disk.clone(), setup).expect("a crash is no damage");
        model.restart(&log, &disk);
        model.check(&log, &disk);
        let mut running = Duration::ZERO;
        let steps = if rng.bool() { rng.u32(..4) } else { rng.u32(..40) };
        for step in 0..steps {
            for _ in 0..rng.u32(..4) {
                let stage = [Stage::Open, Stage::Ended, Stage::Noted][rng.usize(..3)];
                let record = std::iter::repeat_with(|| rng.u8(..2)).take(step as usize * 13);
                let record = record.collect();
                log.put(Entry { record, deadline: wall, ..entry(rng.u32(..KEYS), stage) });
            }
            match rng.u32(..24) {
                0 | 1 => disk.fail_syncs(rng.u32(1..4)),
                2 => disk.set_full(true),
                3..6 => disk.set_full(false),
                6 => log.count_refusal(400),
                _ => {}
            }
            if step + 1 == steps && rng.bool() {
                disk.crash_after(rng.u32(..14));
            }
            let time = Duration::from_secs(if rng.u8(..6) == 0 { 300 } else { 1 });
            (running, wall) = (running + time, wall + time);
            model.follow(&log);
            writer.step(Now { running, wall });
            model.follow(&log);
        }
        model.check(&log, &disk);
        has_forgotten |= log.horizon(None) > UNIX_EPOCH;
        if rng.bool() { disk.kill() } else { disk.power_cut() }
    }
    has_forgotten
}

#[test]
fn what_was_durable_stays_and_only_a_tail_is_lost() {
    let seeds = std::env::var("TESSA_SEEDS").unwrap_or("0..200".into());
    let (first, end) = seeds.split_once("..").expect("TESSA_SEEDS is FIRST..END");
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    let run = |&seed: &u64| {
        std::panic::catch_unwind(|| trial(seed)).unwrap_or_else(|_| panic!("seed {seed}"))
    };
    assert!(seeds.clone().filter(run).count() >= seeds.count() / 2, "too few trials forgot keys");
}
