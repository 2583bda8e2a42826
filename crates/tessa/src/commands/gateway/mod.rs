//! `tessa gateway`: messages over HTTP.

mod group;
mod lone;
mod operator;
mod tls;
mod verify;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use clap::{ArgMatches, FromArgMatches, Subcommand};
use tessa_endpoint::{EndpointOptions, Host, HostOptions, IsdAs};
use tessa_gateway::log::{Disk, Limits, Log, LogError, LogId, Owner, Place, Setup};
use tessa_gateway::{Application, ClientFile, Daemon, NamePattern, Options, Site, Station};

use super::host::block_on;
use super::service::{ServiceArgs, Signals, check_reach};

/// How long the last gateway may hold its socket after it has let go of its log.
const LAST_BREATH: Duration = Duration::from_secs(1);

/// Each may have a thousand connections.
const MAX_SERVICES: usize = 16;

/// clap cannot derive this, since options that are flattened twice form no group that it could test.
pub enum Args {
    Serve(Box<Serve>),
    Operate(operator::Command),
}

impl clap::Args for Args {
    fn augment_args(command: clap::Command) -> clap::Command {
        operator::Command::augment_subcommands(Serve::augment_args(command))
            .args_conflicts_with_subcommands(true)
            .subcommand_negates_reqs(true)
    }

    fn augment_args_for_update(command: clap::Command) -> clap::Command {
        Args::augment_args(command)
    }
}

impl FromArgMatches for Args {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Args, clap::Error> {
        match matches.subcommand() {
            Some(_) => operator::Command::from_arg_matches(matches).map(Args::Operate),
            None => Box::from_arg_matches(matches).map(Args::Serve),
        }
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Args::from_arg_matches(matches).map(|args| *self = args)
    }
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("delivery").multiple(true))]
pub struct Serve {
    /// Where local programs POST. Port 0 picks a free one. Loopback only, unless clients show a token or a certificate.
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// POST each message that arrives there [default: decline them]. With SERVICE@BIC=, in which either may be *, only those for that name; give it once for each.
    #[arg(long, value_name = "[SERVICE@BIC=]URL", group = "delivery")]
    deliver_to: Vec<String>,
    /// The same for an application that takes many messages in one request, as JSON.
    #[arg(long, value_name = "[SERVICE@BIC=]URL", group = "delivery")]
    deliver_batches_to: Vec<String>,
    /// That application keeps a ledger of keys. This member's gateways with one NAME share it.
    #[arg(long, value_name = "NAME", requires = "delivery", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    ledger: Option<String>,
    /// All the URLs decide their keys in one and the same table. --ledger needs that.
    #[arg(long, requires = "ledger")]
    one_ledger: bool,
    /// Admit only these members; 0 is a wildcard [default: all].
    #[arg(long, value_name = "ISD-AS", num_args = 1..)]
    allow: Vec<IsdAs>,
    /// The folder of its log [default: NETDIR/data/payments/1, while NETDIR knows of no other log].
    #[arg(long, value_name = "DIR")]
    state: Option<PathBuf>,
    /// Begin an empty log, for a further gateway of NETDIR or in place of one that is lost. Give it for one start only.
    #[arg(long, conflicts_with = "new_id")]
    new_log: bool,
    /// Take a log that was copied or restored, or whose group is lost, under a new id. Give it for one start only; to give it for the next too, name the id to replace.
    #[arg(long, value_name = "OLD", require_equals = true)]
    #[expect(clippy::option_option, reason = "clap's way to say that the value may be left out")]
    new_id: Option<Option<LogId>>,
    /// Another log of this member is lost, and will never run again. A DELETE for it then asks the receiver's ledger.
    #[arg(long, value_name = "ID")]
    lost_log: Vec<LogId>,
    /// How long a final key is remembered past its deadline, 10m or more [default: 5d].
    #[arg(long, value_name = "DURATION", value_parser = tessa_clock::parse_duration)]
    keep: Option<Duration>,
    #[arg(long, value_name = "FILE", hide = true)]
    audit: Option<PathBuf>,
    /// Serve only clients that show a token of this file, as `Authorization: Bearer TOKEN`. It has one a line, and SIGHUP reads it again.
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Serve only the clients in this file, each with its own rights and keys. SIGHUP reads it again.
    #[arg(long, value_name = "FILE", conflicts_with = "token_file")]
    clients: Option<PathBuf>,
    #[command(flatten)]
    service: ServiceArgs,
    #[command(flatten)]
    tls: tls::TlsArgs,
    #[command(flatten)]
    group: group::GroupArgs,
}

pub fn run(args: Args) -> Result<ExitCode> {
    match args {
        Args::Serve(serve) => serve.run(),
        Args::Operate(command) => operator::run(command),
    }
}

impl Serve {
    fn run(&self) -> Result<ExitCode> {
        let (listen, service) = (self.listen, &self.service);
        let clients = self.clients().transpose().map_err(anyhow::Error::msg)?;
        let is_guarded = clients.is_some() || self.tls.checks_clients();
        check_reach(listen, is_guarded, "give a token with --token-file, or --tls-client-ca")?;
        ensure!(
            self.audit.is_none(),
            "--audit is gone, since the log is the audit record; run `tessa gateway audit --state DIR --follow` beside the gateway"
        );
        let mut limits = Limits::default();
        limits.keep = self.keep.unwrap_or(limits.keep);
        ensure!(limits.keep >= Limits::LEAST_KEEP, "--keep must be 10m or more");
        tessa_ops::Heap::suit_messages();
        tessa_ops::init_logs();
        let descriptors = tessa_ops::raise_file_limit()?;
        block_on(async {
            let mut signals = Signals::catch()?;
            let applications = self.applications().context("--deliver-to")?;
            let (tls, key) = (self.tls.server()?, self.group.key(self.new_log)?);
            let place = Place {
                host: &service.host.net,
                state: self.state.as_deref(),
                is_new: self.new_log,
                is_copy: self.new_id.is_some(),
                is_joining: self.group.is_joining(),
            };
            // First, since the last gateway has the sockets for as long as it has the log.
            let found = tokio::select! {
                found = place.find() => found.map_err(|it| self.advise(it))?,
                () = signals.stop() => return Ok(ExitCode::SUCCESS),
            };
            let has_address = service.host.bind.is_some_and(|it| it.port() != 0);
            let last = if found.is_some() { place.last_owner(has_address)? } else { None };
            let listener = once_free(|| Daemon::listen(listen)).await;
            let listener = listener.with_context(|| format!("cannot listen on {listen}"))?;
            let station = self.station(last.map(|it| it.bind)).await?;
            let (listen, member) = (listener.local_addr()?, station.address().isd_as);
            let joining = self.group.listen(key, self.terms(member, limits.keep)).await?;
            // Last, so that a start which fails for another cause leaves the files as they are.
            let folder = found.map_or_else(|| place.begin(), Ok);
            let disk: Arc<dyn Disk> = Arc::new(folder.map_err(|error| self.advise(error))?);
            let owner = Owner { listen: Some(listen), bind: station.address().host };
            let setup = || Setup {
                replaces_lost: self.new_log,
                old_id: self.new_id.flatten(),
                takes_over: owner.succeeds(last),
                member: Some(member),
                ..Setup::new(limits.clone(), self.new_id.is_some())
            };
            let (ledger, lost_logs) = (self.ledger.clone(), self.lost_log.clone());
            let options = Options { applications, clients, tls, ledger, lost_logs };
            let claim = |log: Option<&Log>| {
                place.end_others(log, &self.lost_log);
                place.claim(owner).map_err(|error| self.advise(error))
            };
            let (gateway, witness) = if let Some(joining) = joining {
                let seat = joining.start(disk, setup)?;
                claim(None)?;
                tokio::spawn(lone::end(seat.view(), service.host.net.clone()));
                tracing::info!(folder = %place.folder().display(), "opened the seat's folder");
                (Daemon::seated(station, options, seat).await?, None)
            } else {
                let (log, writer, witness) = lone::open(disk, setup, &service.host.net).await?;
                claim(Some(&log))?;
                writer.start()?;
                tracing::info!(log = %log.id(), folder = %place.folder().display(), "opened the log");
                (Daemon::alone(station, options, log).await?, Some(witness))
            };
            let addresses = [gateway.station().address().to_string(), listen.to_string()];
            let snapshot = |it: Arc<Daemon>| async move { it.snapshot().await };
            if let Err(error) = service.announce(&addresses, &gateway, snapshot) {
                gateway.close().await?;
                return Err(error);
            }
            let (reloaded, read_policy) = (Arc::clone(&gateway), service.policy_reader());
            let stop = signals.until_stop(move || {
                reloaded.reload(read_policy());
                reloaded.reload_files();
            });
            tokio::select! {
                ended = gateway.run(listener, descriptors, stop) => ended?,
                why = lone::objection(witness.as_ref()) => return Err(why.into()),
            }
            Ok(ExitCode::SUCCESS)
        })
    }

    /// What the seats of a group must have alike.
    fn terms(&self, member: IsdAs, keep: Duration) -> String {
        let receives = match &self.ledger {
            Some(name) => format!("--ledger {name}"),
            None if self.deliver_to.is_empty() && self.deliver_batches_to.is_empty() => {
                "no --deliver-to".to_owned()
            }
            None => "no --ledger".to_owned(),
        };
        format!("the member {member}, {receives} and --keep {}s", keep.as_secs())
    }

    fn clients(&self) -> Option<Result<ClientFile, String>> {
        let named = |file| ClientFile::of_clients(file, self.tls.checks_clients());
        self.token_file
            .clone()
            .map(ClientFile::of_tokens)
            .or_else(|| self.clients.clone().map(named))
    }

    fn applications(&self) -> Result<Vec<(Option<NamePattern>, Application)>> {
        let count = self.deliver_to.len() + self.deliver_batches_to.len();
        ensure!(
            count <= MAX_SERVICES,
            "it is given {count} times, and the limit is {MAX_SERVICES}"
        );
        ensure!(
            count < 2 || self.ledger.is_none() || self.one_ledger,
            "a key can come to any of these URLs, so with --ledger all must decide in one table. \
             If they do, give --one-ledger. If not, run a gateway for each"
        );
        let is_secure = |it: &str| it.to_ascii_lowercase().starts_with("https://");
        let each = self.deliver_to.iter().chain(&self.deliver_batches_to).map(|given| match given
            .split_once('=')
        {
            Some((name, url)) if !name.contains('/') => (Some(name), url),
            _ => (None, &**given),
        });
        let (mut all, has_tls) = (Vec::new(), each.clone().any(|(_, url)| is_secure(url)));
        for (name, url) in each {
            let pattern = name.map(str::parse).transpose().map_err(anyhow::Error::msg)?;
            let what = name.unwrap_or("all other messages");
            ensure!(all.iter().all(|(its, _)| *its != pattern), "there are two URLs for {what}");
            let application = match has_tls && !is_secure(url) {
                true => Site::new(url, None, None).map(Application::from),
                false => self.tls.application(url),
            };
            let takes_batches = all.len() >= self.deliver_to.len();
            all.push((
                pattern,
                if takes_batches { application?.with_batches() } else { application? },
            ));
        }
        Ok(all)
    }

    /// Peers settle open keys at the address that they know, so a gateway keeps its log's last one.
    async fn station(&self, last: Option<SocketAddr>) -> Result<Station> {
        let args = &self.service.host;
        let (host, options) = once_free(|| self.service.host(self.allow.clone())).await?;
        let options = EndpointOptions { answers_calls: true, ..options };
        let station = Station::open(host, options.clone()).await?;
        // Behind NAT, its address is an alias, and not that of its socket.
        let own = station.address().host;
        let is_wanted = |last: &SocketAddr| {
            let is_allowed = |bind: SocketAddr| bind.port() == 0 && own.ip() == last.ip();
            *last != own && args.bind.is_none_or(is_allowed)
        };
        let Some(last) = last.filter(is_wanted) else { return Ok(station) };
        let bind = SocketAddr::new(args.bind.unwrap_or(last).ip(), last.port());
        let at_last = || HostOptions { bind: Some(bind), ..Default::default() };
        match once_free(|| Host::open_with(&args.net, at_last())).await {
            Ok(host) => Ok(Station::open(host, options).await?),
            Err(error) => {
                let warning = "taking a new Tessa address; keys that peers have open at the last cannot settle";
                tracing::warn!(%last, %error, "{warning}");
                Ok(station)
            }
        }
    }

    fn advise(&self, error: LogError) -> anyhow::Error {
        match error {
            LogError::Io { .. } if self.state.is_none() => {
                anyhow!("{error}; a gateway needs a folder for its log, so give one with --state")
            }
            error => error.into(),
        }
    }
}

/// Opens a socket that the last gateway may still hold.
async fn once_free<T, E>(open: impl Fn() -> Result<T, E>) -> Result<T, E> {
    let began = Instant::now();
    loop {
        match open() {
            Err(_) if began.elapsed() < LAST_BREATH => tokio::time::sleep(LAST_BREATH / 20).await,
            opened => return opened,
        }
    }
}
