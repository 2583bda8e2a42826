//! Setting up a host that holds none of the member's keys.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use tessa_clock::Wall;
use tessa_config::{Member, NetDir, write_public};
use tessa_trust::folder::{Folder, read_one, to_pem};
use tessa_trust::{Credentials, PublicKey, Validity};

use super::{Net, check_digest, digest};

const KEY_LABEL: &str = "PUBLIC KEY";

#[derive(clap::Subcommand)]
pub enum Command {
    /// On the host: make its key, unless it has one, and write the public half.
    Key(KeyArgs),
    /// As the member: let that key vouch for the endpoints at one IP address, and write all else
    /// that the host needs. Repeat it before the grant ends.
    Grant(GrantArgs),
}

pub fn run(command: Command, now: Wall) -> Result<()> {
    match command {
        Command::Key(args) => key(args),
        Command::Grant(args) => grant(args, now),
    }
}

#[derive(clap::Args)]
pub struct KeyArgs {
    /// The host's folder.
    #[arg(long, value_name = "HOSTDIR")]
    net: PathBuf,
    /// Where to write the public key.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

fn key(args: KeyArgs) -> Result<()> {
    let spki = host_folder(&args.net)?.keep_host_key()?.public().spki();
    write_public(&args.out, to_pem(KEY_LABEL, [&spki]).as_bytes())?;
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
    /// How long the grant lasts. It cannot be taken back earlier.
    #[arg(long, value_name = "TIME", default_value = "7d", value_parser = humantime::parse_duration)]
    lifetime: Duration,
    /// Refuse a key with any other digest.
    #[arg(long, value_name = "HEX")]
    digest: Option<String>,
}

fn grant(args: GrantArgs, now: Wall) -> Result<()> {
    let key = read_one(&args.key, KEY_LABEL, |der| PublicKey::from_spki(&der.to_vec().into()))?;
    check_digest(&digest(&key.spki()), args.digest.as_deref())?;
    ensure!(!args.ip.is_unspecified(), "{} is no host's address", args.ip);
    let (mut member, own) = (Member::load(&args.net.dir)?, Credentials::load(&args.net.dir)?);
    ensure!(!own.keys().is_empty(), "{} has no member's key", args.net.dir.display());
    let time = Validity { from: now, until: now + args.lifetime };
    let (folder, grants) = (host_folder(&args.out)?, own.grant(&key, args.ip, time)?);

    own.trcs.iter().try_for_each(|trc| folder.save_trc(trc).map(drop))?;
    folder.save_chain(own.installed_signer().chain())?;
    (member.dir, member.settings.host_ip) = (NetDir::new(&args.out), Some(args.ip));
    member.save()?;
    folder.save_grants(&grants)?;
    say!(
        "{} may run a host of {} at {}, {time}",
        args.out.display(),
        member.topology.isd_as,
        args.ip
    );
    Ok(())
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
