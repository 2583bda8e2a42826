//! `tessa name`: who has which BIC, and where each member's services are.
//!
//! Each change starts from what a majority of the replicas holds, so a folder from a backup undoes nothing.

mod change;
mod replicas;
mod show;

use std::collections::BTreeSet;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tessa_clock::Wall;
use tessa_endpoint::Address;
use tessa_trust::names::{Bic, Claim, Entry, Instance, Name, Says, Services, Slot, Source};
use tessa_trust::{Credentials, TrustStore};
use tessa_wire::IsdAs;

use self::change::{IN_DOUBT, Known};
use self::replicas::Held;
use super::ca::{authority, own_trc};
use super::decide::signing_trc;
use super::{Net, lock, parse_member};

const NO_COPY: &str = "the change is in force, but this folder has no copy of it";

#[derive(clap::Subcommand)]
pub enum Command {
    /// As a holder of a root: give a BIC to a member of the domain.
    Give(GiveArgs),
    /// As a holder of a root: take a BIC from its member.
    Withdraw(WithdrawArgs),
    /// As a member: say at which addresses a service is, in place of any earlier ones.
    Publish(PublishArgs),
    /// As a member: stop publishing a service.
    Remove(RemoveArgs),
    /// Show what names resolve to.
    Show(show::Args),
}

#[derive(clap::Args)]
pub struct GiveArgs {
    /// 8 or 11 characters, as in BANKDEFF.
    bic: Bic,
    /// The member.
    #[arg(value_name = "ISD-AS", value_parser = parse_member)]
    member: IsdAs,
    #[command(flatten)]
    net: Net,
    /// Go ahead although another member has it.
    #[arg(long = "move")]
    moves: bool,
    /// Go on from the BICs that this folder and its replicas know, without waiting for former root holders or, after
    /// a loss of disks, for neighbours. A move that only those know of is undone until they are heard.
    #[arg(long)]
    take_over: bool,
}

#[derive(clap::Args)]
pub struct WithdrawArgs {
    /// 8 or 11 characters, as in BANKDEFF.
    bic: Bic,
    #[command(flatten)]
    net: Net,
}

#[derive(clap::Args)]
pub struct PublishArgs {
    /// The service, as in payments@BANKDEFF.
    #[arg(value_name = "SERVICE@BIC")]
    name: Name,
    /// Its instances, as their gateways print them. A weight is 1 unless given; 0 makes a standby.
    #[arg(required = true, value_name = "ADDRESS[=WEIGHT]", value_parser = parse_instance)]
    instances: Vec<(Address, u32)>,
    #[command(flatten)]
    net: Net,
    /// Go ahead although the BIC is not this member's yet. The name counts once it is.
    #[arg(long)]
    ahead: bool,
}

#[derive(clap::Args)]
pub struct RemoveArgs {
    /// The service, as in payments@BANKDEFF.
    #[arg(value_name = "SERVICE@BIC")]
    name: Name,
    #[command(flatten)]
    net: Net,
}

pub fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Give(args) => give(&args),
        Command::Withdraw(args) => withdraw(&args),
        Command::Publish(args) => publish(&args),
        Command::Remove(args) => remove(&args),
        Command::Show(args) => return show::run(&args),
    }?;
    Ok(ExitCode::SUCCESS)
}

fn give(&GiveArgs { bic, member, ref net, moves, take_over }: &GiveArgs) -> Result<()> {
    let (mut known, ca) = (Known::open(net)?, authority(net)?);
    known.takes_over = take_over;
    let others = |known: &Known| {
        let owners = known.held.trust.domains().filter_map(|isd| known.owner(isd, bic));
        Vec::from_iter(owners.filter(|&it| it != member))
    };
    decide(&mut known, bic, Some(member), |known| {
        own_trc(&ca, member, &known.held.trust, known.now)?;
        ensure!(
            !known.held.trust.chains(member).is_empty() || ca.register.contains_key(&member),
            "{member} is not enrolled, as far as this folder and its replicas know"
        );
        if let Some(other) = others(known).first().filter(|_| !moves) {
            bail!("{bic} is given to {other}; add --move if it is to go to {member}");
        }
        Ok(())
    })?;
    say!("{bic} is given to {member}");
    for other in others(&known).iter().filter(|it| it.isd() != member.isd()) {
        say!(
            "until domain {} withdraws it from {other}, only those who pin it can use it",
            other.isd()
        );
    }
    Ok(())
}

fn withdraw(&WithdrawArgs { bic, ref net }: &WithdrawArgs) -> Result<()> {
    let (mut known, isd) = (Known::open(net)?, authority(net)?.isd_as.isd());
    decide(&mut known, bic, None, |known| {
        let last = known.last(Slot::of_bic(isd, bic));
        last.map(drop).with_context(|| format!("domain {isd} has given {bic} to nobody"))
    })?;
    say!("{bic} is withdrawn");
    Ok(())
}

/// Gives a BIC to `owner` or to nobody, if what is known of it `allows` that.
fn decide(
    known: &mut Known,
    bic: Bic,
    owner: Option<IsdAs>,
    allows: impl Fn(&Known) -> Result<()>,
) -> Result<()> {
    let ca = authority(known.net)?;
    let plan = |known: &Known, at| {
        allows(known)?;
        let trc = signing_trc(&ca, &known.held.trust, known.now)?;
        let entry = Entry::give(bic, owner, at, &ca, trc)?;
        let claim = Claim::for_bic(&entry, &ca, trc)?;
        Ok((entry, claim))
    };
    known.change(Slot::of_bic(ca.isd_as.isd(), bic), plan).map(drop)
}

fn publish(args: &PublishArgs) -> Result<()> {
    let (known, name) = (Known::open(&args.net)?, &args.name);
    let me = known.me;
    let instance = |&(address @ Address { isd_as, host, endpoint }, weight)| {
        ensure!(isd_as == me, "{address} is not an address of {me}");
        let is_hosts = host.port() != 0 && tessa_wire::is_one_host(host.ip());
        ensure!(is_hosts, "{address} is not an address that a host can have");
        Ok(Instance { host, endpoint, weight })
    };
    let count = list(known, name, |known, services| {
        ensure!(
            args.ahead || known.owner(me.isd(), name.bic) == Some(me),
            "{} is not given to {me}; a holder of a root does that with `tessa name give`",
            name.bic
        );
        services.insert(name.clone(), args.instances.iter().map(instance).collect::<Result<_>>()?);
        Ok(())
    })?;
    say!("{name} is published; {me} has {count} in all");
    Ok(())
}

fn remove(RemoveArgs { name, net }: &RemoveArgs) -> Result<()> {
    let known = Known::open(net)?;
    let me = known.me;
    let count = list(known, name, |known, services| {
        let is_said = known.said.iter().filter_map(Entry::services).any(|it| it.contains_key(name));
        let is_known = services.remove(name).is_some() || is_said || known.has_tried;
        ensure!(is_known, "{me} does not publish {name}");
        Ok(())
    })?;
    say!("{name} is removed; {me} has {count} left");
    Ok(())
}

/// Publishes the services after an `edit`, and returns their number. Only what they say of the `changed` name becomes
/// the operator's word.
fn list(
    mut known: Known,
    changed: &Name,
    edit: impl Fn(&Known, &mut Services) -> Result<()>,
) -> Result<usize> {
    let (own, dir) = (Credentials::load(&known.net.dir)?, known.net.dir.display());
    ensure!(
        !own.keys().is_empty(),
        "{dir} is a host's folder; names are published from the member's own"
    );
    let said_of = |known: &Known, services: &Services| {
        let mut said = known.said.as_ref().and_then(Entry::services).cloned().unwrap_or_default();
        said.remove(changed);
        said.extend(services.get(changed).map(|it| (changed.clone(), it.clone())));
        said
    };
    let entry = known.change(Slot::of_member(known.me), |known, at| {
        let (mut services, signer) = (known.services(), own.signer(&known.held.trust, known.now));
        edit(known, &mut services)?;
        let said = said_of(known, &services);
        let adopts = known.list().filter(|_| said != services);
        let entry = Entry::list(&services, at, &signer)?;
        let entry = entry.endorsed((&signer, own.keys()), (adopts, &said), &known.held.trust)?;
        let claim = Claim::for_list(&entry, &signer)?;
        Ok((entry, claim))
    })?;
    let services = entry.services().expect("it is a list");
    let said = said_of(&known, services);
    let is_unsaid = |name: &&Name| said.get(name) != services.get(name);
    let unsaid = BTreeSet::from_iter(said.keys().chain(services.keys()).filter(is_unsaid));
    // Where they differ, the whole list is the later one.
    let at = entry.decided_at() - Duration::from_nanos((!unsaid.is_empty()).into());
    for name in unsaid {
        say!(
            "{name} was changed from another folder; check it, and repeat that here if it is to outlast a revocation of the key"
        );
    }
    let word =
        Entry::list(&said, at, &own.signer(&known.held.trust, known.now)).context(NO_COPY)?;
    known.net.folder().merge_said_services(&word).context(NO_COPY)?;
    Ok(services.len())
}

/// Saves in the folder what a majority of the replicas holds of its names.
pub(super) fn pull(net: &Net, trust: &TrustStore, me: IsdAs) -> Result<()> {
    let mut held = Held::new(trust.clone());
    let answers = held.learn(net)?;
    net.folder().merge_names(held.table.kept_by(me))?;
    if !answers.is_empty() {
        answers
            .by_majority("has told its names")
            .context("the folder's names may be out of date")?;
    }
    Ok(())
}

/// Signs the domain's BICs again under its newest TRC, if the folder has one of its roots. Those that it does not
/// learn of are named by the replicas' alarm.
pub(super) fn carry_over(net: &Net, trust: &TrustStore, now: Wall) -> Result<()> {
    let Some(ca) = net.folder().authority()? else { return Ok(()) };
    let (mut held, saved) = (Held::new(trust.clone()), net.folder().names()?);
    held.learn(net)?;
    let mut table = held.table;
    saved.iter().for_each(|it| drop(table.add(it, Source::OwnMember, trust, now)));
    for entry in table.carry_over(&ca, trust, now) {
        if let Says::Owner(bic, owner) = entry.says()
            && saved.iter().all(|it| it.says() != entry.says())
        {
            let owner = owner.map_or("nobody".to_owned(), |it| it.to_string());
            say!(
                "{bic} stays with {owner}, which this folder did not know; check that if a root was stolen"
            );
        }
    }
    // Also those of an earlier run, which no replica may have taken.
    let counts =
        |it: &&Entry| it.services().is_none() && table.standing(it.slot(), trust, now).is_ok();
    let bics = Vec::from_iter(table.kept_by(ca.isd_as).filter(counts).cloned());
    net.folder().merge_names(&bics)?;
    if bics.is_empty() {
        return Ok(());
    }
    replicas::hand_over(net, &bics).context(IN_DOUBT)
}

fn parse_instance(text: &str) -> Result<(Address, u32)> {
    let (address, weight) = text.split_once('=').unwrap_or((text, "1"));
    let weight = weight.trim().parse().ok().context("a weight is a whole number from 0 to 1000")?;
    Ok((address.parse()?, weight))
}
