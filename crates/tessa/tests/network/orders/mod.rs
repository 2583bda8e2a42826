//! Random orders of all that operators do, with the real commands, routers and replicas.
//!
//! Whatever was confirmed as banned or revoked stays so, unless somebody lifts it. So do unenrolments,
//! retirements and replaced secrets, while any of the member's machines or exported folders is left.

mod desk;
mod ledger;

use std::collections::BTreeMap;
use std::fs;
use std::time::{Duration, Instant};

use tessa_trust::folder::Folder;
use tessa_trust::{Credentials, PublicKey};

use self::desk::{ALL, Desk, Who};
use self::ledger::{Acts, HOST_IP, Ledger, counts, now, register, secrets, view};
use crate::harness::{Run, eventually, tessa, turn};

const STEPS: usize = 20;
/// News takes 5 s at most, and a restarted member as long to be heard. The rest is for a busy machine.
const SPREAD: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug)]
enum Step {
    Enrol,
    Unenrol,
    Ban,
    Lift,
    RevokeHost,
    RevokeKey,
    Retire,
    ReplaceSecrets,
    RollOver,
    ResetTrust,
    BackUp,
    Restore(Loss),
    Restart { has_disk: bool },
}

/// What is lost along with the member's own folder.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Loss {
    Nothing,
    Exports,
    /// And the machines are down until the restore is done.
    ExportsInAnOutage,
    Machines,
}

struct World {
    desk: Desk,
    ledger: Ledger,
    /// What each member's backup knows.
    backups: BTreeMap<Who, Acts>,
    /// The serial numbers of the base TRC and of the newest. Each is in `SERIAL.trc`.
    base: u64,
    serial: u64,
    hosts: usize,
}

impl World {
    fn new(address: u8) -> World {
        let desk = Desk::founded(address);
        desk.shell("cp 1.trc base.trc");
        let (ledger, backups) = Default::default();
        let mut world = World { desk, ledger, backups, base: 1, serial: 1, hosts: 0 };
        for who in ALL {
            world.back_up(who);
        }
        world
    }

    fn acts(&mut self, who: Who) -> &mut Acts {
        self.ledger.acts.entry(who).or_default()
    }

    /// Returns whether the step was confirmed. `other` is not the house.
    fn take(&mut self, step: Step, who: Who, other: Who, gives_next: bool) -> bool {
        let (house, member) = (Who::House, other.isd_as());
        match step {
            Step::Enrol => {
                let name = other.name();
                let is_done =
                    self.desk.ask(house, &format!("approve {name}.csr --out {name}.pem")).is_ok();
                self.acts(house).unenrolled.retain(|&it| !is_done || it != other);
                self.desk.deploy(house, "");
                is_done
            }
            Step::Unenrol => {
                let is_done = self.desk.ask(house, &format!("unenrol {member}")).is_ok();
                self.acts(house).unenrolled.extend(is_done.then_some(other));
                self.desk.deploy(house, "");
                is_done
            }
            Step::Ban => {
                let is_done = self.desk.ask(house, &format!("ban {member}")).is_ok();
                self.ledger.banned.extend(is_done.then_some(other));
                is_done
            }
            Step::Lift => {
                self.ledger.banned.remove(&other);
                self.desk.ask(house, &format!("ban {member} --lift")).is_ok()
            }
            Step::RevokeHost => self.revoke_host(who),
            Step::RevokeKey => self.revoke_key(other, gives_next),
            Step::Retire => self.retire(other, gives_next),
            Step::ReplaceSecrets => self.replace_secrets(who),
            Step::RollOver => self.roll_over(),
            Step::ResetTrust => self.reset_trust(),
            Step::BackUp => self.back_up(who),
            Step::Restore(loss) => self.restore(who, loss),
            Step::Restart { has_disk } => {
                self.desk.stop(who);
                if !has_disk {
                    fs::remove_dir_all(self.desk.machine(who, "replica").join("data")).unwrap();
                }
                self.desk.start(who)
            }
        }
    }

    /// Grants a new host, whose folder is `host-N` and whose key is in `host-N.pub`.
    fn new_host(&mut self, who: Who) -> Option<(String, Credentials)> {
        self.hosts += 1;
        let name = format!("host-{}", self.hosts);
        self.desk.must(&format!("host key --net {name} --out {name}.pub"));
        self.desk.ask(who, &format!("host grant {name}.pub --ip {HOST_IP} --out {name}")).ok()?;
        let credentials = Credentials::load(&self.desk.path(&name)).unwrap();
        Some((name, credentials))
    }

    fn revoke_host(&mut self, who: Who) -> bool {
        let Some((name, loot)) = self.new_host(who) else { return false };
        let is_done = self.desk.ask(who, &format!("host revoke {name}.pub")).is_ok();
        self.ledger.revoked_hosts.extend(is_done.then_some(loot));
        is_done
    }

    /// The member's keys from the one that is certified on, without the revoked ones.
    fn keys_left(&self, who: Who) -> Vec<PublicKey> {
        let keys = Folder::new(&self.desk.path(who.name())).member_keys().unwrap();
        let mut keys = Vec::from_iter(keys.iter().map(|key| key.public().clone()));
        keys.retain(|key| !self.ledger.revoked_keys.contains(key));
        let trust = view(&self.desk, Who::House).unwrap_or_default();
        let is_certified = |key| trust.chains(who.isd_as()).iter().any(|it| it.key() == key);
        let in_use = keys.iter().rposition(is_certified).unwrap_or(0);
        keys.split_off(in_use)
    }

    fn revoke_key(&mut self, who: Who, gives_next: bool) -> bool {
        let [key, _, ..] = &self.keys_left(who)[..] else { return false };
        gives_next.then(|| self.desk.deploy(who, " --next"));
        let line = format!("revoke {} {}", who.isd_as(), key.digest());
        self.desk.ask(Who::House, &line).is_ok() && self.ledger.revoked_keys.insert(key.clone())
    }

    fn retire(&mut self, who: Who, gives_next: bool) -> bool {
        gives_next.then(|| self.desk.deploy(who, " --next"));
        let before = register(&self.desk).remove(&who.isd_as());
        if self.desk.ask(Who::House, &format!("retire {}", who.isd_as())).is_err() {
            return false;
        }
        self.desk.deploy(Who::House, "");
        let (before, after) =
            (before.unwrap(), register(&self.desk).remove(&who.isd_as()).unwrap());
        let retired = Vec::from_iter(before.keys.into_iter().filter(|it| !after.keys.contains(it)));
        assert!(!retired.is_empty(), "`retire` has reported success, and retired nothing");
        self.acts(Who::House).retired.extend(retired);
        true
    }

    /// The runbook for a stolen router, without the day's wait.
    fn replace_secrets(&mut self, who: Who) -> bool {
        let stolen = secrets(&self.desk, who);
        self.desk.ask(who, "keys --next 3 --replace forwarding,internal").unwrap();
        self.desk.deploy(who, "");
        fs::remove_file(self.desk.path(who.name()).join("keys/master1.key")).unwrap();
        self.desk.deploy(who, "");
        self.acts(who).replaced_secrets.extend(stolen);
        true
    }

    /// Replaces the root with no grace. A restore may have lost the old root's key, or the voters'.
    fn roll_over(&mut self) -> bool {
        let (last, next) = (self.serial, self.serial + 1);
        let after = format!("--after {last}.trc");
        self.desk.must(&format!("trc build {after} --grace 0s --sensitive --out new.pld"));
        if self.desk.pki(&format!("trc sign new.pld {after} --net house --out new.trc")).is_err() {
            return false;
        }
        self.desk.ask(Who::House, "cert 7-1 root --out new.crt").unwrap();
        self.desk.deploy(Who::House, "");
        self.desk.must(&format!("trc build new.crt {after} --grace 0s --sensitive --out new.pld"));
        self.desk.must(&format!("trc sign new.pld {after} --net house --out {next}.trc"));
        let line = String::from_iter((self.base..=next).map(|serial| format!("{serial}.trc ")));
        self.desk.must(&format!("trc publish {line}--net house"));
        self.serial = next;
        true
    }

    fn reset_trust(&mut self) -> bool {
        self.serial += 1;
        let serial = self.serial;
        self.base = serial;
        self.desk.ask(Who::House, "cert 7-1 sensitive regular root --out new.crt").unwrap();
        self.desk.must(&format!("trc build new.crt --cores 7-1 --base {serial} --out new.pld"));
        self.desk.must(&format!("trc sign new.pld --net house --out {serial}.trc"));
        self.desk.shell(&format!("cp {serial}.trc base.trc"));
        for who in ALL {
            self.desk.ask(who, "trc publish base.trc --reset").unwrap();
            self.desk.deploy(who, "");
        }
        true
    }

    fn back_up(&mut self, who: Who) -> bool {
        let name = who.name();
        self.desk.pki(&format!("pull --net {name}")).ok();
        self.desk.shell(&format!("rm -rf {name}.backup; cp -r {name} {name}.backup"));
        let acts = self.acts(who).clone();
        self.backups.insert(who, acts);
        true
    }

    fn restore(&mut self, who: Who, loss: Loss) -> bool {
        let name = who.name();
        if matches!(loss, Loss::ExportsInAnOutage | Loss::Machines) {
            self.desk.stop(who);
        }
        self.desk.shell(&format!("rm -r {name}; cp -r {name}.backup {name}"));
        if loss != Loss::Nothing {
            self.desk.shell(&format!("rm -r {name}-router {name}-replica"));
        }
        if loss == Loss::Machines {
            self.desk.shell(&format!("rm -r machines/{name}-router machines/{name}-replica"));
            self.repeat_lost_acts(who);
        }
        self.desk.deploy(who, "");
        true
    }

    /// A neighbour that has just restarted has no deposit yet, so this does not wait to be told.
    fn repeat_lost_acts(&mut self, who: Who) {
        let backup = self.backups[&who].clone();
        self.acts(who).retired = backup.retired;
        self.desk.ask(who, "trc publish base.trc --reset").unwrap();
        if self.acts(who).replaced_secrets != backup.replaced_secrets {
            self.desk.ask(who, "keys --next 3 --replace forwarding,internal").unwrap();
            fs::remove_file(self.desk.path(who.name()).join("keys/master1.key")).unwrap();
        }
        for member in self.acts(who).unenrolled.clone() {
            self.desk.ask(who, &format!("unenrol {}", member.isd_as())).ok();
        }
    }

    /// Lets everybody back in, since a member that is out hides what its hosts could do.
    fn heal(&mut self) {
        self.desk.story.push("healing".to_owned());
        for who in [Who::Bank, Who::Shop] {
            let lift = format!("ban {} --lift --force", who.isd_as());
            self.ledger.banned.remove(&who);
            // A restore may have lost the root's key.
            if self.desk.ask(Who::House, &lift).is_err() {
                self.reset_trust();
                self.desk.ask(Who::House, &lift).unwrap();
            }
            assert!(self.take(Step::Enrol, Who::House, who, false));
        }
        for who in ALL {
            let (_, honest) = self.new_host(who).unwrap();
            let counts_at = |&at| view(&self.desk, at).is_some_and(|trust| counts(&honest, &trust));
            eventually(SPREAD.as_secs(), "an honest host counts", || ALL.iter().all(counts_at));
        }
    }

    fn check(&self) {
        let until = Instant::now() + SPREAD;
        while let Some(fault) = self.ledger.fault(&self.desk) {
            assert!(Instant::now() < until, "{fault}");
            std::thread::sleep(Duration::from_millis(50));
        }
    }
}

/// Plays one order, and returns how many of its steps were confirmed.
fn play(seed: u64) -> usize {
    use {Loss::*, Step::*};
    let (mut rng, mut world) = (fastrand::Rng::with_seed(seed), World::new(90));
    let mut confirmed = 0;
    world.check();
    for _ in 0..STEPS {
        let loss = rng.choice([Nothing, Exports, ExportsInAnOutage, Machines]).unwrap();
        let (restore, restart) = (Restore(loss), Restart { has_disk: rng.bool() });
        let often = [RevokeHost, RevokeKey, Retire, restore, restore, restart];
        let others = [Enrol, Unenrol, Ban, Lift, ReplaceSecrets, RollOver, ResetTrust, BackUp];
        let step = rng.choice([&often[..], &often, &others].concat()).unwrap();
        let (who, other, gives_next) = (ALL[rng.usize(..3)], ALL[rng.usize(1..3)], rng.bool());
        world
            .desk
            .story
            .push(format!("seed {seed}: {step:?} by {who:?} on {other:?}, at {}", now()));
        confirmed += usize::from(world.take(step, who, other, gives_next));
        world.check();
    }
    world.heal();
    world.check();
    confirmed
}

/// `TESSA_SEEDS=FIRST..END` plays others.
#[test]
fn nothing_that_was_revoked_works_again_in_any_order_of_acts_and_restores() {
    let seeds = std::env::var("TESSA_SEEDS").unwrap_or("0..2".into());
    let (first, end) = seeds.split_once("..").expect("seeds are given as FIRST..END");
    let _turn = turn();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        assert!(play(seed) > STEPS / 4, "seed {seed} has tried little");
    }
}

#[test]
fn a_running_replica_tells_commands_of_its_last_act_and_takes_no_folder_from_before_it() {
    let (_turn, mut world) = (turn(), World::new(92));
    world.take(Step::Unenrol, Who::House, Who::Shop, false);
    let desk = &mut world.desk;
    let log = desk.machine(Who::House, "replica").with_extension("log");
    let has_said = |words| fs::read_to_string(&log).unwrap().contains(words);
    eventually(20, "the CA takes up its folder", || has_said("\"reloaded\""));
    desk.shell("rm -r house house-router house-replica; cp -r house.backup house");
    for line in ["export ca --out new", "retire 7-3", "keys --replace internal"] {
        let said = desk.pki(&format!("{line} --net house")).unwrap_err();
        assert!(said.contains("behind the replica at"), "{said}");
    }
    desk.shell("cp house/certs/acts.txt machines/house-replica/certs");
    desk.reload(Who::House);
    eventually(20, "the CA refuses its folder", || has_said("run with: 7-3 is unenrolled"));
    desk.shell(
        "cd machines/house-replica; cp data/replica/acts.txt certs
         cp ../../house/crypto/ca/register.json crypto/ca",
    );
    desk.reload(Who::House);
    assert!(has_said("has files from before this act: 7-3 is unenrolled"));
}

#[test]
fn a_member_that_has_lost_everything_is_told_by_its_neighbours_which_acts_to_repeat() {
    let (_turn, mut world) = (turn(), World::new(93));
    world.take(Step::Unenrol, Who::House, Who::Bank, false);
    world.take(Step::Unenrol, Who::House, Who::Shop, false);
    world.take(Step::Enrol, Who::House, Who::Bank, false);
    world.replace_secrets(Who::House);
    // This follows the deposit.
    assert!(world.revoke_host(Who::House));
    world.check();
    let desk = &mut world.desk;
    desk.stop(Who::House);
    desk.shell("rm -r house house-router house-replica machines/house-*; cp -r house.backup house");
    desk.deploy(Who::House, "");
    let is_told = |said: String| said.contains("is from a backup");
    eventually(30, "`pull` refuses", || desk.pki("pull --net house").is_err_and(is_told));
    let said = desk.pki("export router --net house --out new").unwrap_err();
    assert!(!said.contains("unenrol 7-2"), "{said}");
    for step in ["keys --replace forwarding", "keys --replace internal", "unenrol 7-3"] {
        assert!(said.contains(&format!("`tessa pki {step}`")), "{said}");
        desk.must(&format!("{step} --net house"));
    }
    assert!(desk.pki("pull --net house").unwrap_err().contains("remove keys/master1.key"));
    desk.shell("rm house/keys/master1.key");
    desk.deploy(Who::House, "");
    world.check();
    world.heal();
}

#[test]
fn a_router_takes_no_folder_from_before_its_secrets_were_replaced() {
    let (_turn, mut world) = (turn(), World::new(94));
    world.desk.shell("cp -r machines/bank-router old");
    world.replace_secrets(Who::Bank);
    let (desk, folder) = (&mut world.desk, "machines/bank-router");
    let refusal =
        |desk: &Desk| tessa(&["router", "router", "--net"]).arg(desk.path("old")).fails(2);
    assert!(refusal(desk).contains("is behind the replica at"));

    let log = desk.path(folder).with_extension("log");
    desk.shell(&format!("cp {folder}/certs/acts.txt last; cp -r old/. {folder}"));
    desk.reload(Who::Bank);
    eventually(20, "the router refuses to reload", || {
        fs::read_to_string(&log).unwrap().contains("from before an act that this router runs with")
    });

    desk.shell("cp last old/certs/acts.txt; sed -i 's/:20010/:20019/' old/topology.json");
    assert!(refusal(desk).contains("before this act: the forwarding key is replaced"));
}
