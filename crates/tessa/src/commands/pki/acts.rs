//! Has each change to a folder join its chain of acts, and brings a restored folder up to date.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tessa_clock::Wall;
use tessa_trust::folder::{CaughtUp, Folder};
use tessa_trust::{ActId, Acts, Credentials, Deposit, Material, Revived, TrustStore};

use super::{Net, member, replicas};

/// How long a replica that hangs holds up a router's start. They share a network, so it is many round trips.
const ROUTERS_PATIENCE: Duration = Duration::from_millis(200);

/// Runs a command, and records what it has changed, even if it then failed.
pub fn record(net: &Net, now: Wall, command: impl FnOnce() -> Result<()>) -> Result<()> {
    let before = net.folder().begin_act(now)?;
    let done = command();
    // To fail now would have the command repeated, although it has taken effect.
    if let Err(error) = net.folder().end_act(&before, now) {
        say!("the next command or export will add this to the chain of acts: {error}");
    }
    done
}

/// The same for a command that must start from all that has been done.
pub fn record_next(net: &Net, now: Wall, command: impl FnOnce() -> Result<()>) -> Result<()> {
    record(net, now, || {
        check_not_behind(net, &net.folder().acts()?)?;
        net.folder().check_own_acts()?;
        command()
    })
}

/// The guard before every command that hands a folder's files to a machine: refuses if that would undo
/// an act. Records edits by hand, and returns the acts that the files rest on. The `turn` ends before
/// any replica is waited for.
pub fn begin_hand_out(
    net: &Net,
    (out, gets_secrets): (&Folder, bool),
    turn: Option<tessa_disk::Lock>,
    now: Wall,
) -> Result<Acts> {
    let acts = net.folder().begin_export(out, gets_secrets, now)?;
    drop(turn);
    check_repeated(net, &check_not_behind(net, &acts)?, now)?;
    Ok(acts)
}

/// Refuses if an earlier export, or a running replica, has an act that the folder's `own` lack. Returns
/// the deposits that tell of acts which the replicas have lost too.
pub fn check_not_behind(net: &Net, own: &Acts) -> Result<Vec<Deposit>> {
    let (folder, dir) = (net.folder(), net.dir.display());
    folder.machines().iter().try_for_each(|machine| folder.check_not_behind(own, machine))?;
    let answers = replicas::last_acts(net, replicas::TIMEOUT)?;
    if let Some((replica, _)) =
        answers.iter().find(|(_, it)| it.own.iter().any(|it| own.lacks_last_of(it)))
    {
        bail!(
            "{dir} is behind the replica at {replica}, as after a restore; fetch that machine's \
             folder, and run `tessa pki catch-up FOLDER --net {dir}`"
        );
    }
    Ok(answers.iter().flat_map(|(_, it)| &it.lost).flat_map(|it| Deposit::parse(it)).collect())
}

/// Acts that machines have been given. Empty if the folder cannot tell which is the last of those.
pub fn handed_out(net: &Net) -> Result<Vec<ActId>> {
    let Some(mut ids) = net.folder().handed_out() else { return Ok(Vec::new()) };
    // A backup, or another administrator's copy, knows nothing of later exports.
    let answers = replicas::last_acts(net, replicas::TIMEOUT)?.into_iter();
    ids.extend(answers.filter_map(|(_, it)| Some(ActId::from(it.own?.last_act))));
    Ok(ids)
}

/// Refuses until the `lost` acts have been repeated in the folder. The word of a key that is revoked, or
/// that the member has left behind, counts for nothing.
pub fn check_repeated(net: &Net, lost: &[Deposit], now: Wall) -> Result<()> {
    if lost.is_empty() {
        return Ok(());
    }
    let (own, trust) = (Credentials::load(&net.dir)?, net.current(now)?);
    let signer = own.signer(&trust, now);
    let keys = own.keys().iter().map(|key| key.public()).skip_while(|&key| key != signer.public());
    let keys = Vec::from_iter(keys.filter(|key| !trust.is_revoked(signer.isd_as().isd(), key)));
    let signed = lost.iter().filter(|it| keys.iter().any(|key| it.is_by(key)));
    let revived = own.past.revives(signed.map(|it| &it.given_up));
    let acts = Vec::from_iter(revived.iter().map(Revived::to_string)).join(", and ");
    ensure!(revived.is_empty(), "{} is from a backup, and since then {acts}", net.dir.display());
    Ok(())
}

/// What the replicas say of a router's folder. A router stores nothing, so its machine's backup looks whole.
pub enum Standing {
    Unanswered,
    Current,
    /// It has a secret that is replaced.
    Behind(String),
}

pub fn check_router(dir: &Path) -> Result<Standing> {
    let net = Net { dir: dir.to_owned() };
    let mut standing = Standing::Unanswered;
    for (replica, answer) in replicas::last_acts(&net, ROUTERS_PATIENCE)? {
        standing = Standing::Current;
        let Some(given_up) = answer.own.filter(|it| !it.marks.is_empty()) else { continue };
        for revived in net.folder().past()?.revives([&given_up]) {
            if let Revived::Secret(kind) = revived {
                return Ok(Standing::Behind(format!(
                    "{} is behind the replica at {replica}, where {kind} is given up; export it \
                     again, and copy all of it",
                    dir.display()
                )));
            }
        }
    }
    Ok(standing)
}

#[derive(clap::Args)]
pub struct CatchUpArgs {
    /// Folders as the member's machines have them. Those that it was exported to are read anyway.
    #[arg(value_name = "DIR")]
    machines: Vec<PathBuf>,
    #[command(flatten)]
    pub(super) net: Net,
}

pub fn catch_up(args: CatchUpArgs, now: Wall) -> Result<()> {
    let (net, folder) = (&args.net, args.net.folder());
    for dir in &args.machines {
        ensure!(dir.is_dir(), "{} is no folder", dir.display());
    }
    let mut machines = Vec::from_iter(args.machines.iter().map(|dir| Folder::new(dir)));
    machines.extend(folder.machines());
    let CaughtUp { changes, void, stale } = folder.catch_up(&machines, now)?;
    changes.iter().for_each(|change| say!("{change}"));
    for act in void {
        say!("this folder's own act changes nothing, so do it again if you still mean it: {act}");
    }
    for file in stale {
        say!("none of those folders has the last {}, so bring it up to date by hand", file.name());
    }
    let mut trust = net.installed(now)?;
    for machine in &machines {
        learn(machine, &mut trust, now)?;
    }
    let is_sound = |key: &_| trust.home().is_none_or(|isd| !trust.is_revoked(isd, key));
    for machine in &machines {
        for path in folder.take_member_keys(machine, is_sound)? {
            say!("saved {}", path.display());
        }
    }
    if !folder.member_keys()?.is_empty() {
        member::save_learned(net, &Credentials::load(&net.dir)?, &trust, now)?;
    }
    folder.check_own_acts()?;
    check_repeated(net, &check_not_behind(net, &folder.acts()?)?, now)?;
    match machines.is_empty() {
        true => {
            say!("no machine's folder is at hand, so what was done since a backup is not known")
        }
        false => say!("{} has every act of those folders", net.dir.display()),
    }
    Ok(())
}

/// Adds a machine's TRCs, chains and decisions, as far as they verify.
fn learn(machine: &Folder, trust: &mut TrustStore, now: Wall) -> Result<()> {
    let (mut trcs, chains, decisions) = (machine.trcs()?, machine.chains()?, machine.decisions()?);
    // Only a replica is given the operator's revocations of hosts. A host saves all that it hears of.
    let is_replicas = !machine.member_keys()?.is_empty();
    let (decisions, mut fetched): (Vec<_>, Vec<_>) =
        decisions.into_iter().partition(|it| is_replicas || it.is_by_root());
    fetched.extend(machine.fetched_revocations()?);
    trcs.sort_by_key(|trc| trc.id());
    // An admission may need an update, and another domain's TRC that admission.
    for _ in 0..2 {
        trcs.iter().for_each(|trc| drop(trust.learn(Material::Trc(trc.clone()), now)));
        trust.add_saved(&chains, &decisions, now)?;
    }
    // The domain has said nothing of those that are left, so the operator has installed them.
    trcs.retain(|trc| !trust.is_admitted(trc.id().isd) && !trust.is_withdrawn(trc.id().isd));
    trust.install(&trcs, now)?;
    Ok(trust.add_fetched(&fetched, now)?)
}
