//! Files that the releases themselves wrote. Those of 0.2 and 0.3 were killed. Logs are kept without the zeros
//! at their ends, and `0.3.whole.jsonl` is what 0.3 made of its files at its next start.

use std::fs;
use std::path::Path;

use super::*;

fn printed(path: &Path) -> String {
    let mut text = Vec::new();
    print_file(path, &mut text).unwrap();
    String::from_utf8(text).unwrap()
}

/// Also if so many bytes at the end of the file, past its last mark, are `lost`.
fn are_read_whole(audit: &str, log: &[u8], trail: Option<&[u8]>, lost: &[usize], whole: &str) {
    for lost in lost {
        let folder = TempDir::new().unwrap();
        let (path, kept) = (folder.path().join("audit"), &audit[..audit.len() - lost]);
        fs::write(&path, kept).unwrap();
        fs::write(path.with_added_extension("wal"), log).unwrap();
        let trails = release_0_3::trail::path_of(&path).unwrap();
        trail.iter().for_each(|trail| fs::write(&trails, trail).unwrap());
        let text = printed(&path);
        _ = fs::remove_file(trails);
        assert_eq!(text, whole, "less {lost} bytes");
        assert_eq!(fs::read_to_string(path).unwrap(), kept);
    }
}

#[test]
fn the_files_of_release_0_2_are_read_whole() {
    let (audit, log) = (include_str!("0.2.jsonl"), include_str!("0.2.jsonl.wal"));
    let whole = format!("{audit}{}\n", log.lines().last().unwrap());
    are_read_whole(audit, log.as_bytes(), None, &[0, 1, 300], &whole);
}

#[test]
fn the_files_of_release_0_3_are_read_whole() {
    let (audit, whole) = (include_str!("0.3.jsonl"), include_str!("0.3.whole.jsonl"));
    let log = [&include_bytes!("0.3.jsonl.wal")[..], &[0; 4096]].concat();
    are_read_whole(audit, &log, Some(include_bytes!("0.3.trail")), &[0], whole);
}

#[test]
fn following_a_log_of_release_0_4_gives_the_lines_of_its_audit_file_less_their_guesses() {
    for (name, guesses) in [("payer", 1), ("payee", 0)] {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/audit/tests/0.4").join(name);
        let file = folder.join("audit.jsonl");
        assert_eq!(printed(&file), fs::read_to_string(&file).unwrap());
        let lines =
            |text: &str| Vec::from_iter(text.lines().map(|it| it.parse::<Value>().unwrap()));
        let mut expected = lines(&printed(&file));
        let estimates = expected.iter_mut().filter(|it| it["estimated"] == true);
        let unknown = |line: &mut Value| {
            line["networks"].take();
            line.as_object_mut()?.remove("paths")
        };
        assert_eq!(estimates.filter_map(unknown).count(), guesses);
        let mut text = Vec::new();
        Follower::after(None).print(Folder::unlocked(&folder).unwrap(), &mut text).unwrap();
        let mut followed = lines(str::from_utf8(&text).unwrap());
        followed
            .iter_mut()
            .for_each(|it| _ = it.as_object_mut().unwrap().remove("position").unwrap());
        assert_eq!(followed, expected);
    }
}

#[test]
fn a_record_of_release_0_4_keeps_its_name_and_the_address_that_was_added() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/audit/tests/0.4/payer");
    let mut history = History::of_folder(Folder::unlocked(&folder).unwrap()).unwrap();
    let (_, last) = std::iter::from_fn(|| history.read().unwrap()).last().unwrap();
    let Item::Entry(entry, _) = last.item else { panic!("{last:?}") };
    let record = record_of(last.seq, &entry).unwrap();
    assert_eq!(
        (record.added().len(), record.key_name().unwrap().to_string()),
        (1, "payments@BANKDEFF".into())
    );
    assert_eq!(Record::decode(record.key.clone(), &record.encode()), Some(record));
}
