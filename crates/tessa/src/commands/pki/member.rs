//! What every member does: make keys, ask for a certificate, install it.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tessa_clock::Wall;
use tessa_config::{NetDir, Secret, write_public};
use tessa_trust::folder::{read_chain, to_pem};
use tessa_trust::{Credentials, PrivateKey, PublicKey};
use tessa_wire::IsdAs;

use super::{Net, digest, parse_member, replicas};

pub const REQUEST_LABEL: &str = "CERTIFICATE REQUEST";

#[derive(clap::Args)]
pub struct KeysArgs {
    #[command(flatten)]
    net: Net,
    /// How many replacement signing keys to have in all, used ones included.
    #[arg(long, value_name = "N", default_value_t = 2)]
    next: u8,
}

pub fn keys(args: KeysArgs) -> Result<()> {
    let (folder, dir) = (args.net.folder(), NetDir::new(&args.net.dir));
    let mut made = Vec::new();
    for _ in folder.member_keys()?.len()..=args.next.into() {
        made.push(folder.add_member_key(&PrivateKey::generate())?);
    }
    for path in [dir.master0_path(), dir.master1_path(), dir.internal_key_path()] {
        if !path.try_exists()? {
            Secret::generate().write(&path)?;
            made.push(path);
        }
    }
    made.iter().for_each(|path| say!("made {}", path.display()));
    if made.is_empty() {
        say!("every key is there already");
    }
    Ok(())
}

#[derive(clap::Args)]
pub struct RequestArgs {
    /// The member.
    #[arg(value_name = "ISD-AS", value_parser = parse_member)]
    member: IsdAs,
    #[command(flatten)]
    net: Net,
    /// Where to write the request.
    #[arg(long, value_name = "FILE")]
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
    write_public(&args.out, to_pem(REQUEST_LABEL, requests).as_bytes())?;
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
    net: Net,
}

pub fn accept(args: AcceptArgs, now: Wall) -> Result<()> {
    let (folder, chain) = (args.net.folder(), read_chain(&args.chain)?);
    let (file, dir) = (args.chain.display(), args.net.dir.display());
    let own = folder.member_keys()?.iter().any(|key| key.public() == chain.key());
    ensure!(own, "{file} certifies a key of {} that is not in {dir}", chain.isd_as());
    args.net.current(now)?.verify_chain(&chain, now).with_context(|| {
        format!(
            "{file} is not trusted; are the domain's TRCs in {dir}? See `tessa pki trc publish`"
        )
    })?;
    say!("installed {}, valid {}", folder.save_chain(&chain)?.display(), chain.validity());
    Ok(())
}

pub fn pull(net: Net, now: Wall) -> Result<()> {
    let (folder, own) = (net.folder(), Credentials::load(&net.dir)?);
    let mut trust = own.trust_store(now)?;
    ensure!(replicas::learn(&net, &mut trust, now)?, "no replica of {} answers", net.dir.display());
    let learned = trust.domains().flat_map(|isd| trust.trcs(isd));
    for trc in learned.filter(|trc| !own.trcs.contains(trc)) {
        say!("saved {}, digest {}", folder.save_trc(trc)?.display(), digest(trc.raw_payload()));
    }
    let signer = own.signer(&trust, now);
    say!("saved {}, valid {}", folder.save_chain(signer.chain())?.display(), signer.validity());
    Ok(())
}
