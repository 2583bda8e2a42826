//! What the checks can decide.

use std::net::SocketAddr;

use tessa_wire::scmp::ScmpError;
use tessa_wire::{IfId, InfoField, Malformed, OneHopPath, ScionPath};

/// What to do with a packet that passed its checks.
#[derive(Clone, Copy, Debug)]
pub enum Verdict {
    /// Send it on over a link.
    Forward(Onward, Rewrite),
    /// Hand it to a host of this network.
    Deliver(SocketAddr, Rewrite),
    /// Answer its traceroute request, for this interface.
    Traceroute(IfId),
    /// Answer its echo request.
    Echo,
}

/// Where a forwarded packet goes.
#[derive(Clone, Copy, Debug)]
pub struct Onward {
    pub link: usize,
    /// The interface by which it will leave the network.
    pub egress: IfId,
}

/// The changes to a packet's path. The checks make none themselves, so an error can always be
/// built from the packet as it arrived.
#[derive(Clone, Copy, Debug)]
pub enum Rewrite {
    Segments {
        /// The info field of the segment that the packet arrived in.
        arrived: InfoField,
        /// Whether it moves on to the next segment here.
        switches: bool,
        /// If it leaves the network here, the info field that it leaves with.
        leaves: Option<InfoField>,
    },
    OneHop(OneHopPath),
}

impl Rewrite {
    #[inline(always)]
    pub fn apply(self, bytes: &mut [u8]) -> Result<(), Malformed> {
        match self {
            Rewrite::OneHop(path) => bytes.copy_from_slice(&path.to_bytes()),
            Rewrite::Segments { arrived, switches, leaves } => {
                let mut path = ScionPath::parse(bytes)?;
                path.set_info(arrived);
                if switches {
                    path.advance()?;
                }
                if let Some(info) = leaves {
                    path.set_info(info);
                    path.advance()?;
                }
            }
        }
        Ok(())
    }
}

/// Why a packet goes no further, and what its sender is told.
#[derive(Clone, Copy, Debug)]
pub struct Refusal {
    pub reason: DropReason,
    pub error: Option<ScmpError>,
}

impl From<DropReason> for Refusal {
    fn from(reason: DropReason) -> Refusal {
        Refusal { reason, error: None }
    }
}

impl From<Malformed> for Refusal {
    fn from(_: Malformed) -> Refusal {
        DropReason::Malformed.into()
    }
}

macro_rules! reasons {
    ($($(#[$doc:meta])* $name:ident = $label:literal,)*) => {
        /// Why a router dropped a packet. Each drop is counted under exactly one.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum DropReason {
            $($(#[$doc])* $name,)*
        }

        impl DropReason {
            /// Every reason, in the order of their numbers.
            pub const ALL: &[DropReason] = &[$(DropReason::$name,)*];

            /// Its name in metrics.
            pub const fn label(self) -> &'static str {
                match self {
                    $(DropReason::$name => $label,)*
                }
            }
        }
    };
}

reasons! {
    /// It is not a packet that a router takes.
    Malformed = "malformed",
    /// Its payload is not as long as its header says.
    WrongLength = "wrong_length",
    /// Its hop has expired.
    Expired = "expired",
    /// Its segment's timestamp is far in the future.
    FromTheFuture = "from_the_future",
    /// It arrived by another interface than its hop names.
    WrongIngress = "wrong_ingress",
    /// It is in transit, but did not come from the router at its ingress.
    WrongRouter = "wrong_router",
    /// Its source cannot be where it came from.
    BadSource = "bad_source",
    /// Its destination does not fit its path, or is no host.
    BadDestination = "bad_destination",
    /// Its hop's authenticator is wrong.
    BadMac = "bad_mac",
    /// Its hop leaves by an interface that is not here.
    UnknownEgress = "unknown_egress",
    /// It joins two links in a way that SCION forbids.
    ForbiddenTurn = "forbidden_turn",
    /// It is for a service that the member does not run.
    NoService = "no_service",
    /// It is larger than its next link's MTU.
    TooBig = "too_big",
    /// Its next link is down.
    LinkDown = "link_down",
    /// Its host's link-layer address is being sought, and the socket has no room to let it wait.
    NoHost = "no_host",
    /// It asks for link states, but not as one of the member's replicas.
    Unauthenticated = "unauthenticated",
    /// It is for an alias that no host behind NAT has bound here.
    NoBinding = "no_binding",
    /// It claims an alias, with a wrong or stale cookie or a wrong signature.
    BadClaim = "bad_claim",
    /// It claims an alias, and too many claims have been checked of late.
    TooManyClaims = "too_many_claims",
}
