//! What an issuing member does: keep its register.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tessa_clock::Wall;
use tessa_trust::folder::{chain_pem, read_blocks};
use tessa_trust::{
    Authority, CannotIssue, Chain, Change, Enrolment, Kind, PublicKey, Topic, Trc, TrustStore,
};
use tessa_wire::IsdAs;

use super::member::{REQUEST_LABEL, request_digest, worth};
use super::{Net, acts, check_digest, out, parse_member, replicas};

const RELOAD: &str = "the CA's replicas take it up on SIGHUP, once their folders have it";

#[derive(clap::Args)]
pub struct ApproveArgs {
    /// The file from `tessa pki request`.
    request: PathBuf,
    #[command(flatten)]
    pub(super) net: Net,
    /// Where to write the member's chain.
    #[arg(long, value_name = "FILE", value_parser = out::parse)]
    out: PathBuf,
    /// Refuse unless the request has this digest, as the member told it to you.
    #[arg(long, value_name = "HEX")]
    digest: Option<String>,
    /// This CA's place in line: 0 renews, and 1, 2… step in if it does not [default: as before, or 0].
    #[arg(long, value_name = "N")]
    rank: Option<u8>,
    /// How long each certificate lasts [default: as before, or 3d].
    #[arg(long, value_name = "TIME", value_parser = tessa_clock::parse_duration)]
    lifetime: Option<Duration>,
    /// Accept new keys for a member that is enrolled already, here or at another CA.
    #[arg(long)]
    replace: bool,
}

pub fn approve(args: ApproveArgs, now: Wall) -> Result<()> {
    let (member, mut keys) = read_request(&args.request)?;
    let digest = request_digest(member, keys.iter());
    check_digest(&digest, args.digest.as_deref())?;
    let seconds = |it: Duration| {
        let seconds = u32::try_from(it.as_secs()).ok().filter(|&seconds| seconds >= 5);
        seconds.context("--lifetime must be at least 5s, and under a century")
    };
    let (mut rank, mut lifetime_s) = (args.rank, args.lifetime.map(seconds).transpose()?);
    let (mut authority, trust) = (authority(&args.net)?, args.net.current(now)?);
    let trc = own_trc(&authority, member, &trust, now)?;
    ensure!(!trust.is_banned(member), "{member} is banned; see `tessa pki ban --lift`");
    let is_revoked = |key: &PublicKey| trust.is_revoked(member.isd(), key);
    keys.retain(|key| !is_revoked(key));
    ensure!(!keys.is_empty(), "every key in {} is revoked", args.request.display());
    // The chain of acts remembers what `unenrol` has taken out of the register.
    let mut former_keys = Vec::from_iter(args.net.folder().acts()?.former_keys(member).cloned());
    let mut present = authority.unenrolled.get(&member).cloned().unwrap_or_default();
    let mut is_same = trust.newest_is_for(member, &keys, now).unwrap_or(true);
    if let Some(enrolled) = authority.register.get_mut(&member) {
        enrolled.catch_up(trust.chains(member), is_revoked);
        former_keys.extend(enrolled.former_keys.iter().cloned());
        present.clone_from(&enrolled.keys);
        (rank, lifetime_s) =
            (rank.or(Some(enrolled.rank)), lifetime_s.or(Some(enrolled.lifetime_s)));
    }
    // A request lists the retired keys ahead of the one in use.
    former_keys
        .extend(keys.drain(..keys.iter().position(|key| present.contains(key)).unwrap_or(0)));
    keys.retain(|key| present.contains(key) || !former_keys.contains(key));
    ensure!(
        !keys.is_empty(),
        "every key in {} is retired; ask {member} for a request with further keys",
        args.request.display()
    );
    if authority.register.contains_key(&member) {
        is_same = keys.iter().all(|key| present.contains(key));
    }
    ensure!(
        args.replace || is_same,
        "{member} is enrolled with other keys; confirm digest {digest} with it, and add --replace"
    );
    if present.first().is_none_or(|key| !keys.contains(key)) {
        former_keys.extend(present);
    } else if !args.replace && keys.iter().all(|key| present.contains(key)) {
        // An earlier request takes no further keys away.
        keys = present;
    }
    former_keys.extend(trust.chains(member).iter().map(|it| it.key().clone()));
    former_keys.retain(|key| !keys.contains(key));
    former_keys.sort();
    former_keys.dedup();
    let lifetime_s = lifetime_s.unwrap_or(Enrolment::DEFAULT_LIFETIME_S);
    let mut entry = Enrolment { keys, former_keys, rank: rank.unwrap_or(0), lifetime_s };
    entry.catch_up(trust.chains(member), is_revoked);
    // Also those that have ended, as an offline folder's soon do.
    entry.catch_up(&args.net.folder().chains()?, is_revoked);
    authority.register.insert(member, entry);
    authority.unenrolled.remove(&member);
    let mut chain = authority.issue(member, trc, now)?;
    trust.verify_chain(&chain, now)?;
    if !args.replace
        && may_be_enrolled_elsewhere(&args.net, &authority, member, trc)?
        && !hears_of_others(&args.net, &authority, now)?
    {
        chain = authority.issue_placeholder(member, trc, now)?;
    }
    out::write(&args.out, &chain_pem(&chain))?;
    args.net.folder().save_issued(&chain)?;
    args.net.folder().save_authority(&authority)?;
    say!("enrolled {member}, digest {digest}; {RELOAD}");
    say!("wrote {}, {}", args.out.display(), worth(&chain, now));
    Ok(())
}

/// Whether another CA may have other keys for this member, for all that the folder shows.
fn may_be_enrolled_elsewhere(net: &Net, ca: &Authority, member: IsdAs, trc: &Trc) -> Result<bool> {
    let is_founding = trc.id().predecessor().is_none() && !net.folder().is_exported();
    let Enrolment { keys, former_keys, .. } = &ca.register[&member];
    let is_for_it = |it: &Chain| {
        it.isd_as() == member && keys.iter().chain(former_keys).any(|key| key == it.key())
    };
    let has_had_one =
        net.folder().chains()?.iter().any(|it| is_for_it(it) && !it.member().is_provisional());
    Ok(!(is_only_ca(ca, trc) || is_founding || member == ca.isd_as || has_had_one))
}

/// Whether a majority of the replicas answers, and knows any other member. One that starts cut off on an empty disk does not.
fn hears_of_others(net: &Net, ca: &Authority, now: Wall) -> Result<bool> {
    let mut theirs = TrustStore::new();
    theirs.install(&net.folder().trcs()?, now)?;
    let (_, is_complete) = replicas::learn(net, &mut theirs, now)?;
    let mut others = theirs.members(ca.isd_as.isd()).filter(|&it| it != ca.isd_as);
    Ok(is_complete && others.any(|it| theirs.is_certified(it, now)))
}

fn is_only_ca(ca: &Authority, trc: &Trc) -> bool {
    trc.payload().of_kind(Kind::Root).all(|root| root.isd_as() == Some(ca.isd_as))
}

fn read_request(path: &Path) -> Result<(IsdAs, Vec<PublicKey>)> {
    let blocks = read_blocks(path, REQUEST_LABEL)?;
    let requests = blocks.iter().map(|der| PublicKey::from_signing_request(der));
    let (members, keys): (Vec<_>, Vec<_>) =
        requests.collect::<Result<_, _>>().with_context(|| path.display().to_string())?;
    match members.first() {
        Some(&member) if members.iter().all(|&other| other == member) => Ok((member, keys)),
        Some(_) => bail!("{} names more than one member", path.display()),
        None => bail!("{} holds no {REQUEST_LABEL}", path.display()),
    }
}

#[derive(clap::Args)]
pub struct RetireArgs {
    /// The members.
    #[arg(value_name = "ISD-AS", value_parser = parse_member, required_unless_present = "all")]
    members: Vec<IsdAs>,
    /// Every member in the register.
    #[arg(long, conflicts_with = "members")]
    all: bool,
    #[command(flatten)]
    pub(super) net: Net,
}

pub fn retire(args: RetireArgs, now: Wall) -> Result<()> {
    let (mut authority, trust) = (authority(&args.net)?, args.net.current(now)?);
    let mut members =
        if args.all { authority.register.keys().copied().collect() } else { args.members };
    members.sort();
    members.dedup();
    ensure!(!members.is_empty(), "the register lists no member");
    let (me, mut moved) = (authority.isd_as, Vec::new());
    let trc = trust.latest(me.isd(), now);
    let is_only_ca = trc.is_none_or(|trc| is_only_ca(&authority, trc));
    let (acts, handed_out) = (args.net.folder().acts()?, acts::handed_out(&args.net)?);
    for &member in &members {
        let entry = authority.register.get_mut(&member).ok_or(CannotIssue::NotEnrolled(member))?;
        // Its CA has passed over revoked keys already, so the key in use is the first of the rest.
        entry.catch_up(&[], |key| trust.is_revoked(member.isd(), key));
        let listed = entry.keys.len();
        entry.catch_up(trust.chains(member), |_| false);
        // Each CA takes this step, so another one may have been first.
        if entry.keys.len() < listed && !is_only_ca {
            say!(
                "{member} has moved on already; to replace the key that it has now, retire it again"
            );
            continue;
        }
        // An earlier run may have been cut short after it took effect.
        if let Some(Change::Enrolled(_, known)) = acts.as_of(&handed_out, &Topic::Member(member))
            && let Some(next) = entry.keys.first()
            && known
                .keys
                .iter()
                .filter(|key| !trust.is_revoked(me.isd(), key))
                .skip(1)
                .any(|key| key == next)
            && trust.chains(member).iter().all(|chain| chain.key() != next)
        {
            say!("{member} is to use key {} already; {RELOAD}", next.digest());
            continue;
        }
        ensure!(entry.retire_key(), "{member} has no next key enrolled; nothing was changed");
        moved.push((member, entry.keys[0].digest()));
    }
    args.net.folder().save_authority(&authority)?;
    moved.iter().for_each(|(member, key)| say!("{member} is to use key {key}"));
    say!("moved {} members on to their next keys; {RELOAD}", moved.len());
    Ok(())
}

#[derive(clap::Args)]
pub struct UnenrolArgs {
    /// The member.
    #[arg(value_name = "ISD-AS", value_parser = parse_member)]
    member: IsdAs,
    #[command(flatten)]
    pub(super) net: Net,
}

pub fn unenrol(args: UnenrolArgs) -> Result<()> {
    let mut authority = authority(&args.net)?;
    let entry =
        authority.register.remove(&args.member).ok_or(CannotIssue::NotEnrolled(args.member))?;
    authority.unenrolled.insert(args.member, entry.keys);
    args.net.folder().save_authority(&authority)?;
    say!("took {} out of the register; {RELOAD}", args.member);
    Ok(())
}

pub fn authority(net: &Net) -> Result<Authority> {
    let dir = net.dir.display();
    net.folder().authority()?.with_context(|| format!("{dir} has no CA; see `tessa pki cert root`"))
}

/// The TRC under which `authority` can act on `member`.
pub fn own_trc<'a>(
    authority: &Authority,
    member: IsdAs,
    trust: &'a TrustStore,
    now: Wall,
) -> Result<&'a Trc> {
    let isd = authority.isd_as.isd();
    ensure!(member.isd() == isd, "{member} is not in domain {isd}, which this CA serves");
    let trc = trust.latest(isd, now);
    trc.with_context(|| format!("no TRC of domain {isd} is installed; see `tessa pki trc publish`"))
}
