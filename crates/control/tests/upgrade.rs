//! What release 0.1 wrote opens whole. The clock is set to just after it was written.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use tessa_clock::{Mono, Now, Wall};
use tessa_config::Member;
use tessa_control::{Credentials, Replica, Setup};
use tessa_store::{Disk, Shelf};
use tessa_trust::folder::{Folder, Roles};
use tessa_wire::IsdAs;

const NOW: Wall = Wall::from_secs(1_799_232_194);
const BANK: IsdAs = IsdAs::new(1, 2);

fn folder(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/written-by-0.1").join(name)
}

fn setup(dir: &Path) -> Setup {
    let member = Member::load(dir).unwrap();
    Setup {
        master_key: member.dir.master0().unwrap(),
        internal_key: member.dir.internal_key().unwrap(),
        credentials: Credentials::load(&member).unwrap(),
        member,
    }
}

/// Starts a replica on a copy of the store in the folder `name`.
fn start(setup: Setup, name: &str) -> Replica {
    let (data, old) = (tempfile::tempdir().unwrap(), folder(name).join("data/store.log"));
    fs::copy(old, data.path().join("store.log")).unwrap();
    let (_disk, log) = Disk::open(data.path(), drop).unwrap();
    assert!(!data.path().join("store.damaged").exists());
    Replica::new(setup, 0, &log, 1, Now { mono: Mono::START, wall: NOW })
}

#[test]
fn a_store_opens_whole() {
    // As many as 0.1 has after a restart. It too leaves out the banned member's segment.
    for (name, expected) in [("core", ([4, 0, 1, 2], 1)), ("bank", ([0, 2, 0, 0], 0))] {
        let mut setup = setup(&folder(name));
        // So that these come from the store alone.
        setup.credentials.member.trcs.truncate(1);
        setup.credentials.member.decisions.clear();
        let replica = start(setup, name);
        let (store, trust) = (replica.store(), replica.trust());
        let shelves = [Shelf::Beacon, Shelf::Up, Shelf::Core, Shelf::Down];
        let count =
            |shelf| store.segments(shelf).filter(|it| it.still_trusted(trust, NOW).is_ok()).count();
        assert_eq!((shelves.map(count), store.counters().rejected), expected, "{name}");
        assert_eq!([1, 2].map(|isd| trust.trcs(isd).len()), [2, 1], "{name}");
        assert!(trust.is_banned(IsdAs::new(1, 3)), "{name}");
        assert!(store.link_states().is_down(IsdAs::new(1, 1), 2), "{name}");
    }
}

#[test]
fn a_cas_folder_still_issues_and_can_be_split_by_role() {
    // An export writes to the folder.
    let copy = tempfile::tempdir().unwrap();
    assert!(
        Command::new("cp")
            .arg("-rT")
            .arg(folder("core"))
            .arg(copy.path())
            .status()
            .unwrap()
            .success()
    );
    let (old, out) = (Folder::new(copy.path()), tempfile::tempdir().unwrap());
    let trust = start(setup(&folder("core")), "core").trust().clone();
    let own = tessa_trust::Credentials::load(&folder("core")).unwrap();
    assert_eq!((own.keys().len(), own.decisions.len(), own.trcs.len()), (3, 1, 3));
    let mut ca = old.authority().unwrap().unwrap();
    assert_eq!((ca.register.len(), ca.root_keys.len()), (3, 2));
    let chain = ca.issue(BANK, trust.latest(1, NOW).unwrap(), NOW).unwrap();
    assert_eq!(trust.verify_chain(&chain, NOW), Ok(()));

    let replica = Roles { replica: true, ..Roles::default() };
    let secrets = old.export(replica, &Folder::scratch(out.path()), &trust, NOW).unwrap();
    assert_eq!(secrets, ["crypto/as/cp-as.key", "keys/internal.key", "keys/master0.key"]);
    assert_eq!(start(setup(out.path()), "core").store().segments(Shelf::Down).count(), 2);
}

#[test]
fn a_hosts_folder_still_vouches_and_trusts_the_domains_that_it_has_saved() {
    let (host, later) = (folder("host"), NOW + Duration::from_secs(3600));
    let ip = Member::load(&host).unwrap().settings.host_ip.unwrap();
    let own = tessa_trust::Credentials::load(&host).unwrap();
    let trust = own.trust_store(later).unwrap();
    assert_eq!(trust.domains().collect::<Vec<_>>(), [1, 2]);
    let message = own.signer(&trust, later).sign(b"x", &[], later);
    let peer = start(setup(&folder("core")), "core");
    assert_eq!(peer.trust().verify_for_host(ip, &message, &[], later).unwrap().isd_as, BANK);
}
