//! Runs the commands of `docs/operate/joining.md`.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use tempfile::TempDir;

use crate::harness::{eventually, own_address, turn};

pub const PAGE: &str = include_str!("../../../../docs/operate/joining.md");

/// A shell that takes its children with it.
struct Shell(Child, PathBuf);

impl Drop for Shell {
    fn drop(&mut self) {
        let _ = killpg(Pid::from_raw(self.0.id().cast_signed()), Signal::SIGKILL);
        let _ = self.0.wait();
        if std::thread::panicking() {
            eprintln!("{}", fs::read_to_string(&self.1).unwrap_or_default());
            eprintln!("the logs are kept beside {}", self.1.display());
        }
    }
}

pub fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    entries.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

/// The shell commands in a piece of Markdown.
pub fn commands(text: &str) -> String {
    text.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0).collect()
}

/// Runs `script` in a new folder, which it returns. Panics unless every command succeeds.
pub fn run(script: &str, address: u8) -> TempDir {
    let (_turn, mut folder) = (turn(), tempfile::tempdir().unwrap());
    folder.disable_cleanup(true);
    let (dir, log) = (folder.path(), folder.path().join("shell.log"));
    // The page's ports are fixed, so each run takes a loopback address of its own.
    let script = script.replace("127.0.0.1", &own_address(address));
    let programs = Path::new(env!("CARGO_BIN_EXE_tessa")).parent().unwrap().display();
    let output = File::create(&log).unwrap();
    let mut bash = Command::new("bash");
    bash.args(["-exc", &script]).current_dir(dir).process_group(0);
    bash.env("PATH", format!("{programs}:{}", std::env::var("PATH").unwrap()));
    let mut shell =
        Shell(bash.stderr(output.try_clone().unwrap()).stdout(output).spawn().unwrap(), log);
    eventually(60, "the page's commands end", || shell.0.try_wait().unwrap().is_some());
    assert!(shell.0.wait().unwrap().success());
    folder.disable_cleanup(false);
    folder
}

#[test]
fn the_page_leads_from_nothing_to_a_payment() {
    let folder = run(&commands(PAGE), 5);
    let dir = folder.path();
    let mut paid: Vec<_> = files(&dir.join("inbox")).iter().map(|f| fs::read(f).unwrap()).collect();
    paid.sort();
    assert_eq!(paid, [b"pay 100 EUR\n", b"pay 200 EUR\n"]);
    let secrets = |folder: &str| {
        let mut keys = files(&dir.join(folder));
        keys.retain(|file| file.extension().is_some_and(|extension| extension == "key"));
        let names = keys.iter().map(|key| key.file_stem().unwrap().to_str().unwrap().to_owned());
        Vec::from_iter(names.collect::<BTreeSet<_>>()).join(" ")
    };
    assert_eq!(secrets("teller"), "host");
    assert_eq!(secrets("bank-router"), "internal master0 master1");
    assert_eq!(secrets("bank-replica"), "cp-as internal master0");
    assert_eq!(secrets("house-replica"), "cp-as cp-ca internal master0");
    for file in files(dir) {
        let is_key = file.extension().is_some_and(|extension| extension == "key");
        let text = String::from_utf8_lossy(&fs::read(&file).unwrap()).into_owned();
        assert!(is_key || !text.contains("PRIVATE KEY"), "{}", file.display());
        let mode = fs::metadata(&file).unwrap().permissions().mode() & 0o777;
        assert!(!is_key || mode == 0o600 && file.parent() != Some(dir), "{}", file.display());
    }
}
