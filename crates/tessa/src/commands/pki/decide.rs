//! What the holder of a root decides for its domain: bans, revocations and admissions.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tessa_clock::Wall;
use tessa_trust::folder::read_trc;
use tessa_trust::{Authority, Decision, Material, PublicKey, Subject, Trc, TrustStore};
use tessa_wire::{Isd, IsdAs};

use super::ca::{authority, own_trc};
use super::{Net, check_digest, digest, parse_member, replicas};

#[derive(clap::Args)]
pub struct BanArgs {
    /// The member.
    #[arg(value_name = "ISD-AS", value_parser = parse_member)]
    member: IsdAs,
    #[command(flatten)]
    pub(super) net: Net,
    /// Let the member back in.
    #[arg(long)]
    lift: bool,
    /// Go ahead although neither the folder nor the replicas know of the member, or of its ban.
    #[arg(long)]
    force: bool,
}

pub fn ban(args: BanArgs, now: Wall) -> Result<()> {
    let (member, mut root) = (args.member, Root::open(&args.net, now)?);
    ensure!(member != root.ca.isd_as, "{member} cannot ban itself");
    own_trc(&root.ca, member, &root.trust, now)?;
    let subject = Subject::Member(member);
    let was_decided = root.trust.decision(member.isd(), &subject).is_some()
        || args.net.folder().decisions()?.iter().any(|it| it.subject == subject);
    let is_enrolled = !root.keys_of(member)?.is_empty();
    let unknown = if args.lift { "is not banned" } else { "is not enrolled" };
    ensure!(
        args.force || was_decided || is_enrolled && !args.lift,
        "{member} {unknown}, as far as this folder and its replicas know; check the number, or add --force"
    );
    let ban = root.decide(&subject, args.lift)?;
    hand_over(&args.net, Vec::new(), ban)?;
    say!("{member} is {}", if args.lift { "no longer banned" } else { "banned" });
    Ok(())
}

#[derive(clap::Args)]
pub struct RevokeArgs {
    /// The member.
    #[arg(value_name = "ISD-AS", value_parser = parse_member)]
    member: IsdAs,
    /// Its signing key or CA key, as `tessa pki digests` shows it: the digest, or the whole key.
    key: String,
    #[command(flatten)]
    pub(super) net: Net,
}

pub fn revoke(args: RevokeArgs, now: Wall) -> Result<()> {
    let (member, mut root) = (args.member, Root::open(&args.net, now)?);
    own_trc(&root.ca, member, &root.trust, now)?;
    let key = &root.find_key(member, args.key.trim())?;
    ensure!(
        key != root.ca.key.public(),
        "that is the CA's present key; first give its replicas another, with `tessa pki keys --replace ca`"
    );
    let revocation = root.decide(&Subject::Key(member, key.clone()), false)?;
    let is_revoked = |key| root.trust.is_revoked(member.isd(), key);
    if root.ca.register.get(&member).is_some_and(|entry| entry.keys.iter().all(is_revoked)) {
        say!("{member} has no other key enrolled here; see `tessa pki approve --replace`");
    }
    hand_over(&args.net, Vec::new(), revocation)?;
    say!("key {} of {member} is revoked", key.digest());
    Ok(())
}

#[derive(clap::Args)]
pub struct AdmitArgs {
    /// The other domain's base TRC.
    trc: PathBuf,
    #[command(flatten)]
    pub(super) net: Net,
    /// Refuse unless the TRC has this digest, as that domain told it to you.
    #[arg(long, value_name = "HEX")]
    digest: Option<String>,
}

pub fn admit(args: AdmitArgs, now: Wall) -> Result<()> {
    let (trc, mut root) = (read_trc(&args.trc)?, Root::open(&args.net, now)?);
    let (id, digest) = (trc.id(), digest(trc.raw_payload()));
    check_digest(&digest, args.digest.as_deref())?;
    TrustStore::new().pin(trc.clone(), now)?;
    let admission = root.decide(&Subject::domain_of(&trc), false)?;
    root.trust.learn(Material::Trc(trc), now)?;
    let line = root.trust.trcs(id.isd);
    args.net.folder().keep_trcs(line, true)?;
    hand_over(&args.net, line.iter().cloned().map(Material::Trc).collect(), admission)?;
    say!("domain {} is admitted, from {id} with digest {digest}", id.isd);
    Ok(())
}

#[derive(clap::Args)]
pub struct WithdrawArgs {
    /// The other domain's number.
    #[arg(value_name = "ISD")]
    isd: Isd,
    #[command(flatten)]
    pub(super) net: Net,
    /// Go ahead although neither the folder nor the replicas know of the domain.
    #[arg(long)]
    force: bool,
}

pub fn withdraw(args: WithdrawArgs, now: Wall) -> Result<()> {
    let (isd, mut root) = (args.isd, Root::open(&args.net, now)?);
    let subject = Subject::Domain(isd, [0; 32]);
    let was_decided = root.trust.decision(root.ca.isd_as.isd(), &subject).is_some();
    ensure!(
        args.force || was_decided || !root.trust.trcs(isd).is_empty(),
        "domain {isd} is not trusted, as far as this folder and its replicas know; check the number, or add --force"
    );
    let withdrawal = root.decide(&subject, true)?;
    hand_over(&args.net, Vec::new(), withdrawal)?;
    say!("domain {isd} is no longer admitted");
    Ok(())
}

/// Signs the domain's decisions again under its newest TRC, if the folder has one of its roots.
/// They are saved, added to `trust` and returned.
pub fn carry_over(net: &Net, trust: &mut TrustStore, now: Wall) -> Result<Vec<Material>> {
    let folder = net.folder();
    let Some(ca) = folder.authority()? else { return Ok(Vec::new()) };
    let (isd, mut carried) = (ca.isd_as.isd(), Vec::new());
    let Some(newest) = trust.trcs(isd).last() else { return Ok(carried) };
    for decision in ca.carry_over(trust.decisions(isd), newest) {
        if trust.add_decision(decision.clone(), now)? {
            folder.save_decision(&decision)?;
            carried.push(Material::Decision(decision));
        }
    }
    Ok(carried)
}

/// Gives the running replicas a saved `decision`, and the `pieces` that go with it. Succeeds once a
/// majority has them on disk.
pub fn hand_over(net: &Net, mut pieces: Vec<Material>, decision: Decision) -> Result<()> {
    pieces.push(Material::Decision(decision));
    replicas::hand_over(net, &pieces)?.check()
}

/// The TRC to decide under. Earlier decisions may already be signed again under one that is yet to start.
pub fn signing_trc<'a>(ca: &Authority, trust: &'a TrustStore, now: Wall) -> Result<&'a Trc> {
    let latest = own_trc(ca, ca.isd_as, trust, now)?;
    Ok(trust.trcs(ca.isd_as.isd()).last().filter(|trc| ca.root(trc).is_some()).unwrap_or(latest))
}

/// A folder that has a root's key, and all that it and its replicas know.
struct Root<'a> {
    net: &'a Net,
    ca: Authority,
    trust: TrustStore,
    now: Wall,
}

impl Root<'_> {
    fn open(net: &Net, now: Wall) -> Result<Root<'_>> {
        Ok(Root { net, ca: authority(net)?, trust: net.current(now)?, now })
    }

    /// Signs a decision and saves it.
    fn decide(&mut self, subject: &Subject, lifted: bool) -> Result<Decision> {
        let (ca, isd) = (&self.ca, self.ca.isd_as.isd());
        let trc = signing_trc(ca, &self.trust, self.now)?;
        // This decision is the later one, whatever the clock of the last one said.
        // The margin leaves room for a carried copy of that one.
        let earlier = self.trust.decision(isd, subject);
        let after = earlier.map_or(Wall(0), |it| it.decided_at + Duration::from_micros(1));
        let decision = ca.decide(subject, lifted, self.now.max(after), trc)?;
        self.trust.add_decision(decision.clone(), self.now)?;
        say!("saved {}", self.net.folder().save_decision(&decision)?.display());
        Ok(decision)
    }

    /// The member's key that `text` names.
    fn find_key(&self, member: IsdAs, text: &str) -> Result<PublicKey> {
        let known = self.keys_of(member)?;
        let Ok(key) = PublicKey::from_text(text) else {
            let list: String = known.iter().map(|key| format!("\n  {}", key.digest())).collect();
            let found = known.iter().find(|key| key.digest().eq_ignore_ascii_case(text)).cloned();
            return found.with_context(|| {
                format!(
                    "no key of {member} has the digest {text}. If it has had no certificate yet, give \
                     it as `tessa pki digests --whole` shows it; {} are known here{list}",
                    known.len()
                )
            });
        };
        if !known.contains(&key) {
            ensure!(
                !known.is_empty(),
                "{member} is not enrolled, as far as this folder and its replicas know"
            );
            let owner = self.known_keys()?.into_iter().find(|(_, known)| *known == key);
            owner
                .map_or(Ok(()), |(owner, _)| bail!("that is a key of {owner}, not of {member}"))?;
        }
        Ok(key)
    }

    /// Every signing key and CA key of the member that is known here.
    fn keys_of(&self, member: IsdAs) -> Result<Vec<PublicKey>> {
        let own = self.known_keys()?.into_iter().filter(|(owner, _)| *owner == member);
        Ok(own.map(|(_, key)| key).collect())
    }

    fn known_keys(&self) -> Result<BTreeSet<(IsdAs, PublicKey)>> {
        let (isd, saved) = (self.ca.isd_as.isd(), self.net.folder().chains()?);
        let enrolled = self.ca.register.iter().flat_map(|(&member, entry)| {
            entry.keys.iter().chain(&entry.former_keys).map(move |key| (member, key))
        });
        let revoked = self.trust.decisions(isd).filter_map(|it| match &it.subject {
            Subject::Key(member, key) => Some((*member, key)),
            _ => None,
        });
        let held = self.trust.members(isd).flat_map(|any| self.trust.chains(any));
        let certs = held.chain(&saved).flat_map(|chain| [chain.member(), chain.ca()]);
        let certified = certs.chain(&self.ca.certs).filter_map(|it| Some((it.isd_as()?, it.key())));
        Ok(enrolled.chain(revoked).chain(certified).map(|(it, key)| (it, key.clone())).collect())
    }
}
