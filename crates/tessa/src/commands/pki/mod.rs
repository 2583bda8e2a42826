//! `tessa pki`: joining and governing a domain. No private key ever leaves its member.

mod acts;
mod ca;
mod decide;
mod examine;
mod export;
mod host;
mod member;
pub mod name;
mod out;
mod replicas;
mod trc;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tessa_clock::{Clock, Wall};
use tessa_config::{Member, NetDir};
use tessa_disk::Lock;
use tessa_trust::folder::Folder;
use tessa_trust::{Hash, TrustStore};
use tessa_wire::IsdAs;

pub use self::acts::{Standing, check_router};
pub use self::examine::examine;

/// How long a command waits for others to finish with its folder.
const LOCK_WAIT: Duration = Duration::from_secs(60);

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
    /// Write a folder with only the secrets that a router or a replica needs.
    Export(export::ExportArgs),
    /// Show the digests of the signing keys, CA key and host key in a folder.
    Digests(export::DigestsArgs),
    /// Set up a host that holds none of the member's keys.
    #[command(subcommand)]
    Host(host::Command),
    /// Make new voting or root keys, and the certificates for a TRC.
    Cert(trc::CertArgs),
    /// Build, sign, verify and publish TRCs.
    #[command(subcommand)]
    Trc(trc::Command),
    /// Save the TRCs, the decisions and the chain that the member's replicas have now into its folder.
    Pull(Net),
    /// After a restore: take up what was done since the backup, from the machines' folders.
    CatchUp(acts::CatchUpArgs),
    /// As a CA: move members on to their next keys.
    Retire(ca::RetireArgs),
    /// As a CA: stop renewing a member's certificate.
    Unenrol(ca::UnenrolArgs),
    /// As a holder of a root: shut a member out of all lookups, or let it back in.
    Ban(decide::BanArgs),
    /// As a holder of a root: end all trust in one signing key or CA key, for good.
    Revoke(decide::RevokeArgs),
    /// As a holder of a root: have this domain's members trust another domain.
    Admit(decide::AdmitArgs),
    /// As a holder of a root: end this domain's trust in another.
    Withdraw(decide::WithdrawArgs),
}

impl Command {
    /// Takes the folder that this command changes or copies, so that no other writes back what it
    /// read before.
    fn lock_folder(&self) -> Result<Option<Lock>> {
        use {host::Command as Host, trc::Command as Trc};
        let (dir, may_be_new) = match self {
            Command::Keys(args) => (&args.net.dir, true),
            Command::Cert(args) => (&args.net.dir, true),
            Command::Trc(Trc::Publish(args)) => (&args.net.dir, true),
            Command::Host(Host::Key(args)) => (&args.net, true),
            Command::Host(Host::Revoke(args)) => (&args.net.dir, false),
            Command::Approve(args) => (&args.net.dir, false),
            Command::Accept(args) => (&args.net.dir, false),
            Command::Export(args) => (&args.net.dir, false),
            Command::Pull(net) => (&net.dir, false),
            Command::CatchUp(args) => (&args.net.dir, false),
            Command::Retire(args) => (&args.net.dir, false),
            Command::Unenrol(args) => (&args.net.dir, false),
            Command::Ban(args) => (&args.net.dir, false),
            Command::Revoke(args) => (&args.net.dir, false),
            Command::Admit(args) => (&args.net.dir, false),
            Command::Withdraw(args) => (&args.net.dir, false),
            // Many must not hold up a revocation, so it takes its turn only while it reads the folder.
            Command::Host(Host::Grant(_)) => return Ok(None),
            Command::Request(_) | Command::Digests(_) | Command::Trc(_) => return Ok(None),
        };
        lock(dir, may_be_new).map(Some).with_context(|| dir.display().to_string())
    }
}

fn lock(dir: &Path, may_be_new: bool) -> Result<Lock> {
    if may_be_new {
        tessa_disk::create_folder(dir)?;
    }
    let began = Instant::now();
    loop {
        if let Some(lock) = Lock::take(dir)? {
            return Ok(lock);
        }
        ensure!(began.elapsed() < LOCK_WAIT, "another command has held it for {LOCK_WAIT:?}");
        thread::sleep(Duration::from_millis(10));
    }
}

pub fn run(args: Args) -> Result<ExitCode> {
    let _turn = args.command.lock_folder()?;
    let now = Clock::system().now().wall;
    match args.command {
        Command::Keys(args) => acts::record(&args.net.clone(), now, || member::keys(args, now)),
        Command::Request(args) => member::request(args),
        Command::Approve(args) => {
            acts::record_next(&args.net.clone(), now, || ca::approve(args, now))
        }
        Command::Accept(args) => member::accept(args, now),
        Command::Host(command) => host::run(command, now),
        Command::Cert(args) => acts::record_next(&args.net.clone(), now, || trc::cert(args, now)),
        Command::Trc(command) => trc::run(command, now),
        Command::Pull(net) => member::pull(net, now),
        Command::Retire(args) => {
            acts::record_next(&args.net.clone(), now, || ca::retire(args, now))
        }
        Command::Unenrol(args) => acts::record_next(&args.net.clone(), now, || ca::unenrol(args)),
        Command::CatchUp(args) => acts::catch_up(args, now),
        Command::Ban(args) => decide::ban(args, now),
        Command::Revoke(args) => decide::revoke(args, now),
        Command::Admit(args) => decide::admit(args, now),
        Command::Withdraw(args) => decide::withdraw(args, now),
        Command::Export(args) => export::export(args, now),
        Command::Digests(args) => export::digests(args),
    }?;
    Ok(ExitCode::SUCCESS)
}

#[derive(Clone, clap::Args)]
struct Net {
    /// The member's folder.
    #[arg(long = "net", value_name = "NETDIR")]
    dir: PathBuf,
}

impl Net {
    fn folder(&self) -> Folder {
        Folder::new(&self.dir)
    }

    /// Whether it has a topology yet. A mere voter's never does.
    fn has_replicas(&self) -> Result<bool> {
        Ok(NetDir::new(&self.dir).topology().try_exists()?)
    }

    /// Whose folder it is, if it says so yet.
    fn member(&self) -> Result<Option<IsdAs>> {
        Ok(match self.has_replicas()? {
            true => Some(Member::load(&self.dir)?.topology.isd_as),
            false => self.folder().authority()?.map(|ca| ca.isd_as),
        })
    }

    /// The TRCs, chains and decisions in the folder.
    fn installed(&self, now: Wall) -> Result<TrustStore> {
        let (folder, mut trust) = (self.folder(), TrustStore::new());
        self.member()?.inspect(|member| trust.set_home(member.isd()));
        trust.install(&folder.trcs()?, now)?;
        trust.add_saved(&folder.chains()?, &folder.decisions()?, now)?;
        trust.add_fetched(&folder.fetched_revocations()?, now)?;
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
