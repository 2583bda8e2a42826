//! Random orders of all that operators do, against a model: the last decision on a subject holds.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tessa_clock::{Mono, Now, Wall};
use tessa_proto::tessa::trust::TrustMessage;
use tessa_proto::tessa::trust::trust_message::Kind as Message;
use tessa_trust::folder::Folder;
use tessa_trust::{
    Authority, Credentials, Decision, Domain, Draft, Handover, Identity, Kind, Material,
    PrivateKey, Subject, Trc, TrustStore, feed,
};
use tessa_wire::IsdAs;

use super::issuer::Issuer;

const START: Wall = Wall::from_secs(1_800_000_000);
const ROOTS: [IsdAs; 2] = [IsdAs::new(1, 1), IsdAs::new(1, 2)];
const BANK: IsdAs = IsdAs::new(1, 10);

/// Two holders of roots, each with a folder that may be offline. The first runs the replica and CA.
struct World {
    dir: tempfile::TempDir,
    now: Wall,
    voters: Vec<Identity>,
    holders: [Authority; 2],
    /// Every TRC so far, of every base.
    trcs: Vec<Trc>,
    replica: TrustStore,
    /// Another member's replica, which hears everything over the network.
    neighbour: TrustStore,
    /// The first holder's own signing keys, which revoke its hosts.
    member: Credentials,
    subjects: Vec<Subject>,
    /// By place in `subjects`, whether the last decision was a lifting.
    model: BTreeMap<usize, bool>,
}

fn store_with(trcs: &[Trc], now: Wall) -> TrustStore {
    let mut store = TrustStore::new();
    store.set_home(1);
    store.install(trcs, now).unwrap();
    store
}

fn tell(from: &TrustStore, to: &mut TrustStore, now: Wall) {
    for batch in feed::pack(from, from.since(0).map(|(_, piece)| piece)) {
        feed::receive(to, TrustMessage { kind: Some(Message::Batch(batch)) }, now);
    }
}

fn copy(from: &Path, to: &Path) {
    fs::remove_dir_all(to).ok();
    fs::create_dir_all(to.join("certs")).unwrap();
    for file in fs::read_dir(from.join("certs")).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), to.join("certs").join(file.file_name())).unwrap();
    }
}

impl World {
    fn new() -> World {
        let domain = Domain::with_members(&ROOTS, &[BANK], START);
        let abroad = Domain::with_members(&[IsdAs::new(2, 1)], &[], START);
        let key = || Subject::Key(BANK, PrivateKey::generate().public().clone());
        let host = || Subject::Host(ROOTS[0], PrivateKey::generate().public().clone());
        let trcs = vec![domain.trc().clone()];
        let mut world = World {
            dir: tempfile::tempdir().unwrap(),
            now: START,
            voters: domain.voters().to_vec(),
            holders: ROOTS.map(|root| domain.authority(root).unwrap().clone()),
            replica: store_with(&trcs, START),
            neighbour: store_with(&trcs, START),
            trcs,
            subjects: vec![
                Subject::Member(BANK),
                Subject::domain_of(abroad.trc()),
                key(),
                key(),
                host(),
                host(),
            ],
            member: domain.credentials(ROOTS[0]),
            model: BTreeMap::new(),
        };
        for holder in 0..2 {
            world.folder(holder).save_trc(domain.trc()).unwrap();
            copy(&world.path(holder, "own"), &world.path(holder, "backup"));
        }
        world.settle();
        world
    }

    fn path(&self, holder: usize, name: &str) -> PathBuf {
        self.dir.path().join(format!("{name}-{holder}"))
    }

    fn folder(&self, holder: usize) -> Folder {
        Folder::scratch(&self.path(holder, "own"))
    }

    /// What a command in that folder knows.
    fn view(&self, holder: usize, is_online: bool) -> TrustStore {
        let mut view = store_with(&self.folder(holder).trcs().unwrap(), self.now);
        view.add_saved(&[], &self.folder(holder).decisions().unwrap(), self.now).unwrap();
        if is_online {
            tell(&self.replica, &mut view, self.now);
        }
        view
    }

    /// `export` and SIGHUP.
    fn export(&mut self, holder: usize, mut view: TrustStore) {
        let folder = self.folder(holder);
        for again in
            self.holders[holder].carry_over(view.decisions(1), view.trcs(1).last().unwrap())
        {
            view.add_decision(again, self.now).unwrap();
        }
        folder.keep_trcs(view.trcs(1), true).unwrap();
        folder.keep_decisions(&view, ROOTS[holder]).unwrap();
        self.replica.install(&folder.trcs().unwrap(), self.now).unwrap();
        self.replica.add_saved(&[], &folder.decisions().unwrap(), self.now).unwrap();
    }

    fn decide(&mut self, holder: usize, is_online: bool, subject: usize, lifted: bool) {
        if let Subject::Host(_, host) = &self.subjects[subject] {
            let signer = self.member.signer(&self.view(0, is_online), self.now);
            let revocation = Decision::revoke_host(host, &signer, self.now).unwrap();
            self.folder(0).save_decision(&revocation).unwrap();
            self.model.insert(subject, false);
            return self.export(0, self.view(0, is_online));
        }
        let mut view = self.view(holder, is_online);
        let (trc, about) = (view.trcs(1).last().unwrap(), &self.subjects[subject]);
        let lifted = lifted && !matches!(about, Subject::Key(..));
        let decision = self.holders[holder].decide(about, lifted, self.now, trc).unwrap();
        view.add_decision(decision, self.now).unwrap();
        self.model.insert(subject, lifted);
        self.export(holder, view);
    }

    fn new_roots(&mut self) -> Vec<Identity> {
        let roots = ROOTS.map(|root| Identity::standard(Kind::Root, root, self.now).unwrap());
        (0..2).for_each(|holder| self.holders[holder].root_keys.push(roots[holder].key.clone()));
        roots.into()
    }

    /// Replaces both roots. With no `holder`, a member without a root publishes that.
    fn roll_over(&mut self, holder: Option<usize>, is_online: bool) {
        let before = self.trcs.last().unwrap().clone();
        let old_roots = self.holders.iter().filter_map(|holder| holder.root(&before));
        let signers = Vec::from_iter(self.voters.iter().cloned().chain(old_roots));
        let vote = Handover::vote(&before, self.new_roots(), &signers, Duration::ZERO, self.now);
        self.trcs.push(vote.unwrap().trc);
        match holder {
            Some(holder) => self.publish(holder, is_online),
            None => self.replica.install(&self.trcs, self.now).unwrap(),
        }
    }

    fn reset(&mut self, holder: usize, is_online: bool) {
        let roots = self.new_roots();
        let certificates = self.voters.iter().chain(&roots).map(|it| it.cert.clone()).collect();
        let draft = Draft { certificates, cores: ROOTS.into(), ..Draft::default() };
        let payload = draft.base(self.trcs.last().unwrap().id().serial + 1, self.now).unwrap();
        let unsigned = Trc::unsigned(&payload.encode().unwrap()).unwrap();
        self.trcs.push(unsigned.signed_as_needed(None, &self.voters, self.now).unwrap());
        self.neighbour.install(&self.trcs, self.now).unwrap();
        self.publish(holder, is_online);
        self.publish(1 - holder, false);
    }

    fn publish(&mut self, holder: usize, is_online: bool) {
        let mut view = self.view(holder, is_online);
        view.install(&self.trcs, self.now).unwrap();
        self.export(holder, view);
    }

    fn restore(&mut self, holder: usize, is_online: bool) {
        copy(&self.path(holder, "backup"), &self.path(holder, "own"));
        let view = self.view(holder, is_online);
        match view.trcs(1)[0].id().base == self.replica.trcs(1)[0].id().base {
            true => self.export(holder, view),
            false => self.publish(holder, is_online),
        }
    }

    /// The replica starts again: from its disk in the order of a store, or with none.
    fn restart(&mut self, has_disk: bool) {
        let mut disk = Vec::from_iter(self.replica.since(0).map(|(_, piece)| piece.clone()));
        disk.sort_by_key(|piece| (piece.rank(), piece.id()));
        self.replica = store_with(&self.trcs, self.now);
        match has_disk {
            true => disk.into_iter().for_each(|piece| drop(self.replica.add(piece, self.now))),
            false => tell(&self.neighbour, &mut self.replica, self.now),
        }
    }

    /// Lets the CA, which has a certificate from its root but no root's key, do what is due.
    fn settle(&mut self) {
        self.now += Duration::from_secs(10);
        let mut ca = self.holders[0].clone();
        ca.issue(ROOTS[0], self.trcs.last().unwrap(), self.now).unwrap();
        self.holders[0].certs.clone_from(&ca.certs);
        ca.root_keys.clear();
        Issuer::new(ca).poll(&mut self.replica, Now { mono: Mono::START, wall: self.now });
        self.member.revoke_hosts_again(&mut self.replica, self.now);
        tell(&self.replica, &mut self.neighbour, self.now);
    }

    fn check(&self, story: &[String]) {
        let mut newcomer = store_with(&self.trcs, self.now);
        tell(&self.neighbour, &mut newcomer, self.now);
        let stores =
            [("replica", &self.replica), ("neighbour", &self.neighbour), ("newcomer", &newcomer)];
        for (name, store) in stores {
            let held = self.subjects.iter().map(|it| store.decision(1, it)).enumerate();
            let held = BTreeMap::from_iter(held.filter_map(|(at, it)| Some((at, it?.lifted))));
            assert_eq!(held, self.model, "at the {name} after {story:#?}");
        }
    }
}

/// `TESSA_SEEDS=FIRST..END` plays others.
#[test]
fn only_a_later_decision_changes_one_in_any_order_of_events() {
    let seeds = std::env::var("TESSA_SEEDS").unwrap_or("0..40".into());
    let (first, end) = seeds.split_once("..").expect("seeds are given as FIRST..END");
    let seeds = first.parse().unwrap()..end.parse().unwrap();
    // With the roots' subjects alone, and with the hosts too.
    for (seed, subjects) in seeds.flat_map(|seed| [(seed, 4), (seed, 6)]) {
        let (mut rng, mut world) = (fastrand::Rng::with_seed(seed), World::new());
        let mut story = vec![format!("seed {seed}, {subjects} subjects")];
        for _ in 0..25 {
            let (holder, is_online) = (rng.usize(..2), rng.bool());
            let (step, subject, flag) =
                (rng.u8(..12), rng.usize(..subjects + 2) % subjects, rng.bool());
            story.push(format!("{:?}", (step, holder, is_online, subject, flag)));
            match step {
                0..5 => world.decide(holder, is_online, subject, flag),
                5 | 6 => world.roll_over(flag.then_some(holder), is_online),
                7 => world.reset(holder, is_online),
                8 => copy(&world.path(holder, "own"), &world.path(holder, "backup")),
                9 => world.restore(holder, is_online),
                10 => world.export(holder, world.view(holder, is_online)),
                _ => world.restart(flag),
            }
            world.settle();
            world.check(&story);
        }
    }
}

#[test]
fn what_a_replaced_root_signs_later_counts_nowhere() {
    let mut world = World::new();
    let (thief, old) = (world.holders[1].clone(), world.trcs[0].clone());
    world.decide(1, true, 0, false);
    world.roll_over(None, true);
    world.settle();
    for (subject, at) in [(0, world.now), (1, START), (2, START)] {
        let forged: Decision =
            thief.decide(&world.subjects[subject], subject == 0, at, &old).unwrap();
        assert!(world.replica.learn(Material::Decision(forged), world.now).is_err());
    }
    world.settle();
    world.check(&[]);
}
