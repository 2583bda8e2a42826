//! A lab that is up for the length of a test.

use std::fs;
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use tempfile::TempDir;

use super::turn::{Turn, turn};
use super::{Background, Run, tessa};

/// Routers and replicas with their paths ready. They stop when this is dropped, or the test dies.
pub struct Lab {
    /// `lab.json`.
    pub manifest: Value,
    holder: Background,
    folder: TempDir,
    _turn: Turn,
}

/// A running `tessa recv`.
pub struct Receiver {
    /// What to give `tessa send`.
    pub address: String,
    /// Holds one file per message.
    pub folder: PathBuf,
    _process: Background,
}

impl Lab {
    /// Starts the network in the text of a `.topo` file.
    pub fn up(topology: &str) -> Lab {
        Lab::launch(topology, None, tempfile::tempdir())
    }

    /// The same with all files in memory, for a test that times the network. A receiver acknowledges
    /// only what is on its disk, and other programs can stall a real one for seconds.
    pub fn up_in_memory(topology: &str) -> Lab {
        Lab::launch(topology, None, tempfile::tempdir_in("/dev/shm"))
    }

    /// As [`Lab::up`], with the settings in a scenario (less its `topology` key).
    pub fn up_with(topology: &str, scenario: &str) -> Lab {
        Lab::launch(topology, Some(scenario), tempfile::tempdir())
    }

    fn launch(topology: &str, scenario: Option<&str>, folder: io::Result<TempDir>) -> Lab {
        let (_turn, folder) = (turn(), folder.unwrap());
        fs::write(folder.path().join("lab.topo"), topology).unwrap();
        let input = scenario
            .map_or(folder.path().join("lab.topo"), |text| write_scenario(folder.path(), text));
        let dir = folder.path().join("lab");
        let mut up = tessa(&["lab", "up", "--hold"]);
        let log = fs::File::create(folder.path().join("up.log")).unwrap();
        let mut holder = up.arg(input).arg("--dir").arg(&dir).stderr(log).background();
        if std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| holder.line())).is_err() {
            panic!("{}", fs::read_to_string(folder.path().join("up.log")).unwrap());
        }
        let manifest = serde_json::from_slice(&fs::read(dir.join("lab.json")).unwrap()).unwrap();
        Lab { manifest, holder, folder, _turn }
    }

    /// The lab's folder.
    pub fn dir(&self) -> PathBuf {
        self.folder.path().join("lab")
    }

    /// A path for the test's own use, removed with the lab.
    pub fn scratch(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// Writes a scratch file and returns its path.
    pub fn file(&self, name: &str, contents: impl AsRef<[u8]>) -> PathBuf {
        fs::write(self.scratch(name), contents).unwrap();
        self.scratch(name)
    }

    /// A member's folder.
    #[track_caller]
    pub fn net(&self, network: &str) -> PathBuf {
        self.manifest["networks"][network]["dir"].as_str().expect("a network of the lab").into()
    }

    /// `tessa ARGS --net NETDIR`.
    pub fn at(&self, network: &str, args: &[&str]) -> Command {
        let mut command = tessa(args);
        command.arg("--net").arg(self.net(network));
        command
    }

    /// `tessa lab ARGS --dir DIR`.
    pub fn command(&self, args: &[&str]) -> Command {
        let mut command = tessa(&["lab"]);
        command.args(args).arg("--dir").arg(self.dir());
        command
    }

    /// A text of a node's entry in `lab.json`, such as its `data_dir`, `grpc` or `log`.
    #[track_caller]
    pub fn node(&self, name: &str, key: &str) -> &str {
        let nodes = self.manifest["nodes"].as_array().unwrap();
        let node = nodes.iter().find(|node| node["name"] == name).expect("a node of the lab");
        node[key].as_str().expect("a key of lab.json")
    }

    /// Sends a node a signal, as an outside script would.
    pub fn signal(&self, name: &str, signal: Signal) {
        let pid = fs::read_to_string(self.node(name, "pid_file")).unwrap();
        kill(Pid::from_raw(pid.trim().parse().unwrap()), signal).unwrap();
    }

    /// Changes one of the JSON files in a member's folder.
    pub fn edit(&self, network: &str, file: &str, change: impl FnOnce(&mut Value)) {
        let path = self.net(network).join(file);
        let mut json = tessa_config::read_json(&path).unwrap();
        change(&mut json);
        tessa_config::write_public(&path, format!("{json:#}").as_bytes()).unwrap();
    }

    /// Has a member's routers, and then its replicas, read its folder again.
    pub fn reload(&self, network: &str) {
        let nodes = self.manifest["nodes"].as_array().unwrap().iter();
        for node in nodes.filter(|node| node["network"] == network && node["role"] != "host") {
            self.signal(node["name"].as_str().unwrap(), Signal::SIGHUP);
        }
    }

    /// Starts a killed node again.
    pub fn start(&self, name: &str) {
        self.command(&["start", name]).succeeds();
    }

    /// Plays one event. It is in force when this returns.
    pub fn fault(&self, event: &str) {
        self.command(&["fault", event]).succeeds();
    }

    /// A node's `/metrics`, `/health` or `/status`, if it answers.
    pub fn page(&self, name: &str, path: &str) -> Option<String> {
        let addr: SocketAddr = self.node(name, "metrics").parse().unwrap();
        tessa_ops::get(addr, path).ok()
    }

    /// The sum of a node's samples of `series`; 0 if it does not answer.
    pub fn metric(&self, name: &str, series: &str) -> f64 {
        tessa_ops::metric_sum(&self.page(name, "/metrics").unwrap_or_default(), series)
    }

    /// What `tessa paths --json` lists; nothing if it fails.
    pub fn paths(&self, from: &str, to: &str) -> Vec<Value> {
        let output = self.at(from, &["paths", to, "--json"]).output().unwrap();
        let json: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        json["paths"].as_array().cloned().unwrap_or_default()
    }

    /// Starts `tessa recv` in a network.
    pub fn receiver(&self, network: &str) -> Receiver {
        let folder = tempfile::tempdir_in(self.folder.path()).unwrap().keep();
        let mut process = self.at(network, &["recv"]).arg("--out").arg(&folder).background();
        Receiver { address: process.line(), folder, _process: process }
    }

    /// Sends one message with `tessa send`. Panics unless it is acknowledged.
    #[track_caller]
    pub fn send(&self, from: &str, to: &Receiver, message: &[u8]) {
        self.at(from, &["send", &to.address]).arg(self.file("message", message)).succeeds();
    }

    /// Plays a scenario (less its `topology` key) on this lab and returns its report.
    /// Panics unless every promise held.
    #[track_caller]
    pub fn play(&self, scenario: &str) -> Value {
        play_in(self.folder.path(), scenario)
    }

    /// Plays a scenario as [`Lab::play`] does, and calls `meanwhile` at its time 0.
    pub fn play_while(&self, scenario: &str, meanwhile: impl FnOnce()) -> Value {
        let folder = self.folder.path();
        let started = self.dir().join("run/started");
        let _ = fs::remove_file(&started);
        std::thread::scope(|scope| {
            let run = scope.spawn(|| play_in(folder, scenario));
            super::eventually(60, "the run starts", || started.exists() || run.is_finished());
            meanwhile();
            run.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        self.holder.finish();
        if std::thread::panicking() {
            self.folder.disable_cleanup(true);
            eprintln!("the lab's logs are kept in {}", self.dir().display());
        }
    }
}

impl Receiver {
    /// The messages that it has written so far, in the order of their files' names.
    pub fn messages(&self) -> Vec<Vec<u8>> {
        let mut files: Vec<_> =
            fs::read_dir(&self.folder).unwrap().map(|f| f.unwrap().path()).collect();
        files.sort();
        files.iter().map(|file| fs::read(file).unwrap()).collect()
    }
}

fn write_scenario(folder: &Path, scenario: &str) -> PathBuf {
    // Tests indent their scenarios with the code around them.
    let lines = scenario.lines().filter(|line| !line.trim().is_empty());
    let indent = lines.clone().map(|line| line.len() - line.trim_start().len()).min().unwrap_or(0);
    let text: String = lines.map(|line| format!("{}\n", &line[indent..])).collect();
    fs::write(folder.join("scenario.yaml"), format!("topology: lab.topo\n{text}")).unwrap();
    folder.join("scenario.yaml")
}

#[track_caller]
pub(super) fn play_in(folder: &Path, scenario: &str) -> Value {
    let report = folder.join("report.json");
    let mut run = tessa(&["lab", "run"]);
    run.arg(write_scenario(folder, scenario)).arg("--dir").arg(folder.join("lab"));
    run.arg("--report").arg(&report).succeeds();
    serde_json::from_slice(&fs::read(report).unwrap()).unwrap()
}
