//! Messages over HTTP.
//!
//! ```text
//! client ──POST──▶ server ──▶ post ───▶ send ══ Tessa ══▶ deliver ─▶ application ──POST──▶ receiver
//!                                        │                   │
//!                                        └─────── log ───────┘
//! ```
//!
//! A [`Daemon`] is the process. Its [`Front`] lasts as long, and a [`Gateway`] as long as its log is this process's to
//! write: for life if it is alone, and for one lead in a [`group`].

mod answer;
mod application;
mod backlog;
mod batch;
mod calls;
mod clients;
mod connection;
mod daemon;
mod deliver;
mod driver;
mod envelope;
mod front;
mod gate;
mod gateway;
mod gather;
mod group;
mod guard;
mod handover;
mod holds;
mod keys;
mod label;
mod lapses;
mod later;
mod listing;
mod meaning;
mod names;
mod operator;
mod outage;
mod outcomes;
mod pages;
mod post;
mod query;
mod receipts;
mod reply;
mod request;
mod resend;
mod rights;
mod roster;
mod seats;
mod seldom;
mod send;
mod server;
mod site;
mod store;
mod table;
#[cfg(feature = "testing")]
pub(crate) mod testing;
mod threads;
mod tls;

use std::sync::Arc;
use std::time::Duration;

use tessa_endpoint::HostError;
use tokio::io::{AsyncRead, AsyncWrite};

pub use self::application::Application;
pub use self::daemon::Daemon;
use self::daemon::Role;
use self::front::Front;
use self::gateway::Gateway;
pub use self::operator::{group_status, resend_held, settle_key};
pub use self::roster::{ClientFile, token_lines};
pub use self::site::{BadSite, Site};
pub use self::tls::{Identity, ServerTls, TlsError};
use crate::group::Ended;
use crate::log::{LogError, LogId};
use crate::settle::NamePattern;

/// How often a stop looks whether what was under way has ended.
const STOP_POLL: Duration = Duration::from_millis(10);

/// A connection, with or without TLS.
trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// How a gateway is set up.
pub struct Options {
    /// Who gets the messages that arrive for each name, or with no pattern all others. The rest are declined.
    pub applications: Vec<(Option<NamePattern>, Application)>,
    /// Who is admitted. Without it, or certificates, the listener must be on loopback.
    pub clients: Option<ClientFile>,
    /// With this, clients speak HTTPS.
    pub tls: Option<ServerTls>,
    /// The name of the applications' ledger, if they keep one together.
    pub ledger: Option<String>,
    /// Other logs of its member that are lost for good, for whose keys it asks the receivers' ledgers.
    pub lost_logs: Vec<LogId>,
}

/// Why a gateway did not stop in order.
#[derive(Debug, thiserror::Error)]
pub enum RunError {
    /// Its host has failed.
    #[error(transparent)]
    Host(#[from] HostError),
    /// Its log could not be completed.
    #[error(transparent)]
    Log(#[from] LogError),
    /// Its seat cannot go on.
    #[error(transparent)]
    Seat(#[from] Arc<Ended>),
}
