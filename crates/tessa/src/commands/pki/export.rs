//! Giving each machine a folder with only the secrets that it needs.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use tessa_clock::Wall;
use tessa_config::Member;
use tessa_trust::folder::{Folder, Roles};
use tessa_trust::{Credentials, PublicKey};

use super::{Net, acts, decide, host};
use crate::commands::print;

#[derive(clap::Args)]
pub struct ExportArgs {
    /// What runs from the folder.
    #[arg(required = true)]
    roles: Vec<Role>,
    #[command(flatten)]
    pub(super) net: Net,
    /// The machine's folder. Secrets that its roles do not need are removed from it.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Give a replica the next signing key too, ahead of a change of keys.
    #[arg(long)]
    next: bool,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Role {
    /// The forwarding keys and the internal key.
    Router,
    /// One forwarding key, the internal key and the signing key in use.
    Replica,
    /// A replica that also has the CA's key and register, but no root's key.
    Ca,
}

pub fn export(args: ExportArgs, now: Wall) -> Result<()> {
    let has = |role| args.roles.contains(&role);
    let (router, ca, next_key) = (has(Role::Router), has(Role::Ca), args.next);
    let roles = Roles { router, replica: ca || has(Role::Replica), next_key, ca };
    ensure!(roles.replica || !next_key, "a router has no signing key, so --next does not apply");
    // A damaged file must not replace a machine's good one.
    let member = Member::load(&args.net.dir)?;
    member.dir.master0().and(member.dir.master1()).and(member.dir.internal_key())?;
    let own = roles.replica.then(|| Credentials::of(&member)).transpose()?;
    let out = Folder::new(&args.out);
    let shared = Credentials::load(&args.out).ok();
    let granted = shared.as_ref().and_then(|it| it.installed_signer().grant()).map(|it| it.ip);
    if let Some((granted, set)) = granted.zip(member.settings.host_ip) {
        ensure!(
            granted == set,
            "{} has a host at {granted}, which this would move to {set}; take host_ip out of the member's tessa.json",
            args.out.display()
        );
    }
    let chain = acts::begin_hand_out(&args.net, (&out, true), None, now)?;
    let reverted = args.net.folder().reverted_files(&chain, &out);
    let mut trust = args.net.current(now)?;
    decide::carry_over(&args.net, &mut trust, now)?;
    own.inspect(|own| own.sign_revocations_again(&mut trust, false, now));
    let secrets = args.net.folder().export(roles, &out, &trust, now)?;
    for file in reverted {
        say!(
            "{} is back to what it was before an earlier edit",
            args.out.join(file.name()).display()
        );
    }
    say!("{} has these secrets: {}", args.out.display(), secrets.join(", "));
    host::check_grants(&args.net, &out, now).unwrap_or_else(|step| say!("{step}"));
    Ok(())
}

#[derive(clap::Args)]
pub struct DigestsArgs {
    #[command(flatten)]
    net: Net,
    /// Show the whole public keys. Any root can revoke those, also one that has had no certificate yet.
    #[arg(long)]
    whole: bool,
}

pub fn digests(DigestsArgs { net, whole }: DigestsArgs) -> Result<()> {
    let keys = net.folder().key_files()?;
    ensure!(!keys.is_empty(), "{} has no signing key, CA key or host key", net.dir.display());
    let show = if whole { PublicKey::to_text } else { PublicKey::digest };
    let lines = keys.iter().map(|(name, key)| format!("{}  {name}\n", show(key)));
    Ok(print(&lines.collect::<String>())?)
}
