mod follow;
mod releases;

use std::time::{Duration, UNIX_EPOCH};

use serde_json::Value;
use tempfile::TempDir;
use tessa_clock::Wall;

use super::*;
use crate::log::{self, Entry, Folder, Log, Now, Setup, Writer, sim::SimDisk};
use crate::settle::{Content, Key, Record, State};

/// A log, and how many payments it has.
struct Payer {
    log: Log,
    writer: Writer,
    payments: usize,
}

impl Payer {
    fn on(disk: impl log::Disk) -> Payer {
        let (log, writer) = Log::open(disk, Setup::seeded(1)).unwrap();
        Payer { log, writer, payments: 0 }
    }

    fn put(&mut self, name: &str, state: State, stage: Stage) {
        let address = "1-1,127.0.0.1:4000/0".parse().unwrap();
        let [time, opened, deadline, voided] = [Wall(0); 4];
        let (from, to, content) = (address, vec![address], Some(Content::of("", b"payment")));
        let (key, bound, reason, route) = (Key::sent(name), None, None, None);
        let record = Record {
            plan: None,
            answer: None,
            client: None,
            marks: Default::default(),
            name: None,
            key,
            state,
            time,
            opened,
            deadline,
            voided,
            from,
            to,
            bound,
            content,
            reason,
            route,
        };
        let key = log::Key { from: None, text: name.to_owned().into() };
        let (member, deadline, record) = (address.isd_as, UNIX_EPOCH, record.encode());
        self.log.put(Entry { key, member, deadline, stage, kept_since: None, record });
    }

    fn commit(&mut self, wall: Duration) {
        (0..2).for_each(|_| {
            self.writer.step(Now { running: Duration::ZERO, wall: UNIX_EPOCH + wall })
        });
    }

    fn pay(&mut self, count: usize) {
        for number in self.payments..self.payments + count {
            self.put(&number.to_string(), State::Bound, Stage::Open);
            self.put(&number.to_string(), State::Acknowledged, Stage::Ended);
        }
        self.payments += count;
        self.commit(Duration::ZERO);
    }
}

fn column(text: &str, name: &str) -> Vec<String> {
    let read = |line| serde_json::from_str::<Value>(line).unwrap_or_else(|_| panic!("{line:?}"));
    text.lines().map(|line| read(line)[name].as_str().unwrap().to_owned()).collect()
}

#[test]
fn a_try_is_printed_once_and_followed_twice_if_it_settles_late() {
    let folder = TempDir::new().unwrap();
    let mut payer = Payer::on(Folder::lock(folder.path()).unwrap());
    ["late", "never"].iter().for_each(|name| payer.put(name, State::Bound, Stage::Open));
    payer.log.count_refusal(400);
    payer.commit(Duration::from_secs(3));
    payer.put("late", State::Acknowledged, Stage::Ended);
    payer.put("late", State::Acknowledged, Stage::Noted);
    payer.commit(Duration::from_secs(4));

    let [mut tries, mut refusals] = [Vec::new(), Vec::new()];
    let logs = || vec![History::of_folder(Folder::unlocked(folder.path()).unwrap()).unwrap()];
    print_tries(logs(), &mut tries).unwrap();
    print_refusals(logs(), &mut refusals).unwrap();
    let tries = String::from_utf8(tries).unwrap();
    assert_eq!(column(&tries, "key"), ["late", "never"]);
    assert_eq!(column(&tries, "outcome"), ["acknowledged", "unknown"]);
    assert!(refusals.ends_with(b"\"status\":400,\"refused\":1}\n"));

    let mut followed = Vec::new();
    Follower::after(None).print(Folder::unlocked(folder.path()).unwrap(), &mut followed).unwrap();
    let followed = String::from_utf8(followed).unwrap();
    assert_eq!(column(&followed, "key"), ["late", "never", "late"]);
    assert_eq!(column(&followed, "outcome"), ["unknown", "unknown", "acknowledged"]);
}
