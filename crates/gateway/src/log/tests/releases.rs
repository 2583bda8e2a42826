//! Logs that gateways of earlier commits wrote, less the zeros at their ends. Those of 4f7809c1 and 7ac72b3e were killed.
//! `tries.jsonl` is what each commit's `tessa gateway audit` printed.

use std::fs;
use std::path::Path;

use tempfile::TempDir;

use super::*;
use crate::audit::{print_tries, record_of};
use crate::bodies::{self, Bodies};
use crate::log::head::Head;
use crate::settle::{Content, Record, State};

/// A host's folder with that log, as if it had been written there. Returns its open keys.
async fn upgrade(name: &str, host: &TempDir, port: u16) -> (Rig, Vec<Record>) {
    let from = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/log/tests").join(name);
    let to = host.path().join("data/payments/1");
    fs::create_dir_all(&to).unwrap();
    for file in fs::read_dir(&from).unwrap().map(Result::unwrap) {
        fs::write(to.join(file.file_name()), fs::read(file.path()).unwrap()).unwrap();
    }
    let disk = Folder::unlocked(&to).unwrap();
    let head = Head { is_tagged: false, ..Head::read(&disk).unwrap().unwrap() };
    head.write(&disk).unwrap();

    let place =
        Place { host: host.path(), state: None, is_new: false, is_copy: false, is_joining: false };
    let folder = place.find().await.unwrap().unwrap();
    assert_eq!(place.last_owner(false).unwrap().unwrap().bind.port(), port + 1);
    let setup =
        || Setup { member: head.member.or(Some(BANK)), ..Setup::new(Limits::default(), false) };
    drop(Log::open(folder, setup()).unwrap());
    let (log, writer) = Log::open(disk, setup()).unwrap();
    let mut rig = Rig { log, writer, now: Now { running: Duration::ZERO, wall: UNIX_EPOCH } };
    rig.step();
    assert_eq!((rig.log.id(), rig.log.inherited()), (head.id, head.inherited));
    assert_eq!(Head::read(rig.log.disk()).unwrap().unwrap().version, 2);
    let mut tries = Vec::new();
    print_tries(vec![History::of_folder(Folder::unlocked(&to).unwrap()).unwrap()], &mut tries)
        .unwrap();
    assert_eq!(
        String::from_utf8(tries).unwrap(),
        fs::read_to_string(from.join("tries.jsonl")).unwrap()
    );
    let open =
        rig.log.open_entries().iter().map(|(it, seq)| record_of(*seq, it).unwrap()).collect();
    (rig, open)
}

fn has_answers(rig: &Rig, from: Option<IsdAs>) -> bool {
    ["paid", "rejected"].into_iter().all(|text| {
        let (entry, seq) = rig.log.get(&Key { from, text: text.into() }).unwrap().unwrap();
        record_of(seq, &entry).unwrap().answer.is_some()
    })
}

#[tokio::test]
async fn a_payers_log_opens_with_its_open_keys_and_stored_messages() {
    let host = TempDir::new().unwrap();
    let (rig, open) = upgrade("4f7809c1/payer", &host, 22000).await;
    check_stored_messages(&rig, &open);
}

fn check_stored_messages(rig: &Rig, open: &[Record]) {
    assert!(open.iter().map(|it| &*it.key.name).eq(["open", "stored-1", "stored-2"]));
    assert_eq!(open[2].awaited(), Some(&open[1].key));
    assert!(has_answers(rig, None));
    let kept = open.iter().filter_map(|it| Some((BANK, it.kept()?.place)));
    let bodies = Bodies::open(&rig.log, bodies::Limits::default(), kept).unwrap();
    for record in &open[1..] {
        let (kept, content) = (record.kept().unwrap(), record.content.unwrap());
        let body = bodies.read(kept.place, content.bytes).unwrap();
        assert_eq!(body, format!("body of {}", record.key.name));
        assert_eq!(Content::of(&kept.kind, &body), content);
    }
}

#[tokio::test]
async fn its_keys_are_kept_for_a_week_longer() {
    let host = TempDir::new().unwrap();
    let (mut rig, _) = upgrade("4f7809c1/payer", &host, 22000).await;
    for (days, is_known) in [(11, true), (2, false)] {
        (0..days * 24).for_each(|_| rig.run_for(60 * MINUTE));
        rig.now.wall = UNIX_EPOCH + 100 * 365 * 24 * 60 * MINUTE;
        (0..5).for_each(|_| rig.run_for(MINUTE));
        assert_eq!(
            rig.log.get(&Key { from: None, text: "paid".into() }).unwrap().is_some(),
            is_known
        );
    }
}

#[tokio::test]
async fn a_payees_log_opens_with_its_open_key() {
    let host = TempDir::new().unwrap();
    let (rig, open) = upgrade("4f7809c1/payee", &host, 22003).await;
    assert!(open.iter().map(|it| &*it.key.name).eq(["open"]));
    assert!(has_answers(&rig, open[0].key.member));
    assert_eq!(open[0].marks.latest, crate::settle::EVERY_TRY);
}

#[tokio::test]
async fn records_of_version_2_keep_their_marks() {
    let hosts = [(); 2].map(|()| TempDir::new().unwrap());
    let (payer, open) = upgrade("7f9b182a/payer", &hosts[0], 22000).await;
    let [held] = Vec::from_iter(open.iter().filter(|it| it.is_held()))[..] else { panic!() };
    assert!(open.len() == 2 && payer.log.has_predecessor());
    assert!(held.encode()[0] > 2, "a build that cannot hold a message would send it");

    let (payee, open) = upgrade("7f9b182a/payee", &hosts[1], 22003).await;
    let is_operators = ["rejected", "settled"].map(|text| {
        let key = Key { from: open[0].key.member, text: text.into() };
        let (entry, seq) = payee.log.get(&key).unwrap().unwrap();
        record_of(seq, &entry).unwrap().marks.is_operators
    });
    assert_eq!(is_operators, [false, true]);
    assert!(has_answers(&payer, None) && has_answers(&payee, open[0].key.member));
}

fn states<const N: usize>(rig: &Rig, from: Option<IsdAs>, keys: [&'static str; N]) -> [State; N] {
    keys.map(|text| {
        let (entry, seq) = rig.log.get(&Key { from, text: text.into() }).unwrap().unwrap();
        let record = record_of(seq, &entry).unwrap();
        assert_eq!(record.marks.run, 0, "no later run has seen all of {text}");
        record.state
    })
}

#[tokio::test]
async fn the_logs_of_release_0_4_open_whole() {
    use State::*;
    let hosts = [(); 2].map(|()| TempDir::new().unwrap());
    let (payer, open) = upgrade("7ac72b3e/payer", &hosts[0], 22000).await;
    check_stored_messages(&payer, &open);
    assert_eq!(
        states(&payer, None, ["paid", "rejected", "open"]),
        [Acknowledged, Rejected(422), Bound]
    );
    assert_eq!(states(&payer, None, ["busy", "settled", "voided", "withdrawn"]), [Void; 4]);
    let id = "914d17c678aa45da8c1d037b5be81cb8".parse::<LogId>().unwrap();
    assert!(id.is_same_log(payer.log.run_id()) && id != payer.log.run_id());

    let (payee, open) = upgrade("7ac72b3e/payee", &hosts[1], 22003).await;
    assert!(open.iter().map(|it| &*it.key.name).eq(["open"]));
    assert_eq!(
        states(&payee, open[0].key.member, ["paid", "rejected", "open", "busy", "settled"]),
        [Acknowledged, Rejected(422), Handed, Returned, Void]
    );
    assert!(has_answers(&payee, open[0].key.member));
}

/// Git keeps no extended attributes, so the file `attribute` has the name of the one that the folder had.
#[test]
fn the_tag_that_a_log_of_version_1_had_is_read() {
    let from = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/log/tests/4f7809c1/quoted");
    let folder = TempDir::new().unwrap();
    for name in ["head", "0000000001.log"] {
        fs::copy(from.join(name), folder.path().join(name)).unwrap();
    }
    let disk = Folder::unlocked(folder.path()).unwrap();
    let head = Head::read(&disk).unwrap().unwrap();
    head.write(&disk).unwrap();
    let (name, flags) =
        (fs::read_to_string(from.join("attribute")).unwrap(), rustix::fs::XattrFlags::empty());
    let has_attribute = rustix::fs::setxattr(folder.path(), name.trim(), &[], flags).is_ok();
    assert_eq!(head.tagged(&disk).unwrap(), Some(if has_attribute { 4 } else { 0 }));
    let (log, _) = Log::open(disk, Setup::seeded(1)).unwrap();
    assert_eq!((log.id(), log.durable()), (head.id, 4));
}

#[test]
fn a_restore_before_the_upgrade_is_noticed_as_it_was_then() {
    let folder = TempDir::new().unwrap();
    let disk = Folder::unlocked(folder.path()).unwrap();
    let head = Head { version: 1, ..Head::new(LogId([1; 16]), [2; 16]) };
    head.write(&disk).unwrap();
    let (name, flags) = (format!("user.tessa.{}.1", head.id), rustix::fs::XattrFlags::empty());
    let has_attribute = rustix::fs::setxattr(folder.path(), name, &[], flags).is_ok();
    assert_eq!(
        matches!(Log::open(disk, Setup::seeded(1)), Err(LogError::Copied(_))),
        has_attribute
    );
}
