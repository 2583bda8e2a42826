//! What applications link: verified paths, authenticated sessions, messages that are delivered
//! once, and failover that needs no lookup.
//!
//! ```no_run
//! use tessa_endpoint::{EndpointOptions, Host, SendError};
//!
//! # async fn pay() -> Result<(), Box<dyn std::error::Error>> {
//! let host = Host::open("/etc/tessa")?;
//! let endpoint = host.endpoint(EndpointOptions::default()).await?;
//! match endpoint.send("2-ff00:0:220,10.2.0.7:31000/0".parse()?, "pay 100").await {
//!     Ok(acknowledged) => println!("delivered over {}", *acknowledged.paths[0]),
//!     Err(SendError::NotSent(why)) => println!("safe to send again: {why}"),
//!     Err(SendError::Unknown(why)) => println!("ask the receiver first: {why}"),
//! }
//! # Ok(()) }
//! ```
//!
//! There are three layers, each usable alone:
//!
//! | Type | For |
//! | --- | --- |
//! | [`Host`], [`Endpoint`] | Async applications on Tokio |
//! | [`Driver`] | Applications with their own loop: sockets, but no thread |
//! | [`Engine`] | Simulations: no socket and no clock |

mod address;
pub mod courier;
pub mod directory;
mod driver;
mod engine;
mod host;
mod message;
mod named;
mod names;
pub mod pacing;
mod packet;
pub mod policies;
mod protocol;
mod ranges;
mod session;
#[cfg(feature = "sim")]
pub mod sim;
mod spread;
mod status;
mod tally;
mod ticket;
mod waker;

pub use address::{Address, BadAddress, EndpointId};
pub use courier::Courier;
pub use driver::{Answer, Driver, HostOptions, MAX_THREADS, OpenError, Pinger};
pub use engine::{Engine, NumberTaken, Request, RouteKey};
pub use host::{
    Acknowledged, Endpoint, Host, HostError, Message, Pending, Permit, Priority, Report, SendError,
    SendOptions, Terms, Unsettled,
};
pub use message::{
    DEFAULT_TIMEOUT, Delivery, EndpointOptions, Event, MAX_LABEL, MAX_LATENESS, MAX_MESSAGE,
    MAX_REPLY, Networks, NotSent, Outcome, Refusal, Reply, ReplyTooLong, Settled, SharedPath,
    Submission, Token, Unknown, Witness,
};
pub use named::Named;
pub use names::{Resolver, Service};
pub use packet::{Kind, Prefix};
pub use spread::spread;
pub use status::{AvoidedLink, RouteStatus, Stats, Status};
pub use tessa_clock::Deadline;
pub use tessa_path::{Path, PeerPolicy, Policy, PolicyError};
pub use tessa_trust::names::{BadName, Name, Unresolved};
pub use tessa_wire::IsdAs;
pub use waker::Waker;
