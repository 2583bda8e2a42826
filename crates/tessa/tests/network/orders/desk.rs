//! The operators' side: a house with a bank and a shop below it, their folders, and their machines.
//!
//! `NAME` is a member's own folder. It is exported to `NAME-ROLE`, which is copied over
//! `machines/NAME-ROLE`, where the process runs.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::json;
use tempfile::TempDir;
use tessa_wire::IsdAs;

use crate::harness::{eventually, own_address, tessa};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Who {
    House,
    Bank,
    Shop,
}

pub const ALL: [Who; 3] = [Who::House, Who::Bank, Who::Shop];
const ROLES: [&str; 2] = ["router", "replica"];

impl Who {
    pub fn name(self) -> &'static str {
        ["house", "bank", "shop"][self as usize]
    }

    pub fn isd_as(self) -> IsdAs {
        IsdAs::new(7, self as u64 + 1)
    }
}

pub struct Desk {
    dir: TempDir,
    ip: String,
    running: BTreeMap<(Who, &'static str), Child>,
    /// Every command so far, and how it ended.
    pub story: Vec<String>,
}

impl Desk {
    /// Founds the domain with the TRC `1.trc`, and starts it on the loopback address of this number.
    pub fn founded(address: u8) -> Desk {
        let (dir, ip) = (tempfile::tempdir().unwrap(), own_address(address));
        let mut desk = Desk { dir, ip, running: BTreeMap::new(), story: Vec::new() };
        desk.must("cert 7-1 sensitive regular root --net house --out new.crt");
        desk.must("trc build new.crt --cores 7-1 --out new.pld");
        desk.must("trc sign new.pld --net house --out 1.trc");
        for who in ALL {
            let (name, isd_as) = (who.name(), who.isd_as());
            desk.must(&format!("trc publish 1.trc --net {name}"));
            desk.must(&format!("keys --next 3 --net {name}"));
            desk.must(&format!("request {isd_as} --net {name} --out {name}.csr"));
            desk.must(&format!("approve {name}.csr --net house --out {name}.pem"));
            desk.must(&format!("accept {name}.pem --net {name}"));
        }
        for who in ALL {
            desk.describe(who);
            desk.deploy(who, "");
        }
        desk
    }

    fn describe(&self, who: Who) {
        let at =
            |who: Who, port: usize| format!("{}:{}", self.ip, 20_000 + 10 * who as usize + port);
        let link = |other: Who, link_to| {
            let (local, remote) = (at(who, 2 + other as usize), at(other, 2 + who as usize));
            let underlay = json!({"local": local, "remote": remote});
            json!({"isd_as": other.isd_as(), "link_to": link_to, "mtu": 1472, "underlay": underlay})
        };
        let (attributes, interfaces) = match who {
            Who::House => (
                vec!["core"],
                json!({"1": link(Who::Bank, "child"), "2": link(Who::Shop, "child")}),
            ),
            _ => (vec![], json!({(who as u8).to_string(): link(Who::House, "parent")})),
        };
        let topology = json!({
            "isd_as": who.isd_as(), "attributes": attributes, "mtu": 1472, "dispatched_ports": "1024-65535",
            "control_service": {"replica": {"addr": self.replica_of(who)}},
            "border_routers": {"router": {"internal_addr": at(who, 1), "interfaces": interfaces}},
        });
        fs::write(self.path(who.name()).join("topology.json"), topology.to_string()).unwrap();
    }

    pub fn replica_of(&self, who: Who) -> SocketAddr {
        format!("{}:{}", self.ip, 20_000 + 10 * who as usize).parse().unwrap()
    }

    pub fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn machine(&self, who: Who, role: &str) -> PathBuf {
        self.path(format!("machines/{}-{role}", who.name()))
    }

    /// Runs `tessa pki`, and returns what it said.
    pub fn pki(&mut self, line: &str) -> Result<String, String> {
        let mut command = tessa(&["pki"]);
        let done = command.args(line.split(' ')).current_dir(&self.dir).output().unwrap();
        let said = String::from_utf8_lossy(&[done.stdout, done.stderr].concat()).into_owned();
        if done.status.success() {
            self.story.push(format!("  {line}"));
            return Ok(said);
        }
        self.story.push(format!("  {line} FAILED: {}", said.trim()));
        Err(said)
    }

    #[track_caller]
    pub fn must(&mut self, line: &str) -> String {
        self.pki(line).unwrap_or_else(|said| panic!("{line}: {said}"))
    }

    /// Runs a command in a member's folder, and takes the steps that its refusals name.
    pub fn ask(&mut self, who: Who, line: &str) -> Result<String, String> {
        let line = format!("{line} --net {}", who.name());
        match self.pki(&line) {
            Err(said) if said.contains("pki catch-up") => self.catch_up(who),
            done => return done,
        }
        self.pki(&line)
    }

    fn catch_up(&mut self, who: Who) {
        let machines = ROLES.map(|role| format!("machines/{}-{role}", who.name())).join(" ");
        let name = who.name();
        while let Err(said) = self.pki(&format!("catch-up {machines} --net {name}")) {
            if let Some((_, rest)) = said.split_once("`tessa pki keys --replace ") {
                let kind = rest.split('`').next().unwrap();
                self.must(&format!("keys --next 3 --replace {kind} --net {name}"));
            } else if said.contains("remove keys/master1.key") {
                fs::remove_file(self.path(name).join("keys/master1.key")).unwrap();
            } else if said.contains("trc publish --reset") {
                self.must(&format!("trc publish base.trc --reset --net {name}"));
            } else {
                panic!("catch-up names no step: {said}");
            }
        }
    }

    /// Exports, copies that over the machines' folders, and has the processes take it up.
    pub fn deploy(&mut self, who: Who, extra: &str) {
        let key =
            |desk: &Desk| fs::read(desk.machine(who, "router").join("keys/internal.key")).ok();
        let (name, before) = (who.name(), key(self));
        let roles = ["router", if who == Who::House { "ca" } else { "replica" }];
        let mut export = |role: usize, extra| {
            self.ask(who, &format!("export {}{extra} --out {name}-{}", roles[role], ROLES[role]))
        };
        // There may be no next key.
        let done = export(0, "").and_then(|_| export(1, extra).or_else(|_| export(1, "")));
        done.unwrap_or_else(|said| panic!("the export of {name} is refused for good: {said}"));
        for role in ROLES {
            self.shell(&format!(
                "to=machines/{name}-{role}; mkdir -p $to; rm -rf $to/certs $to/crypto $to/keys; cp -r {name}-{role}/. $to"
            ));
        }
        if key(self) != before {
            self.stop(who);
        }
        self.reload(who);
        if !self.start(who) {
            self.catch_up(who);
            self.deploy(who, extra);
        }
    }

    /// Sends SIGHUP, and waits for the replica's verdict: one that is killed first has never had the folder.
    pub fn reload(&self, who: Who) {
        let log = self.machine(who, "replica").with_extension("log");
        let verdicts = || fs::read_to_string(&log).unwrap_or_default().matches("reloaded").count();
        let before = verdicts();
        for child in ROLES.iter().filter_map(|&role| self.running.get(&(who, role))) {
            kill(Pid::from_raw(child.id().cast_signed()), Signal::SIGHUP).unwrap();
        }
        if self.running.contains_key(&(who, "replica")) {
            eventually(20, "the replica reads its folder", || verdicts() > before);
        }
    }

    /// Starts what does not run. Returns false if the replica has refused its folder as being behind.
    pub fn start(&mut self, who: Who) -> bool {
        for (role, word) in ROLES.into_iter().zip(["router", "control"]) {
            let folder = self.machine(who, role);
            self.running.entry((who, role)).or_insert_with(|| {
                let log = File::create(folder.with_extension("log")).unwrap();
                tessa(&[word, role, "--net"]).arg(&folder).stderr(log).spawn().unwrap()
            });
        }
        // It may listen for a moment before it refuses.
        let log = self.machine(who, "replica").with_extension("log");
        let said = || fs::read_to_string(&log).unwrap();
        let (addr, replica) =
            (self.replica_of(who), self.running.get_mut(&(who, "replica")).unwrap());
        eventually(20, "the replica starts or ends", || {
            replica.try_wait().unwrap().is_some()
                || said().contains("\"started\"") && TcpStream::connect(addr).is_ok()
        });
        let has_started = replica.try_wait().unwrap().is_none();
        if !has_started {
            assert!(said().contains("pki catch-up"), "{}", said());
            self.story.push("  the replica refuses its folder".to_owned());
            self.stop(who);
        }
        has_started
    }

    pub fn stop(&mut self, who: Who) {
        for (_, mut child) in self.running.extract_if(.., |(of, _), _| *of == who) {
            child.kill().ok();
            child.wait().unwrap();
        }
    }

    #[track_caller]
    pub fn shell(&self, line: &str) {
        let done = Command::new("sh").args(["-ec", line]).current_dir(&self.dir).status();
        assert!(done.unwrap().success(), "{line}");
    }
}

impl Drop for Desk {
    fn drop(&mut self) {
        ALL.into_iter().for_each(|who| self.stop(who));
        if std::thread::panicking() {
            self.dir.disable_cleanup(true);
            eprintln!(
                "{}\nthe folders are kept in {}",
                self.story.join("\n"),
                self.dir.path().display()
            );
        }
    }
}
