//! `tessa gateway`: messages over HTTP.

mod operator;
mod tls;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use clap::{ArgMatches, FromArgMatches, Subcommand};
use tessa_endpoint::{EndpointOptions, Host, HostOptions, IsdAs};
use tessa_gateway::audit::AuditFile;
use tessa_gateway::log::{Disk, Folder, Limits, Log, LogError, Owner, Setup, take_folder};
use tessa_gateway::{Gateway, Options, Station, Token};

use super::host::block_on;
use super::service::{ServiceArgs, Signals};

/// How long the last gateway may hold its socket after it has let go of its log.
const LAST_BREATH: Duration = Duration::from_secs(1);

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
pub struct Serve {
    /// Where local programs POST. Port 0 picks a free one. Loopback only, unless clients show a token or a certificate.
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// POST each message that arrives there [default: decline them].
    #[arg(long, value_name = "URL")]
    deliver_to: Option<String>,
    /// That application keeps a ledger of keys. This member's gateways with one NAME share it.
    #[arg(long, value_name = "NAME", requires = "deliver_to", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    ledger: Option<String>,
    /// Admit only these members; 0 is a wildcard [default: all].
    #[arg(long, value_name = "ISD-AS", num_args = 1..)]
    allow: Vec<IsdAs>,
    /// The folder of its log [default: one in NETDIR/data/payments, found again by --listen or --bind].
    #[arg(long, value_name = "DIR")]
    state: Option<PathBuf>,
    /// Take a log that was copied or restored, under a new id. Give it for one start only.
    #[arg(long)]
    new_id: bool,
    /// How long a final key is remembered past its deadline, 10m or more [default: 5d].
    #[arg(long, value_name = "DURATION", value_parser = tessa_clock::parse_duration)]
    keep: Option<Duration>,
    /// Append a JSON line for each try, as a copy of the log. SIGHUP opens the file again.
    #[arg(long, value_name = "FILE")]
    audit: Option<PathBuf>,
    /// Serve only clients that show the token in this file, as `Authorization: Bearer TOKEN`.
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    #[command(flatten)]
    service: ServiceArgs,
    #[command(flatten)]
    tls: tls::TlsArgs,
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
        ensure!(
            listen.ip().is_loopback() || self.token_file.is_some() || self.tls.checks_clients(),
            "{listen} is not loopback, and whoever reaches it could pay; give a token with --token-file, or --tls-client-ca"
        );
        let application = self.deliver_to.as_ref().map(|url| self.tls.application(url));
        let application = application.transpose().context("--deliver-to")?;
        let token = self.token_file.as_deref().map(read_token).transpose()?;
        let tls = self.tls.server()?;
        let mut limits = Limits::default();
        limits.keep = self.keep.unwrap_or(limits.keep);
        ensure!(limits.keep >= limits.keep_at_least, "--keep must be 10m or more");
        tessa_ops::Heap::suit_messages();
        tessa_ops::init_logs();
        let descriptors = tessa_ops::raise_file_limit()?;
        block_on(async {
            let signals = Signals::catch()?;
            let listener =
                Gateway::listen(listen).with_context(|| format!("cannot listen on {listen}"))?;
            let (host, options) = service.host(self.allow.clone())?;
            let options = EndpointOptions { answers_calls: true, ..options };
            let station = Station::open(host, options.clone()).await?;
            let mut owner = Owner {
                listen: listener.local_addr()?,
                is_listen_fixed: listen.port() != 0,
                bind: station.address().host,
                is_bind_fixed: service.host.bind.is_some_and(|bind| bind.port() != 0),
            };
            // Last, so that a start which fails for another cause leaves the files as they are.
            let taken = take_folder(&service.host.net, self.state.as_deref(), owner);
            let (folder, last) = taken.map_err(|error| self.advise(error))?;
            let is_wanted = |last: &SocketAddr| {
                let is_allowed = |bind: SocketAddr| bind.port() == 0 && bind.ip() == last.ip();
                *last != owner.bind && service.host.bind.is_none_or(is_allowed)
            };
            let station = match last.map(|last| last.bind).filter(is_wanted) {
                Some(last) => self.station_at(last, options).await.unwrap_or(station),
                None => station,
            };
            owner.bind = station.address().host;
            owner.claim(&folder, last).map_err(|error| self.advise(error))?;
            let (log, audit) = self.open_files(folder, limits)?;
            let ledger = self.ledger.clone();
            let options = Options { application, token, tls, ledger, log, audit: audit.clone() };
            let gateway = Gateway::new(station, options).await?;
            let watched = Arc::clone(&gateway);
            let addresses = [gateway.station().address().to_string(), owner.listen.to_string()];
            let snapshot = async move || watched.snapshot().await;
            if let Err(error) = service.announce(&addresses, snapshot) {
                gateway.close().await?;
                return Err(error);
            }
            let (reloaded, read_policy) = (Arc::clone(&gateway), service.policy_reader());
            let stop = signals.until_stop(move || {
                reloaded.reload(read_policy());
                reloaded.reload_tls();
                audit.iter().for_each(AuditFile::reopen);
            });
            gateway.run(listener, descriptors, stop).await?;
            Ok(ExitCode::SUCCESS)
        })
    }

    /// Peers settle open keys at the address that they know, so a gateway keeps its log's last one.
    async fn station_at(&self, bind: SocketAddr, options: EndpointOptions) -> Option<Station> {
        let began = Instant::now();
        let opened = loop {
            let at_last = HostOptions { bind: Some(bind), ..Default::default() };
            match Host::open_with(&self.service.host.net, at_last) {
                Ok(host) => break Station::open(host, options).await.map_err(|it| it.to_string()),
                Err(error) if began.elapsed() > LAST_BREATH => break Err(error.to_string()),
                Err(_) => tokio::time::sleep(LAST_BREATH / 20).await,
            }
        };
        let warning =
            "taking a new Tessa address; keys that peers have open at the last cannot settle";
        opened.inspect_err(|error| tracing::warn!(last = %bind, error, "{warning}")).ok()
    }

    fn advise(&self, error: LogError) -> anyhow::Error {
        match error {
            LogError::Io { .. } if self.state.is_none() => {
                anyhow!("{error}; a gateway needs a folder for its log, so give one with --state")
            }
            error => error.into(),
        }
    }

    fn open_files(&self, folder: Folder, limits: Limits) -> Result<(Log, Option<AuditFile>)> {
        let path = folder.path().to_owned();
        let (log, writer) = Log::open(folder, Setup::new(limits, self.new_id))?;
        writer.start()?;
        tracing::info!(log = %log.id(), folder = %path.display(), "opened the log");
        let open = |file: &PathBuf| {
            AuditFile::open(&log, file).with_context(|| file.display().to_string())
        };
        let audit = self.audit.as_ref().map(open).transpose()?;
        Ok((log, audit))
    }
}

fn read_token(file: &Path) -> Result<Token> {
    Token::new(&tessa_config::read_text(file)?).map_err(|why| anyhow!("{}: {why}", file.display()))
}
