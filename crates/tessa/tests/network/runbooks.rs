//! Runs the commands of `docs/operate/runbooks.md`, on the network that `docs/operate/joining.md` sets up.

use crate::joining::{PAGE as JOINING, commands, run};

const PAGE: &str = include_str!("../../../../docs/operate/runbooks.md");
const NAMES: &str = include_str!("../../../../docs/reference/names.md");

/// What the page leaves to the operator's tools, and what the tests check with.
const TOOLS: &str = r#"
pid() { echo "${1//-/_}"; }
reload() { for dir; do name=$(pid $dir); kill -HUP ${!name}; done; }
stop() { for dir; do name=$(pid $dir); kill ${!name} || true; wait ${!name} || true; done; }
starts() { grep -cE '"(router )?started"' $1.log || true; }
restart() {
  stop "$@"
  for dir; do
    if [[ $dir = *-router ]]; then node='router router-A'; else node='control control-1'; fi
    before=$(starts $dir)
    tessa $node --net $dir 2>> $dir.log &
    declare -g $(pid $dir)=$!
    # SIGHUP ends a process that has yet to catch it.
    until [ $(starts $dir) != $before ]; do sleep 0.01; done
  done
}
pay() { tessa send "$(head -1 received)" payment --timeout 2 --net $1; }
pays() { until pay $1; do sleep 0.2; done; }
cannot_pay() { if pay $1; then exit 1; fi; }
shown() { until tessa name show payments@BANKDEFF --net house | grep "$1"; do sleep 0.2; done; }
refused() { if "${@:2}" 2> said; then exit 1; fi; grep "$1" said; }
# With the CA's key in that folder, a thief certifies a key of its own in the bank's name.
forge() {
  mkdir forger && cp -r bank/topology.json bank/certs forger && rm -f forger/certs/*.decision
  tessa pki keys --net forger
  tessa pki request 7-ff00:0:20 --net forger --out forged.csr
  rm $1/topology.json
  tessa pki approve forged.csr --replace --net $1 --out forger/crypto/as/chain.pem
}
# Fails if the two folders have a secret in common.
share_nothing() {
  test -z "$(find $1 $2 -name '*.key' -exec sha256sum {} + | cut -c1-64 | sort | uniq -d)"
}
"#;

/// The page's commands from this heading up to the next.
fn section(heading: &str) -> String {
    let (_, rest) = PAGE.split_once(&format!("# {heading}\n")).expect("the page has it");
    commands(rest.split("\n#").next().unwrap())
}

/// Its commands one by one, with each loop as one.
fn steps_of(runbook: &str) -> Vec<String> {
    let mut steps = Vec::<String>::new();
    for line in runbook.lines().filter(|line| !line.is_empty()) {
        match steps.last_mut() {
            Some(open) if line.starts_with(' ') || line == "done" => *open += &format!("\n{line}"),
            _ => steps.push(line.to_owned()),
        }
    }
    steps
}

fn run_after_joining(address: u8, steps: &[&str]) {
    let (network, _) = JOINING.split_once("\n## Replace a root").unwrap();
    run(&[TOOLS, &commands(network), &steps.join("\n")].concat(), address);
}

#[test]
fn no_stolen_folder_survives_its_runbook() {
    let steps = [
        &section("A host"),
        "sleep 1; cannot_pay teller
         tessa pki host key --net clerk --out clerk.pub
         tessa pki host grant clerk.pub --ip 127.0.0.1 --successor --net bank --out clerk
         cp -r bank-replica thief && pay thief",
        &section("A replica"),
        "pays clerk; cannot_pay thief; cannot_pay teller
         share_nothing thief bank-replica; share_nothing thief bank-router
         cp -r house-replica ca-thief",
        &section("A CA replica"),
        "pays clerk; cannot_pay teller
         share_nothing ca-thief house-replica; share_nothing ca-thief house-router
         forge ca-thief; cannot_pay forger; pays clerk",
    ];
    run_after_joining(21, &steps);
}

#[test]
fn a_stolen_router_folder_does_not_survive_its_runbook() {
    let runbook = section("A router");
    let (now, a_day_later) = runbook.split_at(runbook.find("rm bank/keys").unwrap());
    let steps = [
        "cp -r bank-router thief",
        now,
        "pays teller",
        a_day_later,
        "sleep 1; pays teller; share_nothing thief bank-router; share_nothing thief bank-replica",
    ];
    run_after_joining(31, &steps);
}

#[test]
fn the_runbooks_end_if_the_next_key_was_stolen_too() {
    let steps = [
        "tessa pki export replica --next --net bank --out bank-replica
         tessa pki export ca --next --net house --out house-replica
         reload bank-replica house-replica; cp -r bank-replica thief; cp -r house-replica ca-thief",
        &section("A replica"),
        "pays teller; cannot_pay thief; share_nothing thief bank-replica",
        &section("A CA replica"),
        "pays teller; share_nothing ca-thief house-replica",
    ];
    run_after_joining(32, &steps);
}

#[test]
fn the_runbook_ends_if_the_keys_are_revoked_first() {
    let runbook = section("A replica");
    let [digests, revoke] = ["> bank-stolen-keys", "< bank-stolen-keys"]
        .map(|word| runbook.lines().find(|line| line.ends_with(word)).unwrap());
    let (replace, _) = runbook.split_once("until tessa paths").unwrap();
    let (_, finish) = runbook.split_once(revoke).unwrap();
    let steps = [
        "cp -r bank-replica thief",
        digests,
        revoke,
        &replace.replace(digests, ""),
        finish,
        "pays teller; cannot_pay thief; share_nothing thief bank-replica",
    ];
    run_after_joining(33, &steps);
}

#[test]
fn a_backup_from_before_a_theft_is_restored() {
    let backup = section("Back up and restore");
    let (backup, restore) = backup.split_at(backup.find("tar -xzf").unwrap());
    let steps = [
        backup,
        "cp -r house-replica ca-thief",
        &section("A CA replica"),
        "stop house-router house-replica; rm -r house house-router house-replica",
        &restore[..restore.find("until").unwrap()],
        "until tessa pki pull --net house > said 2>&1; grep 'is from a backup' said; do sleep 0.2; done
         grep -o 'keys --replace [a-z]*' said | xargs -I{} sh -c 'tessa pki {} --net house'
         rm house/$(grep -o keys/master1.key said)",
        &restore[restore.find("tessa pki export").unwrap()..],
        "pays teller; share_nothing ca-thief house-replica; share_nothing ca-thief house-router",
        &section("A CA replica"),
        "pays teller; share_nothing ca-thief house-replica; share_nothing ca-thief house-router",
    ];
    run_after_joining(34, &steps);
}

#[test]
fn a_stolen_members_folder_does_not_survive_its_runbook() {
    let steps = [
        "cp -r bank thief && pay thief",
        &section("A member's own folder"),
        "pays teller; cannot_pay thief; share_nothing thief bank",
    ];
    run_after_joining(35, &steps);
}

#[test]
fn what_a_stolen_root_has_certified_does_not_survive_its_replacement() {
    let (_, section) = JOINING.split_once("\n## Replace a root").unwrap();
    let runbook = commands(section.split("\n#").next().unwrap());
    assert!(runbook.contains("--grace 2h"));
    let steps = [
        "cp -r house thief; forge thief
         # So the network hears of that chain.
         cp forger/crypto/as/chain.pem house-replica/crypto/ca/issued; reload house-replica
         pays forger",
        &runbook.replace("--grace 2h", "--grace 0s"),
        "sleep 5; cannot_pay forger; pays teller",
    ];
    run_after_joining(36, &steps);
}

#[test]
fn a_restored_ca_serves_again_and_undoes_no_revocation() {
    let backup = section("Back up and restore");
    let (backup, restore) = backup.split_at(backup.find("tar -xzf").unwrap());
    let steps = [
        backup,
        "cp -r bank-replica thief",
        &section("A replica"),
        "stop house-router house-replica; rm -r house house-router house-replica",
        restore,
        "pays teller; cannot_pay thief; ls house/certs/key-*.decision",
    ];
    run_after_joining(22, &steps);
}

#[test]
fn a_restore_ends_on_the_key_in_use_although_the_neighbours_are_heard_late() {
    let backup = section("Back up and restore").replace("export ca", "export replica");
    let backup = backup.replace("house", "bank").replace("7-ff00:0:20", "7-ff00:0:1");
    let (backup, restore) = backup.split_at(backup.find("tar -xzf").unwrap());
    let steps = [
        backup,
        "tessa pki export replica --next --net bank --out bank-replica; reload bank-replica
         tessa pki retire 7-ff00:0:20 --net house
         tessa pki export ca --net house --out house-replica; reload house-replica
         until tessa pki export replica --net bank --out bank-replica | grep -v cp-as; do sleep 0.2; done
         stop bank-router bank-replica; rm -r bank bank-router bank-replica
         kill -STOP $house_router
         (until [ -e looks ]; do sleep 0.1; done; kill -CONT $house_router) &",
        &restore.replace("tessa paths", "touch looks; tessa paths --timeout 30"),
        "ls bank-replica/crypto/as/next-001.key; pays teller",
    ];
    run_after_joining(37, &steps);
}

#[test]
fn names_outlast_the_runbooks_and_a_thiefs_do_not() {
    let (_, root) = JOINING.split_once("\n## Replace a root").unwrap();
    let root = commands(root.split("\n#").next().unwrap()).replace("--grace 2h", "--grace 0s");
    let steps = [
        &commands(NAMES),
        "cp -r bank-replica thief
         tessa name publish payments@BANKDEFF 7-ff00:0:20,10.6.6.6:31000/0 --net thief; shown 10.6.6.6",
        &section("A replica"),
        "shown 'is not known to publish'
         tessa name publish payments@BANKDEFF 7-ff00:0:20,10.0.0.7:31000/0 --net bank; shown 10.0.0.7",
        &root.replace("publish S2.trc --net house", "publish S2.trc --net bank"),
        "shown 'no longer counts'; tessa pki trc publish S2.trc --net house; shown 10.0.0.7",
        &section("A member's own folder"),
        "pays teller; shown 10.0.0.7",
    ];
    run_after_joining(38, &steps);
}

#[test]
fn what_a_thief_does_before_each_step_ends_with_its_key() {
    let meanwhile = "
        tessa name publish payments@BANKDEFF 7-ff00:0:20,10.6.6.6:31000/0 --net thief || true
        tessa pki host revoke teller.pub --force --net thief || true
        tessa pki pull --net bank || true\n";
    let steps = [
        &commands(NAMES),
        "cp -r bank-replica thief",
        meanwhile,
        "shown 10.6.6.6; while pay teller; do sleep 0.2; done
         tessa name publish cards@BANKDEFF 7-ff00:0:20,10.0.0.9:31000/0 --net bank",
        &steps_of(&section("A replica")).join(meanwhile),
        "pays teller; cannot_pay thief; restart bank-replica house-replica; pays teller
         until tessa name show cards@BANKDEFF --net house; do sleep 0.2; done
         # The folder has two words on it, and the older may be out of date.
         shown 'is not known to publish'
         tessa name publish payments@BANKDEFF 7-ff00:0:20,10.0.0.7:31000/0 --net bank; shown 10.0.0.7
         tessa pki host grant teller.pub --ip 127.0.0.1 --net bank --out teller",
    ];
    run_after_joining(131, &steps);
}

#[test]
fn services_that_a_stolen_ca_has_forged_end_with_it_although_they_were_pulled() {
    let steps = [
        &commands(NAMES),
        "cp -r house-replica thief; forge thief
         cp forger/crypto/as/chain.pem house-replica/crypto/ca/issued; reload house-replica; pays forger
         tessa name publish payments@BANKDEFF 7-ff00:0:20,10.6.6.6:31000/0 --net forger
         tessa pki pull --net bank; rm house-replica/crypto/ca/issued/chain.pem",
        &section("A CA replica"),
        "tessa pki export replica --net bank --out bank-replica; restart bank-replica; pays teller
         tessa name publish cards@BANKDEFF 7-ff00:0:20,10.0.0.9:31000/0 --net bank
         tessa name show payments@BANKDEFF --net bank | grep 10.0.0.7",
    ];
    run_after_joining(132, &steps);
}

/// Runs a runbook up to the first step that has these words, and then again from its first line.
fn begin_again(heading: &str, cut_before: &str) -> String {
    let steps = steps_of(&section(heading));
    let cut = steps.iter().position(|step| step.contains(cut_before)).unwrap();
    [&steps[..cut], &steps].concat().join("\n")
}

#[test]
fn the_runbook_for_a_ca_ends_the_theft_if_it_is_begun_again() {
    for (cut_before, address) in ["export ca", "restart", "reload"].into_iter().zip(133..) {
        let steps = [
            "cp -r house-replica thief",
            &begin_again("A CA replica", cut_before),
            "pays teller; cannot_pay thief; share_nothing thief house-replica
             forge thief; cannot_pay forger
             refused revoked tessa pki accept forger/crypto/as/chain.pem --net forger",
        ];
        run_after_joining(address, &steps);
    }
}

#[test]
fn the_runbook_for_a_members_folder_ends_the_theft_if_it_is_begun_again() {
    for (cut_before, address) in ["pki revoke", "rm -r"].into_iter().zip(136..) {
        let steps = [
            "cp -r bank thief",
            &begin_again("A member's own folder", cut_before),
            "pays teller; cannot_pay thief; share_nothing thief bank",
        ];
        run_after_joining(address, &steps);
    }
}
