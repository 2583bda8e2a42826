//! SCMP, SCION's control messages. Nothing in them is authenticated.

use std::fmt;

use crate::{IfId, IsdAs, Malformed, Packet, array, protocol};

/// The longest packet that may carry an error.
pub const MAX_ERROR_PACKET: usize = 1232;

/// An SCMP message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scmp<'a> {
    /// A packet could not be delivered.
    Error {
        /// Why not.
        error: ScmpError,
        /// The start of that packet, as the router saw it. [`Packet::parse`] reads it.
        quote: &'a [u8],
    },
    /// A ping, with data to send back.
    EchoRequest(Probe, &'a [u8]),
    /// The answer to a ping.
    EchoReply(Probe, &'a [u8]),
    /// Asks the router whose alert flag is set in the path to name itself.
    TracerouteRequest(Probe),
    /// The router's answer: its network and interface.
    TracerouteReply(Probe, IsdAs, IfId),
}

/// Matches a reply to its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Probe {
    /// The underlay port that the reply is delivered to.
    pub id: u16,
    /// The request's number.
    pub sequence: u16,
}

/// Why a packet could not be delivered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScmpError {
    /// Nobody is at the destination.
    Unreachable {
        /// 0 is "no route".
        code: u8,
    },
    /// The packet does not fit the next link.
    PacketTooBig {
        /// What would fit.
        mtu: u16,
    },
    /// The header failed a check.
    ParameterProblem {
        /// Which check.
        problem: Problem,
        /// The offset of the field at fault.
        pointer: u16,
    },
    /// The link to the next network is down.
    InterfaceDown {
        /// The network that reports it.
        isd_as: IsdAs,
        /// Its end of the link.
        interface: IfId,
    },
    /// Two routers of one network cannot reach each other.
    ConnectivityDown {
        /// The network that reports it.
        isd_as: IsdAs,
        /// Where the packet entered.
        ingress: IfId,
        /// Where it should have left.
        egress: IfId,
    },
}

/// The code of a [`ScmpError::ParameterProblem`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Problem(pub u8);

macro_rules! problems {
    ($($name:ident = $code:literal, $text:literal;)*) => {
        impl Problem {
            $(#[doc = concat!("Code ", $code, ": ", $text, ".")]
            pub const $name: Problem = Problem($code);)*
        }

        impl fmt::Display for Problem {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                match self.0 {
                    $($code => f.write_str($text),)*
                    code => write!(f, "parameter problem {code}"),
                }
            }
        }
    };
}

problems! {
    PACKET_SIZE = 19, "the payload length is wrong";
    SOURCE = 33, "the source address is invalid";
    DESTINATION = 34, "the destination address is invalid";
    PATH = 48, "the path is invalid";
    UNKNOWN_INGRESS = 49, "a hop's ingress interface is wrong";
    UNKNOWN_EGRESS = 50, "a hop's egress interface is wrong";
    MAC = 51, "a hop's authenticator is wrong";
    EXPIRED = 52, "the path has expired";
    SEGMENT_CHANGE = 53, "the path changes segments where it may not";
}

const ECHO_REQUEST: u8 = 128;
const ECHO_REPLY: u8 = 129;
const TRACEROUTE_REQUEST: u8 = 130;
const TRACEROUTE_REPLY: u8 = 131;

/// Whether a message of this type, the first byte, is an error.
pub const fn is_error(kind: u8) -> bool {
    kind < ECHO_REQUEST
}

impl<'a> Scmp<'a> {
    /// Reads a message.
    pub fn parse(bytes: &'a [u8]) -> Result<Scmp<'a>, Malformed> {
        let [kind, code, _, _] = array(bytes, 0)?;
        let short = |at| array(bytes, at).map(u16::from_be_bytes);
        let long = |at| array(bytes, at).map(u64::from_be_bytes);
        let interface = |at| IfId::try_from(long(at)?).map_err(|_| Malformed::Field);
        let rest = |at: usize| bytes.get(at..).ok_or(Malformed::Truncated);
        let probe = Probe { id: short(4)?, sequence: short(6)? };
        let error = match kind {
            1 => ScmpError::Unreachable { code },
            2 => ScmpError::PacketTooBig { mtu: short(6)? },
            4 => ScmpError::ParameterProblem { problem: Problem(code), pointer: short(6)? },
            5 => ScmpError::InterfaceDown { isd_as: IsdAs(long(4)?), interface: interface(12)? },
            6 => ScmpError::ConnectivityDown {
                isd_as: IsdAs(long(4)?),
                ingress: interface(12)?,
                egress: interface(20)?,
            },
            ECHO_REQUEST => return Ok(Scmp::EchoRequest(probe, rest(8)?)),
            ECHO_REPLY => return Ok(Scmp::EchoReply(probe, rest(8)?)),
            TRACEROUTE_REQUEST => return rest(24).map(|_| Scmp::TracerouteRequest(probe)),
            TRACEROUTE_REPLY => {
                return Ok(Scmp::TracerouteReply(probe, IsdAs(long(8)?), interface(16)?));
            }
            _ => return Err(Malformed::Protocol),
        };
        Ok(Scmp::Error { error, quote: rest(error.size())? })
    }

    /// The underlay port of the program that a reply or an error is for.
    pub fn port(&self) -> Option<u16> {
        match *self {
            Scmp::EchoRequest(..) | Scmp::TracerouteRequest(_) => None,
            Scmp::EchoReply(probe, _) | Scmp::TracerouteReply(probe, ..) => Some(probe.id),
            Scmp::Error { quote, .. } => match Packet::parse(quote).ok()?.transport().ok()? {
                (protocol::UDP, &[a, b, ..])
                | (protocol::SCMP, &[ECHO_REQUEST | TRACEROUTE_REQUEST, _, _, _, a, b, ..]) => {
                    Some(u16::from_be_bytes([a, b]))
                }
                _ => None,
            },
        }
    }

    /// Appends the message with a zero checksum.
    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        let mut put = |kind, code, shorts: &[u16], longs: &[u64], rest: &[u8]| {
            out.extend([kind, code, 0, 0]);
            out.extend(shorts.iter().flat_map(|short| short.to_be_bytes()));
            out.extend(longs.iter().flat_map(|long| long.to_be_bytes()));
            out.extend_from_slice(rest);
        };
        let fields = |probe: Probe| [probe.id, probe.sequence];
        match *self {
            Scmp::EchoRequest(probe, data) => put(ECHO_REQUEST, 0, &fields(probe), &[], data),
            Scmp::EchoReply(probe, data) => put(ECHO_REPLY, 0, &fields(probe), &[], data),
            Scmp::TracerouteRequest(probe) => {
                put(TRACEROUTE_REQUEST, 0, &fields(probe), &[0, 0], &[]);
            }
            Scmp::TracerouteReply(probe, isd_as, interface) => {
                put(TRACEROUTE_REPLY, 0, &fields(probe), &[isd_as.0, interface.into()], &[]);
            }
            Scmp::Error { error, quote } => match error {
                ScmpError::Unreachable { code } => put(1, code, &[0, 0], &[], quote),
                ScmpError::PacketTooBig { mtu } => put(2, 0, &[0, mtu], &[], quote),
                ScmpError::ParameterProblem { problem, pointer } => {
                    put(4, problem.0, &[0, pointer], &[], quote);
                }
                ScmpError::InterfaceDown { isd_as, interface } => {
                    put(5, 0, &[], &[isd_as.0, interface.into()], quote);
                }
                ScmpError::ConnectivityDown { isd_as, ingress, egress } => {
                    put(6, 0, &[], &[isd_as.0, ingress.into(), egress.into()], quote);
                }
            },
        }
    }
}

impl ScmpError {
    /// Bytes of message before the quote.
    pub const fn size(&self) -> usize {
        match self {
            ScmpError::InterfaceDown { .. } => 20,
            ScmpError::ConnectivityDown { .. } => 28,
            _ => 8,
        }
    }
}

impl ScmpError {
    /// Whether it may be a mere warning. A router sends these for a link that is only in doubt, too,
    /// and still forwards the packet.
    pub fn may_be_warning(self) -> bool {
        matches!(self, ScmpError::InterfaceDown { .. } | ScmpError::ConnectivityDown { .. })
    }
}

impl fmt::Display for ScmpError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            ScmpError::Unreachable { .. } => f.write_str("the destination is unreachable"),
            ScmpError::PacketTooBig { mtu } => write!(f, "the next link carries {mtu} bytes"),
            ScmpError::ParameterProblem { problem, .. } => problem.fmt(f),
            ScmpError::InterfaceDown { isd_as, interface } => {
                write!(f, "link {isd_as}#{interface} is down")
            }
            ScmpError::ConnectivityDown { isd_as, egress, .. } => {
                write!(f, "the router of {isd_as}#{egress} is out of reach")
            }
        }
    }
}

impl<'a> Packet<&'a [u8]> {
    /// The SCMP message that the packet carries. Its checksum is not checked.
    pub fn scmp(&self) -> Result<Scmp<'a>, Malformed> {
        Scmp::parse(self.whole(protocol::SCMP)?)
    }
}
