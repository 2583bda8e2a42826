//! What every member does: make keys, ask for a certificate, install it.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tessa_clock::Wall;
use tessa_config::{NetDir, Secret};
use tessa_trust::folder::{read_chain, to_pem};
use tessa_trust::{Authority, Chain, Credentials, PrivateKey, PublicKey, TrustError, TrustStore};
use tessa_wire::IsdAs;

use super::{Net, acts, digest, host, out, parse_member, replicas};

pub const REQUEST_LABEL: &str = "CERTIFICATE REQUEST";

#[derive(clap::Args)]
pub struct KeysArgs {
    #[command(flatten)]
    pub(super) net: Net,
    /// How many replacement signing keys to have in all, used ones included.
    #[arg(long, value_name = "N", default_value_t = 2)]
    next: u8,
    /// Make these keys anew.
    #[arg(long, value_name = "KEY,…", value_delimiter = ',')]
    replace: Vec<Replace>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Replace {
    /// The present forwarding key becomes master1.key, which routers still accept.
    Forwarding,
    /// The secret by which the member's routers and replicas know each other.
    Internal,
    /// The key with which the member's CA certifies. Its root stays.
    Ca,
}

pub fn keys(args: KeysArgs, now: Wall) -> Result<()> {
    let (folder, dir) = (args.net.folder(), NetDir::new(&args.net.dir));
    let (replaces, mut made) = (|key| args.replace.contains(&key), Vec::new());
    if !args.replace.is_empty() {
        acts::check_not_behind(&args.net, &folder.acts()?)?;
    }
    if replaces(Replace::Internal) {
        let path = dir.internal_key_path();
        ensure!(path.try_exists()?, "there is no {} to replace", path.display());
    }
    if replaces(Replace::Ca) {
        let key = PrivateKey::generate();
        folder.save_authority(&Authority { key, ..super::ca::authority(&args.net)? })?;
        made.push(folder.ca_key_path());
    }
    if replaces(Replace::Forwarding) {
        let present = dir.master0()?;
        if folder.forwarding_key_is_in_use(&acts::handed_out(&args.net)?)? {
            present.write(&dir.master1_path())?;
        } else {
            say!("no machine is to use the forwarding key that this replaces, so it is not kept");
        }
    }
    for _ in folder.member_keys()?.len()..=args.next.into() {
        made.push(folder.add_member_key(&PrivateKey::generate())?);
    }
    // The forwarding key comes last, so that a folder that was never exported can repeat a failed run too.
    let secrets = [
        (dir.internal_key_path(), replaces(Replace::Internal)),
        (dir.master1_path(), false),
        (dir.master0_path(), replaces(Replace::Forwarding)),
    ];
    for (path, is_replaced) in secrets {
        if is_replaced || !path.try_exists()? {
            Secret::generate().write(&path)?;
            made.push(path);
        }
    }
    made.iter().for_each(|path| say!("made {}", path.display()));
    if made.is_empty() {
        say!("every key is there already");
    }
    host::check_grants(&args.net, &folder, now).unwrap_or_else(|step| say!("{step}"));
    Ok(())
}

#[derive(clap::Args)]
pub struct RequestArgs {
    /// The member.
    #[arg(value_name = "ISD-AS", value_parser = parse_member)]
    member: IsdAs,
    #[command(flatten)]
    pub(super) net: Net,
    /// Where to write the request.
    #[arg(long, value_name = "FILE", value_parser = out::parse)]
    out: PathBuf,
}

pub fn request(args: RequestArgs) -> Result<()> {
    let keys = args.net.folder().member_keys()?;
    ensure!(
        !keys.is_empty(),
        "{} has no signing key; run `tessa pki keys`",
        args.net.dir.display()
    );
    let requests = keys.iter().map(|key| key.signing_request(args.member));
    out::write(&args.out, &to_pem(REQUEST_LABEL, requests))?;
    say!("{} asks to enrol {} keys", args.member, keys.len());
    say!("digest {}", request_digest(args.member, keys.iter().map(PrivateKey::public)));
    Ok(())
}

/// Covers all that approving a request commits a CA to.
pub fn request_digest<'a>(member: IsdAs, keys: impl Iterator<Item = &'a PublicKey>) -> String {
    let name = member.0.to_be_bytes();
    digest(&name.into_iter().chain(keys.flat_map(PublicKey::spki)).collect::<Vec<_>>())
}

#[derive(clap::Args)]
pub struct AcceptArgs {
    /// The chain from `tessa pki approve`.
    chain: PathBuf,
    #[command(flatten)]
    pub(super) net: Net,
}

pub fn accept(args: AcceptArgs, now: Wall) -> Result<()> {
    let (folder, chain) = (args.net.folder(), read_chain(&args.chain)?);
    let (file, dir) = (args.chain.display(), args.net.dir.display());
    let (me, keys, trust) = (chain.isd_as(), folder.member_keys()?, args.net.current(now)?);
    let place = |it: &Chain| keys.iter().position(|key| key.public() == it.key());
    ensure!(place(&chain).is_some(), "{file} certifies a key of {me} that is not in {dir}");
    let verified = trust.verify_chain(&chain, now).or_else(|error| match error {
        TrustError::NotValidNow(..) if is_placeholder(&chain, now) => Ok(()),
        error => Err(error),
    });
    verified.with_context(|| {
        format!(
            "{file} is not trusted; are the domain's TRCs in {dir}? See `tessa pki trc publish`"
        )
    })?;
    let mut trusted = trust.chains(me).iter().filter(|it| trust.standing(it, now).is_ok());
    ensure!(
        trusted.all(|it| place(it) <= place(&chain)),
        "{file} certifies a key that {me} has retired; `tessa pki pull` fetches the chain in use"
    );
    if is_placeholder(&chain, now)
        && trust.newest_is_for(me, std::slice::from_ref(chain.key()), now) == Some(true)
        && Credentials::load(&args.net.dir).is_ok()
    {
        say!("that key has a valid certificate already");
        return Ok(());
    }
    say!("installed {}, {}", folder.save_chain(&chain)?.display(), worth(&chain, now));
    Ok(())
}

fn is_placeholder(chain: &Chain, now: Wall) -> bool {
    chain.member().is_provisional() && chain.validity().until < now
}

pub fn worth(chain: &Chain, now: Wall) -> String {
    match is_placeholder(chain, now) {
        true => format!(
            "which only lets {} start: off line, its CA could not tell whether another has enrolled it. \
             That CA's replicas certify it unless one has",
            chain.isd_as()
        ),
        false => format!("valid {}", chain.validity()),
    }
}

pub fn pull(net: Net, now: Wall) -> Result<()> {
    let own = Credentials::load(&net.dir)?;
    let mut trust = own.trust_store(now)?;
    let (answered, is_complete) = replicas::learn(&net, &mut trust, now)?;
    ensure!(answered > 0, "no replica of {} answers", net.dir.display());
    save_learned(&net, &own, &trust, now)?;
    if !own.keys().is_empty() {
        super::name::pull(&net, &trust, own.installed_signer().isd_as())?;
        match acts::check_not_behind(&net, &own.past.acts) {
            Ok(lost) => acts::check_repeated(&net, &lost, now)?,
            Err(behind) if own.past.acts.last().is_some() => say!("{behind}"),
            Err(_) => {}
        }
    }
    ensure!(is_complete, "no majority of the replicas answered in full, so some may be missing");
    Ok(())
}

/// Saves the TRCs, the decisions and the member's best chain in `trust`.
pub fn save_learned(net: &Net, own: &Credentials, trust: &TrustStore, now: Wall) -> Result<()> {
    let folder = net.folder();
    trust.domains().try_for_each(|isd| folder.keep_trcs(trust.trcs(isd), trust.is_settled(isd)))?;
    let learned = trust.domains().flat_map(|isd| trust.trcs(isd));
    for trc in learned.filter(|trc| !own.trcs.contains(trc)) {
        say!("saved {}, digest {}", trc.id(), digest(trc.raw_payload()));
    }
    let signer = own.signer(trust, now);
    for path in folder.keep_decisions(trust, signer.isd_as())? {
        say!("saved {}", path.display());
    }
    say!("saved {}, valid {}", folder.save_chain(signer.chain())?.display(), signer.validity());
    Ok(())
}
