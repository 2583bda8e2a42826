mod disk;
mod orders;
mod writer;

use std::collections::BTreeSet;
use std::convert::identity;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use self::disk::{Fault, Sim};
use super::disk::Real;
use super::files::{Batch, Files};

fn line(number: u64, is_final: bool) -> String {
    format!("{{\"final\":{is_final},\"id\":\"{number}\"}}\n")
}

fn entry(number: u64, is_final: bool) -> Batch {
    #[derive(serde::Serialize)]
    struct Line {
        r#final: bool,
        id: String,
    }
    let mut batch = Batch::default();
    batch.add(number, &Line { r#final: is_final, id: number.to_string() }, is_final);
    batch
}

fn open(path: &Path) -> Files<Real> {
    Files::open(Real, path, identity).unwrap()
}

fn text(path: &Path) -> String {
    fs::read_to_string(path).unwrap()
}

#[test]
fn however_much_of_the_file_a_power_loss_takes_each_message_has_one_line() {
    let synced = line(0, true);
    let expected = [line(3, false), synced.clone(), line(1, true), line(2, true)];
    for kept in synced.len()..=3 * synced.len() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("audit");
        let mut files = open(&path);
        files.commit(vec![entry(0, false), entry(3, false), entry(0, true)]).unwrap();
        files.commit(vec![entry(1, false), entry(2, false)]).unwrap();
        files.commit(vec![entry(1, true), entry(2, true)]).unwrap();
        drop(files);
        fs::write(&path, &text(&path)[..kept]).unwrap();
        for _restart in 0..2 {
            drop(open(&path));
            let text = text(&path);
            let mut lines: Vec<_> = text.split_inclusive('\n').collect();
            lines.sort_unstable();
            assert_eq!(lines, expected, "with {kept} bytes kept");
        }
    }
}

#[test]
fn a_file_is_written_by_one_gateway_and_keeps_what_it_held() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("audit");
    fs::write(&path, "a note with no line end").unwrap();
    let mut files = open(&path);
    assert!(
        Files::open(Real, &path, identity).err().unwrap().to_string().contains("another gateway")
    );
    files.commit(vec![entry(1, true)]).unwrap();
    assert_eq!(text(&path), format!("a note with no line end\n{}", line(1, true)));
}

#[test]
fn a_file_that_is_emptied_or_deleted_behind_its_back_loses_no_later_line() {
    let folder = tempfile::tempdir().unwrap();
    let [path, log] = ["audit", "audit.wal"].map(|name| folder.path().join(name));
    let mut files = open(&path);
    for (number, deleted) in [(1, None), (2, Some(&path)), (3, Some(&log))] {
        files.commit(vec![entry(10 * number, true)]).and_then(|()| files.secure()).unwrap();
        fs::write(&path, "").unwrap();
        deleted.into_iter().for_each(|path| fs::remove_file(path).unwrap());
        files.commit(vec![entry(number, true), entry(100 * number, false)]).unwrap();
        drop(files);
        files = open(&path);
        assert_eq!(text(&path), line(number, true) + &line(100 * number, false));
    }
}

#[test]
fn a_long_log_is_replaced_with_what_is_under_way() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("audit");
    let mut files = open(&path);
    files.commit(vec![entry(0, false)]).unwrap();
    for turn in 0..8 {
        files.commit((1..=50_000).map(|it| entry(50_000 * turn + it, true)).collect()).unwrap();
        assert!(fs::metadata(folder.path().join("audit.wal")).unwrap().len() < 6 << 20);
    }
    drop(files);
    drop(open(&path));
    let lines = (1..=400_000).map(|it| line(it, true)).chain([line(0, false)]);
    assert!(text(&path) == lines.collect::<String>());
}

/// Release 0.2 was killed with one message under way. The copies have other inodes.
#[test]
fn the_files_of_release_0_2_are_taken_up_whole_under_either_name() {
    let (audit, log) = (include_str!("0.2.jsonl"), include_str!("0.2.jsonl.wal"));
    let whole = format!("{audit}{}\n", log.lines().last().unwrap());
    for name in ["audit", "audit.1"] {
        for lost in [0, 1, 300] {
            let folder = tempfile::tempdir().unwrap();
            let [path, old, other] = ["audit", name, "other"].map(|name| folder.path().join(name));
            fs::write(&old, &audit[..audit.len() - lost]).unwrap();
            fs::write(folder.path().join("audit.wal"), log).unwrap();
            fs::write(&other, vec![0; audit.len()]).unwrap();
            open(&path).close().unwrap();
            let rotated = if old == path { String::new() } else { text(&old) };
            assert_eq!(rotated + &text(&path), whole, "{name} less {lost} bytes");
            assert_eq!(fs::read(other).unwrap(), vec![0; audit.len()]);
        }
    }
}

#[test]
fn another_file_that_has_got_the_inode_is_left_alone() {
    let folder = tempfile::tempdir().unwrap();
    let [path, other] = ["audit", "audit.gz"].map(|name| folder.path().join(name));
    open(&path).commit(vec![entry(1, false)]).unwrap();
    fs::rename(&path, &other).unwrap();
    // The end of a gzip file is its text's length.
    let packed = b"\x1f\x8b\x08 and so on \x07\n\0\0";
    fs::write(&other, packed).unwrap();
    drop(open(&path));
    assert_eq!((fs::read(other).unwrap(), text(&path)), (packed.into(), line(1, false)));
}

#[test]
fn an_idle_gateway_of_release_0_2_keeps_its_log_though_its_file_is_renamed() {
    let folder = tempfile::tempdir().unwrap();
    let [path, log, rotated] = ["audit", "audit.wal", "audit.1"].map(|it| folder.path().join(it));
    let held = fs::File::create(rotated).unwrap();
    held.lock().unwrap();
    let mark =
        format!("{{\"version\":1,\"inode\":{},\"len\":0}}\n", held.metadata().unwrap().ino());
    fs::write(&log, &mark).unwrap();
    assert!(
        Files::open(Real, &path, identity).err().unwrap().to_string().contains("another gateway")
    );
    assert_eq!(text(&log), mark);
}

/// The lines after 20,000 refusals on a full disk, which then has room again, and a kill at the
/// disk's `call` from then on. `None` if there are not so many.
fn after_a_full_disk_and_a_kill(call: usize) -> Option<Vec<String>> {
    let (sim, path) = (Sim::default(), Path::new("audit"));
    let mut files = Files::open(sim.clone(), path, identity).unwrap();
    sim.state().strike(Fault::Full);
    for batch in [0..10_000, 10_000..20_000] {
        files.commit(batch.map(|it| entry(it, true)).collect()).unwrap_err();
    }
    let at = sim.state().calls + call;
    sim.state().is_full = false;
    sim.state().faults.insert(at, Fault::Kill);
    _ = files.commit(Vec::new()).and_then(|()| files.close());
    drop(files);
    sim.state().end.take()?;
    Files::open(sim.clone(), path, identity).unwrap().close().unwrap();
    let text = String::from_utf8(sim.state().audit_files().remove(0).1).unwrap();
    Some(text.split_inclusive('\n').map(str::to_owned).collect())
}

#[test]
fn refusals_that_a_kill_takes_from_a_full_disk_leave_a_line_that_marks_the_gap() {
    let all: BTreeSet<_> = (0..20_000).map(|it| line(it, true)).collect();
    let mut last = Vec::new();
    for lines in (0..).map_while(after_a_full_disk_and_a_kill) {
        let (marks, plain): (Vec<_>, Vec<_>) = lines.iter().partition(|it| it.contains("gap_"));
        let unmarked = marks.iter().map(|it| it.replace(r#""gap_follows":true,"#, ""));
        let distinct: BTreeSet<_> = unmarked.chain(plain.into_iter().cloned()).collect();
        assert!(distinct.is_subset(&all) && distinct.len() == lines.len());
        assert!(marks.len() == 1 || distinct == all, "{} lines, and no mark", lines.len());
        last = lines;
    }
    assert!(BTreeSet::from_iter(last) == all, "a mark stays though no line is missing");
}
