//! The TRC ceremony: certificates, a payload, one signature each, and the combined result.

use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use humantime::format_duration;
use tessa_clock::{Wall, parse_duration};
use tessa_trust::folder::{read_blocks, read_chain, read_one, read_trc, to_pem};
use tessa_trust::{
    Authority, Certificate, Draft, Identity, Kind, Material, Payload, PrivateKey, Trc, TrustStore,
};
use tessa_wire::IsdAs;

use super::replicas::Taken;
use super::{Net, acts, check_digest, decide, digest, out, parse_member, replicas};
use crate::commands::print;

const PAYLOAD_LABEL: &str = "TRC PAYLOAD";

#[derive(clap::Args)]
pub struct CertArgs {
    /// The member.
    #[arg(value_name = "ISD-AS", value_parser = parse_member)]
    member: IsdAs,
    /// What to make. A root also sets up the member's CA, or gives it a new key.
    #[arg(required = true)]
    roles: Vec<Role>,
    #[command(flatten)]
    pub(super) net: Net,
    /// Where to write the new certificates.
    #[arg(long, value_name = "FILE", value_parser = out::parse)]
    out: PathBuf,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Role {
    /// Votes on any update.
    Sensitive,
    /// Votes on updates that only replace roots and regular voting keys.
    Regular,
    /// Certifies the member's CA.
    Root,
}

pub fn cert(args: CertArgs, now: Wall) -> Result<()> {
    let (folder, member, mut certs) = (args.net.folder(), args.member, Vec::new());
    let existing = folder.authority()?;
    if let Some(owner) = existing.as_ref().map(|ca| ca.isd_as).filter(|&owner| owner != member) {
        bail!("{} is the folder of {owner}", args.net.dir.display());
    }
    let kinds = [
        (Role::Sensitive, Kind::Sensitive),
        (Role::Regular, Kind::Regular),
        (Role::Root, Kind::Root),
    ];
    for (_, kind) in kinds.into_iter().filter(|(role, _)| args.roles.contains(role)) {
        let identity = Identity::standard(kind, member, now)?;
        say!("made {} and its key", folder.add_identity(&identity)?.display());
        if kind == Kind::Root {
            folder.save_authority(&match existing.clone() {
                Some(ca) => Authority { key: PrivateKey::generate(), ..ca },
                None => Authority::new(member, identity.key, PrivateKey::generate()),
            })?;
        }
        certs.push(identity.cert.raw().clone());
    }
    out::write(&args.out, &to_pem("CERTIFICATE", certs))
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Draft the payload of a base TRC, or with --after of an update.
    Build(BuildArgs),
    /// Show what a payload or a TRC says, and its digest.
    Digest {
        /// A payload or a TRC.
        file: PathBuf,
    },
    /// Sign a payload with those keys in the folder that it needs. Works offline.
    Sign(SignArgs),
    /// Join the signed parts into one TRC.
    Combine {
        /// The files from `sign`.
        #[arg(required = true)]
        parts: Vec<PathBuf>,
        /// Where to write the TRC.
        #[arg(long, value_name = "FILE", value_parser = out::parse)]
        out: PathBuf,
    },
    /// Verify a base TRC, or each update against the one before it.
    Verify {
        /// TRCs, in any order.
        #[arg(required = true)]
        trcs: Vec<PathBuf>,
        /// Also verify this chain against them.
        #[arg(long, value_name = "FILE")]
        chain: Option<PathBuf>,
    },
    /// Verify TRCs, install them, and hand them to the running replicas, which spread them.
    Publish(PublishArgs),
}

pub fn run(command: Command, now: Wall) -> Result<()> {
    match command {
        Command::Build(args) => build(args, now),
        Command::Digest { file } => describe(&read_payload(&file)?),
        Command::Sign(args) => sign(args, now),
        Command::Combine { parts, out } => combine(&parts, &out),
        Command::Verify { trcs, chain } => verify(&trcs, chain.as_deref(), now),
        Command::Publish(args) if args.reset => {
            acts::record(&args.net.clone(), now, || publish(args, now))
        }
        Command::Publish(args) => publish(args, now),
    }
}

#[derive(clap::Args)]
pub struct BuildArgs {
    /// Files of certificates to put in. Each replaces the same member's of the same kind.
    #[arg(value_name = "CERTS")]
    certs: Vec<PathBuf>,
    /// Where to write the payload.
    #[arg(long, value_name = "FILE", value_parser = out::parse)]
    out: PathBuf,
    /// The TRC to update. What is not given stays as it is there.
    #[arg(long, value_name = "TRC")]
    after: Option<PathBuf>,
    /// How long the old TRC stays active, such as 2h or 0s. An update must say.
    #[arg(long, value_name = "TIME", requires = "after", value_parser = parse_duration)]
    grace: Option<Duration>,
    /// All the cores.
    #[arg(long, value_name = "ISD-AS,…", value_delimiter = ',', value_parser = parse_member)]
    cores: Vec<IsdAs>,
    /// All the authoritative members [default: the cores].
    #[arg(long, value_name = "ISD-AS,…", value_delimiter = ',', value_parser = parse_member)]
    authoritative: Vec<IsdAs>,
    /// The votes that the next update needs [default: a majority].
    #[arg(long, value_name = "N")]
    quorum: Option<u8>,
    /// Who votes for the update, and so must sign it [default: every voter].
    #[arg(long, value_name = "ISD-AS,…", value_delimiter = ',', value_parser = parse_member)]
    #[arg(requires = "after")]
    voters: Vec<IsdAs>,
    /// Members whose certificates to take out.
    #[arg(long, value_name = "ISD-AS,…", value_delimiter = ',', value_parser = parse_member)]
    #[arg(requires = "after")]
    remove: Vec<IsdAs>,
    /// Have the sensitive voters vote, so that a lost root key need not sign.
    #[arg(long, requires = "after")]
    sensitive: bool,
    /// When it starts, such as 2027-03-01T09:00:00Z [default: at once].
    #[arg(long, value_name = "UTC", value_parser = parse_time)]
    starts: Option<Wall>,
    /// How long it lasts [default: 365d].
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    lasts: Option<Duration>,
    /// The serial number of a base TRC; above all earlier ones for a trust reset.
    #[arg(long, value_name = "N", default_value_t = 1, conflicts_with = "after")]
    base: u64,
    /// Free text.
    #[arg(long, value_name = "TEXT")]
    description: Option<String>,
}

fn parse_time(text: &str) -> Result<Wall> {
    Ok(Wall(0) + humantime::parse_rfc3339_weak(text)?.duration_since(UNIX_EPOCH)?)
}

fn build(args: BuildArgs, now: Wall) -> Result<()> {
    let BuildArgs { cores, authoritative, quorum, voters, remove, description, .. } = args;
    let BuildArgs { sensitive, starts, lasts, .. } = args;
    let mut certificates = Vec::new();
    for path in &args.certs {
        let blocks = read_blocks(path, "CERTIFICATE")?;
        ensure!(!blocks.is_empty(), "{} holds no CERTIFICATE", path.display());
        for der in blocks {
            certificates
                .push(Certificate::parse(&der).with_context(|| path.display().to_string())?);
        }
    }
    let draft = Draft {
        certificates,
        remove,
        cores,
        authoritative,
        quorum,
        description,
        voters,
        sensitive,
        starts,
        lasts,
    };
    let before = args.after.as_deref().map(read_trc).transpose()?;
    if let Some((before, starts)) = before.as_ref().zip(starts) {
        let (id, ends) = (before.id(), before.payload().validity.until);
        ensure!(
            starts <= ends.max(now),
            "{id} ends at {ends}, so no TRC would hold until {starts}"
        );
    }
    let payload = match (&before, args.grace) {
        (None, _) => draft.base(args.base, now)?,
        (Some(before), Some(grace)) => draft.update(before.payload(), grace, now)?,
        (Some(_), None) => bail!(
            "an update needs --grace: how long the old roots stay trusted, such as 2h, or 0s \
             if they must go at once"
        ),
    };
    let der = payload.encode()?;
    describe(&Trc::unsigned(&der)?)?;
    for signer in payload.follows(before.as_ref().map(Trc::payload))?.signers {
        say!("must sign      {signer}");
    }
    out::write(&args.out, &to_pem(PAYLOAD_LABEL, [der]))
}

/// Reads a payload, signed or not.
fn read_payload(path: &Path) -> Result<Trc> {
    Ok(read_trc(path).or_else(|_| read_one(path, PAYLOAD_LABEL, Trc::unsigned))?)
}

fn describe(trc: &Trc) -> Result<()> {
    let Payload { id, validity, grace, quorum, description, .. } = trc.payload();
    let list =
        |members: &[IsdAs]| members.iter().map(IsdAs::to_string).collect::<Vec<_>>().join(",");
    say!("TRC            {id} {description:?}");
    say!("valid          {validity}");
    say!("grace          {}", format_duration(*grace));
    say!("quorum         {quorum}");
    say!("cores          {}", list(&trc.payload().cores));
    say!("authoritative  {}", list(&trc.payload().authoritative));
    for cert in &trc.payload().certificates {
        say!("certificate    {cert}, key {}", hex::encode(cert.key().id()));
    }
    Ok(print(&format!("digest         {}\n", digest(trc.raw_payload())))?)
}

#[derive(clap::Args)]
pub struct SignArgs {
    /// The file from `build`.
    payload: PathBuf,
    #[command(flatten)]
    pub(super) net: Net,
    /// Where to write the signed part.
    #[arg(long, value_name = "FILE", value_parser = out::parse)]
    out: PathBuf,
    /// The TRC that it updates, if that is not in the folder.
    #[arg(long, value_name = "TRC")]
    after: Option<PathBuf>,
    /// Refuse unless the payload has this digest, as the voters agreed it.
    #[arg(long, value_name = "HEX")]
    digest: Option<String>,
}

fn sign(args: SignArgs, now: Wall) -> Result<()> {
    let (folder, payload) = (args.net.folder(), read_payload(&args.payload)?);
    check_digest(&digest(payload.raw_payload()), args.digest.as_deref())?;
    payload.payload().check_new()?;
    let before = match &args.after {
        Some(path) => Some(read_trc(path)?),
        None => folder.trcs()?.into_iter().find(|trc| Some(trc.id()) == payload.id().predecessor()),
    };
    let own = folder.identities(before.as_ref())?;
    let part =
        Trc::unsigned(payload.raw_payload())?.signed_as_needed(before.as_ref(), &own, now)?;
    let signers: Vec<_> = own.iter().filter(|own| part.is_signed_by(&own.cert)).collect();
    ensure!(
        !signers.is_empty(),
        "{} needs no key that is in {}",
        part.id(),
        args.net.dir.display()
    );
    describe(&part)?;
    signers.iter().for_each(|signer| say!("signed as      {}", signer.cert));
    write_trc(&args.out, &part)
}

fn combine(parts: &[PathBuf], out: &Path) -> Result<()> {
    let mut whole = read_trc(&parts[0])?;
    for path in &parts[1..] {
        whole =
            whole.combined_with(&read_trc(path)?).with_context(|| path.display().to_string())?;
    }
    say!("{} has the signatures of {} parts", whole.id(), parts.len());
    write_trc(out, &whole)
}

fn write_trc(path: &Path, trc: &Trc) -> Result<()> {
    out::write(path, &to_pem("TRC", [trc.raw()]))
}

/// By domain and oldest first, since a shell puts S10 before S2.
fn read_in_order(paths: &[PathBuf]) -> Result<Vec<Trc>> {
    let mut trcs = paths.iter().map(|path| read_trc(path)).collect::<Result<Vec<_>, _>>()?;
    trcs.sort_by_key(Trc::id);
    Ok(trcs)
}

fn verify(paths: &[PathBuf], chain: Option<&Path>, now: Wall) -> Result<()> {
    let trcs = read_in_order(paths)?;
    let befores = [None].into_iter().chain(trcs.iter().map(Some));
    for (trc, before) in trcs.iter().zip(befores) {
        let id = trc.id();
        let before = before.filter(|before| before.id().isd == id.isd);
        let has_update = trcs.iter().any(|later| later.id().predecessor() == Some(id));
        if before.is_none() && id.predecessor().is_some() && (has_update || chain.is_some()) {
            say!("{id} is taken on trust");
            continue;
        }
        ensure!(
            before.is_none() || id.predecessor().is_some(),
            "{id} is a base TRC, not an update"
        );
        trc.payload().check_new().with_context(|| format!("{id} is refused"))?;
        let what = match trc.verify(before).with_context(|| format!("{id} is refused"))?.voted_by {
            None => "base TRC",
            Some(Kind::Regular) => "regular update",
            Some(_) => "sensitive update",
        };
        say!("{id} is a valid {what}, digest {}", digest(trc.raw_payload()));
    }
    if let Some(chain) = chain.map(read_chain).transpose()? {
        let mut trust = TrustStore::new();
        trust.install(&trcs, now)?;
        trust.verify_chain(&chain, now)?;
        say!("the chain of {} is trusted", chain.isd_as());
    }
    Ok(())
}

#[derive(clap::Args)]
pub struct PublishArgs {
    /// TRCs, in any order.
    #[arg(required = true)]
    trcs: Vec<PathBuf>,
    #[command(flatten)]
    pub(super) net: Net,
    /// Trust this base TRC in place of the one that its domain has here.
    #[arg(long)]
    reset: bool,
}

fn publish(args: PublishArgs, now: Wall) -> Result<()> {
    let (folder, mut trust) = (args.net.folder(), args.net.current(now)?);
    let trcs = read_in_order(&args.trcs)?;
    let installed = folder.trcs()?;
    for trc in &trcs {
        let id = trc.id();
        let newest =
            installed.iter().filter(|old| old.id().isd == id.isd).max_by_key(|old| old.id());
        match newest.filter(|_| args.reset && id.predecessor().is_none()) {
            Some(old) => {
                ensure!(id.base >= old.id().base, "{id} is older than {}", old.id());
                let allowed = id.base == old.id().base || !old.payload().no_trust_reset;
                ensure!(allowed, "{} rules out a trust reset", old.id());
                trust.pin(trc.clone(), now)?;
            }
            // The operator's word goes before a neighbour's.
            None if newest.is_none() && id.predecessor().is_none() => {
                trust.pin(trc.clone(), now)?
            }
            None => _ = trust.add_trc(trc.clone(), now)?,
        }
        ensure!(trust.trc(id) == Some(trc), "{id} is older than the TRCs that are installed");
    }
    let domains = trust.domains().filter(|&isd| trcs.iter().any(|trc| trc.id().isd == isd));
    let lines: Vec<&Trc> = domains.flat_map(|isd| trust.trcs(isd)).collect();
    let replaced = |old: &Trc| {
        let same_base = |new: &&Trc| (new.id().isd, new.id().base) == (old.id().isd, old.id().base);
        args.reset && lines.iter().any(same_base) && !lines.contains(&old)
    };
    folder.remove_trcs(replaced)?;
    for trc in lines.iter().filter(|trc| !installed.contains(trc)) {
        let path = folder.save_trc(trc)?;
        say!("installed {}, digest {}", path.display(), digest(trc.raw_payload()));
    }
    let lines: Vec<Material> = lines.into_iter().cloned().map(Material::Trc).collect();
    let pieces = [decide::carry_over(&args.net, &mut trust, now)?, lines].concat();
    if let Some(me) = args.net.member()? {
        folder.keep_decisions(&trust, me)?;
    }
    let taken = replicas::hand_over(&args.net, &pieces)?;
    let names = super::name::carry_over(&args.net, &trust, now);
    // No replica takes a line's first TRC but from its own folder, so installing one is all there is to do.
    let is_update = |new: &Trc| {
        let line = |trc: &Trc| (trc.id().isd, trc.id().base);
        installed.iter().any(|old| line(old) == line(new) && old.id() < new.id())
    };
    if taken == Taken::Saved || trcs.iter().any(is_update) && args.net.has_replicas()? {
        taken.check()?;
        say!("the running replicas hold it");
        return names;
    }
    if let Err(error) = names {
        say!("{error:#}");
    }
    say!("it is in this folder only; to give it to replicas, export, and send SIGHUP");
    Ok(())
}
