//! Running programs, so that none outlives its test.

use std::io::{BufRead, BufReader};
use std::process::{Child, ChildStdout, Command, ExitStatus, Output, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

/// The `tessa` under test, with these arguments so far. `TESSA_UNDER_TEST` names another build, to
/// show that a test fails without its fix.
pub fn tessa(args: &[&str]) -> Command {
    let other = std::env::var_os("TESSA_UNDER_TEST");
    let mut command = Command::new(other.unwrap_or(env!("CARGO_BIN_EXE_tessa").into()));
    command.args(args);
    command
}

/// Ways to run a command.
pub trait Run {
    /// Panics unless it succeeds. Returns its standard output.
    fn succeeds(&mut self) -> String;
    /// Panics unless it exits with `code`. Returns its standard output and error together.
    fn fails(&mut self, code: i32) -> String;
    /// Starts it with its standard input and output piped.
    fn background(&mut self) -> Background;
}

/// A running program, killed when dropped.
pub struct Background {
    child: Child,
    output: BufReader<ChildStdout>,
}

impl Run for Command {
    #[track_caller]
    fn succeeds(&mut self) -> String {
        String::from_utf8(exits(self, 0).stdout).unwrap()
    }

    #[track_caller]
    fn fails(&mut self, code: i32) -> String {
        let output = exits(self, code);
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    }

    fn background(&mut self) -> Background {
        let mut child = self.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        Background { output: BufReader::new(child.stdout.take().unwrap()), child }
    }
}

#[track_caller]
fn exits(command: &mut Command, code: i32) -> Output {
    let output = command.output().unwrap();
    let [out, err] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert_eq!(output.status.code(), Some(code), "{command:?}\n{out}{err}");
    output
}

impl Background {
    /// Its resident memory that no file backs, in MiB.
    pub fn private_mib(&self) -> u64 {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.child.id())).unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
        line.trim_end_matches("kB").trim().parse::<u64>().unwrap() / 1024
    }

    /// Its next line of output, without the line end. Panics if it has ended.
    #[track_caller]
    pub fn line(&mut self) -> String {
        let mut line = String::new();
        assert!(self.output.read_line(&mut line).unwrap() > 0, "the program ended");
        line.trim_end().to_owned()
    }

    /// Sends it a signal.
    pub fn signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.child.id().cast_signed()), signal).unwrap();
    }

    /// Closes its input, waits for its end, and returns the rest of its output.
    pub fn finish(&mut self) -> (ExitStatus, String) {
        drop(self.child.stdin.take());
        let rest = std::io::read_to_string(&mut self.output).unwrap();
        (self.child.wait().unwrap(), rest)
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
