//! `tessa pki`: joining and governing a domain. No private key ever leaves its folder.

mod ca;
mod host;
mod member;
mod replicas;
mod trc;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use tessa_clock::{Clock, Wall};
use tessa_trust::folder::Folder;
use tessa_trust::{Hash, TrustStore};
use tessa_wire::IsdAs;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make a member's signing, forwarding and internal keys. Keys that exist are kept.
    Keys(member::KeysArgs),
    /// Write the request with which a member enrols its keys at a CA.
    Request(member::RequestArgs),
    /// As a CA: enrol a member, and issue its first chain.
    Approve(ca::ApproveArgs),
    /// Install the chain that a CA issued.
    Accept(member::AcceptArgs),
    /// Set up a host that holds none of the member's keys.
    #[command(subcommand)]
    Host(host::Command),
    /// Make new voting or root keys, and the certificates for a TRC.
    Cert(trc::CertArgs),
    /// Build, sign, verify and publish TRCs.
    #[command(subcommand)]
    Trc(trc::Command),
    /// Save the TRCs and the chain that the member's replicas have now into its folder.
    Pull(Net),
    /// As a CA: move members on to their next keys.
    Retire(ca::RetireArgs),
    /// As a CA: stop renewing a member's certificate.
    Unenrol(ca::UnenrolArgs),
    /// As a holder of a root: shut a member out of all lookups, or let it back in.
    Ban(ca::BanArgs),
}

pub fn run(args: Args) -> Result<ExitCode> {
    let now = Clock::system().now().wall;
    match args.command {
        Command::Keys(args) => member::keys(args),
        Command::Request(args) => member::request(args),
        Command::Approve(args) => ca::approve(args, now),
        Command::Accept(args) => member::accept(args, now),
        Command::Host(command) => host::run(command, now),
        Command::Cert(args) => trc::cert(args, now),
        Command::Trc(command) => trc::run(command, now),
        Command::Pull(net) => member::pull(net, now),
        Command::Retire(args) => ca::retire(args),
        Command::Unenrol(args) => ca::unenrol(args),
        Command::Ban(args) => ca::ban(args, now),
    }?;
    Ok(ExitCode::SUCCESS)
}

#[derive(clap::Args)]
struct Net {
    /// The member's folder.
    #[arg(long = "net", value_name = "NETDIR")]
    dir: PathBuf,
}

impl Net {
    fn folder(&self) -> Folder {
        Folder::new(&self.dir)
    }

    /// The TRCs in the folder.
    fn installed(&self, now: Wall) -> Result<TrustStore> {
        let mut trust = TrustStore::new();
        trust.install(&self.folder().trcs()?, now)?;
        Ok(trust)
    }

    /// The same, and what a running replica has learned since.
    fn current(&self, now: Wall) -> Result<TrustStore> {
        let mut trust = self.installed(now)?;
        replicas::learn(self, &mut trust, now)?;
        Ok(trust)
    }
}

fn parse_member(text: &str) -> Result<IsdAs> {
    let isd_as: IsdAs = text.parse()?;
    ensure!(!isd_as.is_wildcard(), "{isd_as} is a wildcard");
    Ok(isd_as)
}

/// What people compare over the phone.
fn digest(bytes: &[u8]) -> String {
    hex::encode(Hash::Sha256.of([bytes]))
}

fn check_digest(found: &str, expected: Option<&str>) -> Result<()> {
    let expected = expected.map_or(found, str::trim);
    ensure!(found.eq_ignore_ascii_case(expected), "the digest is {found}, not {expected}");
    Ok(())
}
