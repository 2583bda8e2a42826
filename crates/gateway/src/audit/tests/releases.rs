//! Files that the releases themselves wrote, and then were killed. 0.3's log is kept without the zeros
//! at its end, and `0.3.whole.jsonl` is what 0.3 made of its files at its next start.

use std::os::unix::fs::MetadataExt;

use std::path::Path;

use super::*;

fn text(path: &Path) -> String {
    fs::read_to_string(path).unwrap()
}

/// With the audit file under either name, its last line torn or not, and a start that was cut short.
fn are_taken_up_whole(audit: &str, log: &[u8], trail: Option<&[u8]>, whole: &str) {
    let last_mark = release_0_3::wal::read(log).unwrap().0.len as usize;
    let losses = [0, 1, 300].into_iter().filter(|lost| audit.len() - lost >= last_mark);
    for (name, lost) in losses.flat_map(|lost| [("audit", lost), ("audit.1", lost)]) {
        for added in [None, Some(0), Some(100), Some(usize::MAX)] {
            let rig = Rig::new();
            let [path, old, other, wal] =
                ["audit", name, "other", "audit.wal"].map(|it| rig.path().with_file_name(it));
            fs::write(&old, &audit[..audit.len() - lost]).unwrap();
            fs::write(&other, vec![0; audit.len()]).unwrap();
            fs::write(&wal, log).unwrap();
            let trails = release_0_3::trail::path_of(&path).unwrap();
            trail.iter().for_each(|trail| fs::write(&trails, trail).unwrap());
            if let Some(added) = added {
                let file = fs::File::options().read(true).append(true).create(true).open(&path);
                let mut file = file.unwrap();
                let lines = release_0_3::gather(&path, &file, &wal, log).unwrap();
                file.write_all(&lines[..added.min(lines.len())]).unwrap();
            }
            drop(rig.open().unwrap());
            let rotated = if old == path { String::new() } else { text(&old) };
            assert_eq!(rotated + &text(&path), whole, "{name} less {lost} bytes, {added:?}");
            assert!(!wal.exists() && !trails.exists());
            assert_eq!(fs::read(other).unwrap(), vec![0; audit.len()]);
        }
    }
}

#[test]
fn the_files_of_release_0_2_are_taken_up_whole() {
    let (audit, log) = (include_str!("0.2.jsonl"), include_str!("0.2.jsonl.wal"));
    let whole = format!("{audit}{}\n", log.lines().last().unwrap());
    are_taken_up_whole(audit, log.as_bytes(), None, &whole);
}

#[test]
fn the_files_of_release_0_3_are_taken_up_whole() {
    let (audit, whole) = (include_str!("0.3.jsonl"), include_str!("0.3.whole.jsonl"));
    let log = [&include_bytes!("0.3.jsonl.wal")[..], &[0; 4096]].concat();
    are_taken_up_whole(audit, &log, Some(include_bytes!("0.3.trail")), whole);
}

/// An audit file that was renamed while empty, and a log of `version` that marks it.
fn renamed(rig: &Rig, version: u32, lines: &str) -> (fs::File, PathBuf) {
    let file = fs::File::create(rig.path().with_added_extension("1")).unwrap();
    let (inode, log) = (file.metadata().unwrap().ino(), rig.path().with_added_extension("wal"));
    fs::write(&log, format!("{{\"version\":{version},\"inode\":{inode},\"len\":0}}\n{lines}"))
        .unwrap();
    (file, log)
}

#[test]
fn another_file_that_has_got_the_inode_is_left_alone() {
    let (rig, line) = (Rig::new(), "{\"id\":\"1\"}\n");
    // The end of a gzip file is its text's length.
    let packed = b"\x1f\x8b\x08 and so on \x07\n\0\0";
    renamed(&rig, 2, line).0.write_all(packed).unwrap();
    drop(rig.open().unwrap());
    assert_eq!(fs::read(rig.path().with_added_extension("1")).unwrap(), packed);
    assert_eq!(text(&rig.path()), line);
}

#[test]
fn an_idle_gateway_of_release_0_2_keeps_its_log_though_its_file_is_renamed() {
    let rig = Rig::new();
    let (held, log) = renamed(&rig, 1, "");
    held.lock().unwrap();
    assert!(rig.open().err().unwrap().to_string().contains("another gateway") && log.exists());
}
