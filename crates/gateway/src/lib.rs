//! Ways in for programs that do not link the endpoint library: an HTTP gateway, the [`Daemon`], for messages,
//! and a [`tunnel`] for TCP.

pub mod audit;
mod bodies;
#[allow(unsafe_code)]
pub mod cutoff;
pub mod group;
mod http;
pub mod log;
mod meter;
mod reach;
pub mod receipt;
mod settle;
mod station;
#[allow(unsafe_code)]
mod tcp;
pub mod tunnel;

#[cfg(feature = "testing")]
pub use http::testing::parse_as_each_input;
pub use http::{
    Application, BadSite, ClientFile, Daemon, Identity, Options, RunError, ServerTls, Site,
    TlsError, group_status, resend_held, settle_key, token_lines,
};
pub use settle::NamePattern;
pub use station::Station;

/// The pause after a failed accept, which mostly means that descriptors have run out.
const ACCEPT_PAUSE: std::time::Duration = std::time::Duration::from_millis(100);
