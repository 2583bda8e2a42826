//! Setting up a host that holds none of the member's keys.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tessa_clock::Wall;
use tessa_config::{Member, NetDir};
use tessa_trust::alias::{alias_of, is_alias, may_claim};
use tessa_trust::folder::{Folder, read_public_key, to_pem};
use tessa_trust::{Acts, Credentials, Decision, PublicKey, Subject, TrustStore, Validity};

use super::{Net, acts, check_digest, decide, digest, lock, out};

const KEY_LABEL: &str = "PUBLIC KEY";

#[derive(clap::Subcommand)]
pub enum Command {
    /// On the host: make its key, unless it has one, and write the public half.
    Key(KeyArgs),
    /// As the member: let that key vouch for the endpoints at one IP address, and write all else
    /// that the host needs. Repeat it before the grant ends.
    Grant(GrantArgs),
    /// As the member: end every grant to a host's key, or to those that an address has had, for good.
    Revoke(RevokeArgs),
}

pub fn run(command: Command, now: Wall) -> Result<()> {
    match command {
        Command::Key(args) => key(args),
        Command::Grant(args) => grant(args, now),
        Command::Revoke(args) => revoke(args, now),
    }
}

#[derive(clap::Args)]
pub struct KeyArgs {
    /// The host's folder.
    #[arg(long, value_name = "HOSTDIR")]
    pub(super) net: PathBuf,
    /// Where to write the public key.
    #[arg(long, value_name = "FILE", value_parser = out::parse)]
    out: PathBuf,
}

fn key(args: KeyArgs) -> Result<()> {
    let spki = host_folder(&args.net)?.keep_host_key()?.public().spki();
    out::write(&args.out, &to_pem(KEY_LABEL, [&spki]))?;
    say!("digest {}", digest(&spki));
    Ok(())
}

#[derive(clap::Args)]
pub struct GrantArgs {
    /// The public key from `tessa pki host key`.
    key: PathBuf,
    /// The address that the host binds.
    #[arg(long, required_unless_present = "behind_nat")]
    ip: Option<IpAddr>,
    /// The host is behind a NAT or a firewall that lets only replies in. Its address is then an alias, made from its key.
    #[arg(long, conflicts_with = "ip")]
    behind_nat: bool,
    #[command(flatten)]
    net: Net,
    /// The host's folder, or one to be copied over it. Nothing secret is written.
    #[arg(long, value_name = "HOSTDIR")]
    out: PathBuf,
    /// How long the grant lasts.
    #[arg(long, value_name = "TIME", default_value = "7d", value_parser = tessa_clock::parse_duration)]
    lifetime: Duration,
    /// Refuse a key with any other digest.
    #[arg(long, value_name = "HEX")]
    digest: Option<String>,
    /// The address or all old grants have been revoked, and this key was not meant. Give it once, and never from a timer.
    #[arg(long)]
    successor: bool,
}

fn grant(args: GrantArgs, now: Wall) -> Result<()> {
    let key = read_public_key(&args.key)?;
    check_digest(&key.digest(), args.digest.as_deref())?;
    let alias = IpAddr::V6(alias_of(&key));
    let ip = args.ip.map_or(alias, |ip| ip.to_canonical());
    ensure!(!ip.is_unspecified(), "{ip} is no host's address");
    if is_alias(ip) {
        ensure!(ip == alias, "{ip} is the alias of another key; use --behind-nat in place of --ip");
        ensure!(may_claim(&key), "a host behind NAT needs a key on P-256");
    }
    ensure!(!args.lifetime.is_zero(), "a grant needs a --lifetime; see `tessa pki host revoke`");
    let folder = host_folder(&args.out)?;
    ensure!(
        folder.key_files()?.iter().all(|(_, held)| *held == key),
        "{} is the folder of a host with another key",
        args.out.display()
    );
    let turn = lock(&args.net.dir, false).with_context(|| args.net.dir.display().to_string())?;
    let mut member = Member::load(&args.net.dir)?;
    let (me, own) = (member.topology.isd_as, Credentials::of(&member)?);
    ensure!(!own.keys().is_empty(), "{} has no member's key", args.net.dir.display());
    args.net.folder().check_no_edit_undone()?;
    let acts = acts::begin_hand_out(&args.net, (&folder, false), Some(turn), now)?;
    let (mut trust, revocation) = (args.net.current(now)?, Subject::Host(me, key.clone()));
    check_signers(&args.net, &own, &trust, now)?;
    ensure!(
        trust.lasting_revocations(me).all(|decision| decision.subject != revocation),
        "{} is revoked; have the host make a new key in an empty folder",
        args.key.display()
    );
    if let Some(file) = args.net.folder().fetched_from_a_members_folder(&revocation)? {
        bail!(
            "{} was revoked by keys that have been revoked since. If that was you, run `tessa pki host \
             revoke` again; if it was their thief, remove {}",
            args.key.display(),
            file.display()
        );
    }
    (member.dir, member.settings.host_ip) = (NetDir::new(&args.out), Some(ip));
    check_undoes_nothing(&args.net, &acts, &member)?;
    let time = Validity { from: now, until: now + args.lifetime };
    check_above_floor(&args, (&key, ip), trust.grants_end_up_to(me))?;
    let ended = last_revocation_of(ip, &args.net, &own, &trust)?;
    let grants = own.grant_successor(&key, ip, time, succeeds(&args, (&key, ip), ended, now)?)?;

    args.net.folder().check_resets(&folder, &trust)?;
    args.net.folder().save_granted(&key, ip)?;
    trust.domains().try_for_each(|isd| folder.keep_trcs(trust.trcs(isd), true))?;
    let signer = own.signer(&trust, now);
    own.sign_revocations_again(&mut trust, false, now);
    folder.keep_decisions(&trust, me)?;
    folder.save_chain(signer.chain())?;
    folder.note_last_act(&acts)?;
    member.save()?;
    folder.save_grants(&grants)?;
    args.net.folder().keep_grants(&grants)?;
    say!("{} may run a host of {} at {}, {time}", args.out.display(), member.topology.isd_as, ip);
    Ok(())
}

/// Refuses to renew a grant from before the `floor`, since this folder may never have heard that it was revoked.
fn check_above_floor(
    args: &GrantArgs,
    (key, ip): (&PublicKey, IpAddr),
    floor: Option<Wall>,
) -> Result<()> {
    let Some(floor) = floor.filter(|_| !args.successor) else { return Ok(()) };
    let folders = [args.net.folder(), Folder::new(&args.out)];
    let last = folders.iter().filter_map(|it| it.last_granted(key, ip)).max();
    ensure!(
        last.is_none_or(|last| floor < last),
        "every grant up to {floor} has ended, since the network keeps no earlier revocation; if {} \
         was never revoked, add --successor this once",
        args.key.display()
    );
    Ok(())
}

/// The last revocation of the address that this key is from after. Refuses if it may be one that has `ended`.
fn succeeds(
    args: &GrantArgs,
    (key, ip): (&PublicKey, IpAddr),
    ended: Option<Wall>,
    now: Wall,
) -> Result<Wall> {
    let folders = [args.net.folder(), Folder::new(&args.out)];
    let known = folders.iter().filter_map(|it| Some(it.best_grants(key, ip).first()?.succeeds));
    let succeeds =
        known.chain(args.successor.then(|| ended.unwrap_or(now))).max().unwrap_or_default();
    match ended.filter(|&ended| succeeds < ended) {
        None => Ok(succeeds),
        Some(ended) => bail!(
            "every key of {} was revoked at {ended}; if {} is none of those, add --successor this once",
            ip,
            args.key.display()
        ),
    }
}

/// Refuses unless a grant by the folder's keys would count. New signing keys are no act, so the chain does not tell.
fn check_signers(net: &Net, own: &Credentials, trust: &TrustStore, now: Wall) -> Result<()> {
    let (me, dir) = (own.installed_signer().isd_as(), net.dir.display());
    let keys = own.keys().iter().map(|key| key.public().clone());
    let sound = Vec::from_iter(keys.filter(|key| !trust.is_revoked(me.isd(), key)));
    ensure!(
        trust.newest_is_for(me, &sound, now).unwrap_or(!sound.is_empty()),
        "{dir} lacks the signing key that {me} has in use, as after a restore; fetch a replica's \
         folder, and run `tessa pki catch-up FOLDER --net {dir}`"
    );
    Ok(())
}

/// Fails if a host would be cut off by a move to the last of the signing keys in `holder`.
pub fn check_grants(net: &Net, holder: &Folder, now: Wall) -> Result<()> {
    let Some(key) = holder.member_keys()?.pop() else { return Ok(()) };
    let hosts = net.folder().hosts_not_granted_by(key.public(), now)?;
    ensure!(
        hosts.is_empty(),
        "key {} has not signed the grants of the hosts at {}; run `tessa pki host grant` for each before it is in use",
        key.public().digest(),
        Vec::from_iter(hosts.iter().map(IpAddr::to_string)).join(", ")
    );
    Ok(())
}

/// Refuses to save `new` over a host's configuration that may be the later one.
fn check_undoes_nothing(net: &Net, acts: &Acts, new: &Member) -> Result<()> {
    let (out, dir) = (new.dir.root(), net.dir.display());
    // A grant mends what cannot be read.
    let Ok(mut old) = Member::load(out) else { return Ok(()) };
    for bic in old.settings.pinned_bics.keys() {
        ensure!(
            new.settings.pinned_bics.contains_key(bic),
            "{} pins {bic}, which this would undo; pin it in the member's tessa.json, or take it out of the host's",
            out.display()
        );
    }
    old.settings.host_ip = new.settings.host_ip;
    if let Some(note) = Folder::new(out).unknown_last_act(acts) {
        ensure!(
            old == *new,
            "{dir} is behind {}, as after a restore, and has another topology.json or tessa.json; repeat \
             the edits in {dir}, or if its files are the right ones, remove {}",
            out.display(),
            note.display()
        );
    }
    Ok(())
}

#[derive(clap::Args)]
pub struct RevokeArgs {
    /// The host's public key. The member's folder has a copy in crypto/granted/.
    #[arg(required_unless_present = "ip")]
    key: Option<PathBuf>,
    /// Revoke every key that this address has been granted so far, from whichever folder.
    #[arg(long, conflicts_with = "key")]
    ip: Option<IpAddr>,
    #[command(flatten)]
    pub(super) net: Net,
    /// Go ahead although this folder has no record of such a grant, as after a restore, or although other
    /// hosts' grants end too.
    #[arg(long)]
    force: bool,
}

fn revoke(RevokeArgs { key, ip, net, force }: RevokeArgs, now: Wall) -> Result<()> {
    let (ip, folder) = (ip.map(|it| it.to_canonical()), net.folder());
    let mut keys = Vec::from_iter(key.as_deref().map(read_public_key).transpose()?);
    keys.extend(ip.map(|ip| folder.granted_at(ip)).transpose()?.unwrap_or_default());
    let own = Credentials::load(&net.dir)?;
    ensure!(!own.keys().is_empty(), "{} has no member's key", net.dir.display());
    ensure!(
        force || keys.first().map_or(Ok(false), |key| folder.has_granted(key))?,
        "{} has no record of a grant to that {}; check the folder, or add --force",
        net.dir.display(),
        if ip.is_some() { "address" } else { "key" }
    );
    let (mut trust, mut all) = (net.current(now)?, Vec::new());
    if let Some(ip) = ip {
        ensure!(!ip.is_unspecified(), "{ip} is no host's address");
        // Whatever the clock says, it also ends the last one's successors.
        let last = last_revocation_of(ip, &net, &own, &trust)?.unwrap_or_default();
        let at = now.max(last + Duration::from_nanos(1));
        all.push((format!("every grant of {ip} so far"), own.revoke_address(ip, at, &trust, now)?));
    }
    for key in &keys {
        all.push((format!("host key {}", key.digest()), own.revoke_host(key, &trust, now)?));
    }
    let cut_off =
        others_cut_off(&net, &Vec::from_iter(all.iter().map(|it| &it.1[0])), &mut trust, now);
    if !cut_off.is_empty() {
        let hosts = Vec::from_iter(cut_off.iter().map(IpAddr::to_string)).join(", ");
        ensure!(
            force,
            "the network keeps a member's last 1,024 revocations, and ends all grants from before them, so this \
             would cut off the hosts at {hosts}; first run `tessa pki host grant` for each, or add --force"
        );
        say!("the grants of the hosts at {hosts} end too; grant them again, with --successor");
    }
    for (_, revocations) in &all {
        say!("saved {}", folder.save_decision(&revocations[0])?.display());
    }
    for (what, revocations) in all {
        // The replicas may hold any one of the keys.
        let mut outcomes =
            revocations.into_iter().map(|it| decide::hand_over(&net, Vec::new(), it));
        if let Some(Err(error)) = outcomes.next() {
            outcomes.find(Result::is_ok).ok_or(error)??;
        }
        say!("{what} is revoked");
    }
    Ok(())
}

/// The other hosts whose grants end as these `revocations` raise the member's floor. A damaged file holds up nothing.
fn others_cut_off(
    net: &Net,
    revocations: &[&Decision],
    trust: &mut TrustStore,
    now: Wall,
) -> Vec<IpAddr> {
    let Some(me) = revocations.first().map(|it| it.signed_by()) else { return Vec::new() };
    let before = trust.grants_end_up_to(me);
    revocations.iter().for_each(|&it| drop(trust.add_decision(it.clone(), now)));
    let Some(floor) = trust.grants_end_up_to(me) else { return Vec::new() };
    let hosts = net.folder().grants_in_force(now).unwrap_or_default();
    let last = hosts.iter().filter_map(|grants| grants.first());
    let ending = last.filter(|it| before < Some(it.signed_at()) && it.signed_at() <= floor);
    ending
        .filter(|it| !trust.revoked_hosts(me).iter().any(|by| by.ends(it)))
        .map(|it| it.ip)
        .collect()
}

/// Also one that has ended with its keys, if several had signed it as they do the operator's.
fn last_revocation_of(
    ip: IpAddr,
    net: &Net,
    own: &Credentials,
    trust: &TrustStore,
) -> Result<Option<Wall>> {
    let mut fetched = net.folder().fetched_revocations()?;
    fetched.retain(Decision::is_by_several_keys);
    let all = trust.lasting_revocations(own.installed_signer().isd_as()).chain(&fetched);
    Ok(all.filter(|it| it.address == Some(ip)).map(|it| it.decided_at).max())
}

fn host_folder(dir: &Path) -> Result<Folder> {
    let folder = Folder::new(dir);
    let is_members = !folder.member_keys()?.is_empty();
    ensure!(
        !is_members,
        "{} holds a member's keys; give the host a folder of its own",
        dir.display()
    );
    Ok(folder)
}
