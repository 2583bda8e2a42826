//! `tessa name`: who has which BIC, and where each member's services are.
//!
//! Each change starts from what a majority of the replicas holds, so a folder from a backup undoes nothing.

mod replicas;
mod show;

use std::collections::BTreeSet;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tessa_clock::{Clock, Wall};
use tessa_endpoint::Address;
use tessa_trust::names::{Bic, Entry, Instance, Name, Says, Services, Slot, Source, Table};
use tessa_trust::{Credentials, TrustStore};
use tessa_wire::{Isd, IsdAs};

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

fn give(&GiveArgs { bic, member, ref net, moves }: &GiveArgs) -> Result<()> {
    let known = Known::open(net)?;
    let ca = authority(net)?;
    own_trc(&ca, member, &known.trust, known.now)?;
    ensure!(
        !known.trust.chains(member).is_empty() || ca.register.contains_key(&member),
        "{member} is not enrolled, as far as this folder and its replicas know"
    );
    let owners = known.trust.domains().filter_map(|isd| known.owner(isd, bic));
    let others = Vec::from_iter(owners.filter(|&it| it != member));
    if let Some(other) = others.first().filter(|_| !moves) {
        bail!("{bic} is given to {other}; add --move if it is to go to {member}");
    }
    known.decide(bic, Some(member))?;
    say!("{bic} is given to {member}");
    for other in others.iter().filter(|it| it.isd() != member.isd()) {
        say!(
            "until domain {} withdraws it from {other}, only those who pin it can use it",
            other.isd()
        );
    }
    Ok(())
}

fn withdraw(&WithdrawArgs { bic, ref net }: &WithdrawArgs) -> Result<()> {
    let (known, isd) = (Known::open(net)?, authority(net)?.isd_as.isd());
    ensure!(known.last(Slot::of_bic(isd, bic)).is_some(), "domain {isd} has given {bic} to nobody");
    known.decide(bic, None)?;
    say!("{bic} is withdrawn");
    Ok(())
}

fn publish(args: &PublishArgs) -> Result<()> {
    let (known, name) = (Known::open(&args.net)?, &args.name);
    let me = known.me;
    ensure!(
        args.ahead || known.owner(me.isd(), name.bic) == Some(me),
        "{} is not given to {me}; a holder of a root does that with `tessa name give`",
        name.bic
    );
    let instance = |&(address @ Address { isd_as, host, endpoint }, weight)| {
        ensure!(isd_as == me, "{address} is not an address of {me}");
        Ok(Instance { host, endpoint, weight })
    };
    let mut services = known.services();
    services.insert(name.clone(), args.instances.iter().map(instance).collect::<Result<_>>()?);
    known.list(&services, name)?;
    say!("{name} is published; {me} has {} in all", services.len());
    Ok(())
}

fn remove(RemoveArgs { name, net }: &RemoveArgs) -> Result<()> {
    let known = Known::open(net)?;
    let (me, mut services) = (known.me, known.services());
    let is_said = known.said.iter().filter_map(Entry::services).any(|it| it.contains_key(name));
    ensure!(services.remove(name).is_some() || is_said, "{me} does not publish {name}");
    known.list(&services, name)?;
    say!("{name} is removed; {me} has {} left", services.len());
    Ok(())
}

/// Saves in the folder what the replicas hold of its names, if they answer.
pub(super) fn pull(net: &Net, trust: &TrustStore, me: IsdAs) -> Result<()> {
    Ok(net.folder().merge_names(replicas::learn(net, trust)?.table.kept_by(me))?)
}

/// Signs the domain's BICs again under its newest TRC, if the folder has one of its roots. Those that it does not
/// learn of are named by the replicas' alarm.
pub(super) fn carry_over(net: &Net, trust: &TrustStore, now: Wall) -> Result<()> {
    let Some(ca) = net.folder().authority()? else { return Ok(()) };
    let (mut table, saved) = (replicas::learn(net, trust)?.table, net.folder().names()?);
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
    if !bics.is_empty()
        && let Err(error) = replicas::hand_over(net, &bics)
    {
        say!("{error}");
    }
    Ok(())
}

/// A locked folder, and all that it and a majority of its replicas know.
struct Known<'a> {
    net: &'a Net,
    me: IsdAs,
    trust: TrustStore,
    table: Table,
    saved: Vec<Entry>,
    /// The services as the operator has published them.
    said: Option<Entry>,
    now: Wall,
    _lock: std::fs::File,
    _turn: Vec<tessa_rpc::HostLink>,
}

impl Known<'_> {
    fn open(net: &Net) -> Result<Known<'_>> {
        let _lock = lock(&net.dir, false).with_context(|| net.dir.display().to_string())?;
        let turn = replicas::take_turn(net).context("nothing was changed")?;
        let (me, now) =
            (tessa_config::Member::load(&net.dir)?.topology.isd_as, Clock::system().now().wall);
        let trust = net.current(now)?;
        let table = replicas::learn(net, &trust)?.by_majority().context("nothing was changed")?;
        let _turn =
            turn.context("nothing was changed: no majority of the replicas answered in time")?;
        let (saved, said) = (net.folder().names()?, net.folder().said_services()?);
        Ok(Known { net, me, trust, table, saved, said, now, _lock, _turn })
    }

    fn last(&self, slot: Slot) -> Option<&Entry> {
        let saved = self.saved.iter().filter(|it| it.slot() == slot);
        saved.chain(self.table.get(slot)).max_by_key(|it| it.decided_at())
    }

    /// The time for the slot's next entry.
    fn next_time(&self, slot: Slot) -> Wall {
        self.last(slot).map_or(self.now, |last| last.after(self.now))
    }

    fn owner(&self, isd: Isd, bic: Bic) -> Option<IsdAs> {
        match self.last(Slot::of_bic(isd, bic))?.says() {
            Says::Owner(_, owner) => *owner,
            Says::Services(_) => None,
        }
    }

    /// The last list, but for one that may be the word of a revoked key's thief.
    fn services(&self) -> Services {
        let slot = Slot::of_member(self.me);
        let heard = self.saved.iter().filter(|it| it.slot() == slot).chain(self.table.get(slot));
        let sound =
            heard.filter(|it| !self.trust.is_by_revoked_key(self.me, |key| it.verify(key).is_ok()));
        let last = self.said.iter().chain(sound).max_by_key(|it| it.decided_at());
        last.and_then(Entry::services).cloned().unwrap_or_default()
    }

    fn decide(mut self, bic: Bic, owner: Option<IsdAs>) -> Result<()> {
        let ca = authority(self.net)?;
        let at = self.next_time(Slot::of_bic(ca.isd_as.isd(), bic));
        let entry = Entry::give(bic, owner, at, &ca, signing_trc(&ca, &self.trust, self.now)?)?;
        self.make(entry)
    }

    /// Publishes `services`. Only what they say of the `changed` name becomes the operator's word.
    fn list(mut self, services: &Services, changed: &Name) -> Result<()> {
        let (own, dir) = (Credentials::load(&self.net.dir)?, self.net.dir.display());
        ensure!(
            !own.keys().is_empty(),
            "{dir} is a host's folder; names are published from the member's own"
        );
        let at = self.next_time(Slot::of_member(self.me));
        let signer = own.signer(&self.trust, self.now);
        let mut said = self.said.as_ref().and_then(Entry::services).cloned().unwrap_or_default();
        said.remove(changed);
        said.extend(services.get(changed).map(|it| (changed.clone(), it.clone())));
        let is_unsaid = |name: &&Name| said.get(name) != services.get(name);
        let unsaid = BTreeSet::from_iter(said.keys().chain(services.keys()).filter(is_unsaid));
        // Where they differ, the whole list is the later one.
        let later = at + Duration::from_nanos((!unsaid.is_empty()).into());
        let word = Entry::list(&said, at, &signer)?;
        self.make(Entry::list(services, later, &signer)?)?;
        for name in unsaid {
            say!(
                "{name} was changed from another folder; check it, and repeat that here if it is to outlast a revocation of the key"
            );
        }
        self.net.folder().merge_said_services(&word).context(NO_COPY)
    }

    fn make(&mut self, entry: Entry) -> Result<()> {
        self.table
            .add(&entry, Source::Anywhere, &self.trust, self.now)
            .context("nothing was changed")?;
        replicas::hand_over(self.net, &[entry])?;
        let saved = self.net.folder().merge_names(self.table.kept_by(self.me));
        saved.context(NO_COPY)
    }
}

fn parse_instance(text: &str) -> Result<(Address, u32)> {
    let (address, weight) = text.split_once('=').unwrap_or((text, "1"));
    let weight = weight.trim().parse().ok().context("a weight is a whole number from 0 to 1000")?;
    Ok((address.parse()?, weight))
}
