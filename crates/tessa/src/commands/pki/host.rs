//! Setting up a host that holds none of the member's keys.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tessa_clock::Wall;
use tessa_config::{Member, NetDir};
use tessa_trust::folder::{Folder, read_one, to_pem};
use tessa_trust::{Acts, Credentials, PublicKey, Subject, TrustStore, Validity};

use super::{Net, acts, check_digest, decide, digest, lock, out};

const KEY_LABEL: &str = "PUBLIC KEY";

#[derive(clap::Subcommand)]
pub enum Command {
    /// On the host: make its key, unless it has one, and write the public half.
    Key(KeyArgs),
    /// As the member: let that key vouch for the endpoints at one IP address, and write all else
    /// that the host needs. Repeat it before the grant ends.
    Grant(GrantArgs),
    /// As the member: end every grant to a host's key, for good.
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
    #[arg(long)]
    ip: IpAddr,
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
}

fn grant(mut args: GrantArgs, now: Wall) -> Result<()> {
    let key = read_key(&args.key)?;
    check_digest(&key.digest(), args.digest.as_deref())?;
    args.ip = args.ip.to_canonical();
    ensure!(!args.ip.is_unspecified(), "{} is no host's address", args.ip);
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
    let acts = acts::begin_hand_out(&args.net, &folder, Some(turn), now)?;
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
    (member.dir, member.settings.host_ip) = (NetDir::new(&args.out), Some(args.ip));
    check_undoes_nothing(&args.net, &acts, &member)?;
    let time = Validity { from: now, until: now + args.lifetime };
    let grants = own.grant(&key, args.ip, time)?;

    args.net.folder().check_resets(&folder, &trust)?;
    args.net.folder().save_granted(&key, args.ip)?;
    trust.domains().try_for_each(|isd| folder.keep_trcs(trust.trcs(isd), true))?;
    let signer = own.signer(&trust, now);
    own.sign_revocations_again(&mut trust, false, now);
    folder.keep_decisions(&trust, me)?;
    folder.save_chain(signer.chain())?;
    folder.note_last_act(&acts)?;
    member.save()?;
    folder.save_grants(&grants)?;
    args.net.folder().keep_grants(&grants)?;
    say!(
        "{} may run a host of {} at {}, {time}",
        args.out.display(),
        member.topology.isd_as,
        args.ip
    );
    Ok(())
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
    key: PathBuf,
    #[command(flatten)]
    pub(super) net: Net,
    /// Go ahead although this folder has no record of a grant to the key, as after a restore.
    #[arg(long)]
    force: bool,
}

fn revoke(args: RevokeArgs, now: Wall) -> Result<()> {
    let (key, own) = (read_key(&args.key)?, Credentials::load(&args.net.dir)?);
    ensure!(!own.keys().is_empty(), "{} has no member's key", args.net.dir.display());
    ensure!(
        args.force || args.net.folder().has_granted(&key)?,
        "{} has no record of a grant to that key; check the folder, or add --force",
        args.net.dir.display()
    );
    let revocations = own.revoke_host(&key, &args.net.current(now)?, now)?;
    say!("saved {}", args.net.folder().save_decision(&revocations[0])?.display());
    // The replicas may hold any one of the keys.
    let mut outcomes =
        revocations.into_iter().map(|it| decide::hand_over(&args.net, Vec::new(), it));
    if let Some(Err(error)) = outcomes.next() {
        outcomes.find(Result::is_ok).ok_or(error)??;
    }
    say!("host key {} is revoked", key.digest());
    Ok(())
}

fn read_key(path: &Path) -> Result<PublicKey> {
    Ok(read_one(path, KEY_LABEL, |der| PublicKey::from_spki(&der.to_vec().into()))?)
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
