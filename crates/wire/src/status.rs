//! How a router tells its member's replicas which links are up.
//!
//! A replica sends [`Status::Ask`] from its own address to a router's internal one. The router
//! answers with a [`Status::Report`], and sends another under the same nonce whenever a state
//! changes. A replica therefore believes a report only if it carries a nonce of its own recent
//! asking and a higher sequence than it has seen under that nonce.
//!
//! ```text
//! ask:    0xA1 0 nonce:8 tag:16
//! report: 0xA1 1 nonce:8 sequence:8 (interface:2 state:1)* tag:16
//! ```

use std::fmt;
use std::time::Duration;

use aws_lc_rs::{constant_time, hmac};

use crate::{IfId, Malformed, array};

/// No SCION packet starts so. The low four bits are the version.
const MARK: u8 = 0xa1;
const TAG_LEN: usize = 16;

/// A report with this entry, which names no interface, vouches only for the time [`LAG`] before the ask.
pub const LAGGING: (IfId, InterfaceState) = (0, InterfaceState::Unknown);
/// See [`LAGGING`].
pub const LAG: Duration = Duration::from_millis(450);

/// Whether `datagram` is meant as a [`Status`].
#[inline]
pub fn is_status(datagram: &[u8]) -> bool {
    datagram.first().is_some_and(|first| first >> 4 == MARK >> 4)
}

/// One datagram between a replica and a router.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Status {
    /// Asks for a report now and after every change.
    Ask {
        /// Random, and new each time.
        nonce: u64,
    },
    /// The state of all of one router's interfaces.
    Report {
        /// From the receiver's latest ask.
        nonce: u64,
        /// Grows with each report that the router process sends.
        sequence: u64,
        /// By interface.
        interfaces: Vec<(IfId, InterfaceState)>,
    },
}

/// What a router knows of one link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InterfaceState {
    /// The router has just started, or the other end is overdue and a stall may be to blame.
    Unknown = 0,
    /// Keepalives pass both ways.
    Up = 1,
    /// They do not.
    Down = 2,
}

/// Authenticates [`Status`] datagrams with HMAC-SHA-256.
#[derive(Clone)]
pub struct StatusKey(hmac::Key);

impl StatusKey {
    /// Derives the key from the member's internal secret.
    pub fn new(secret: &[u8]) -> StatusKey {
        let derived =
            hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret), b"tessa router status");
        StatusKey(hmac::Key::new(hmac::HMAC_SHA256, derived.as_ref()))
    }

    /// The datagram for `status`.
    pub fn seal(&self, status: &Status) -> Vec<u8> {
        let mut out = vec![MARK];
        match status {
            Status::Ask { nonce } => {
                out.push(0);
                out.extend(nonce.to_be_bytes());
            }
            Status::Report { nonce, sequence, interfaces } => {
                out.push(1);
                out.extend(nonce.to_be_bytes());
                out.extend(sequence.to_be_bytes());
                for (id, state) in interfaces {
                    out.extend(id.to_be_bytes());
                    out.push(*state as u8);
                }
            }
        }
        let tag = hmac::sign(&self.0, &out);
        out.extend_from_slice(&tag.as_ref()[..TAG_LEN]);
        out
    }

    /// Authenticates and reads a datagram.
    pub fn open(&self, datagram: &[u8]) -> Result<Status, Malformed> {
        let (body, tag) = datagram.split_last_chunk::<TAG_LEN>().ok_or(Malformed::Truncated)?;
        let [mark, kind] = array(body, 0)?;
        if mark != MARK {
            return Err(Malformed::Version);
        }
        constant_time::verify_slices_are_equal(&hmac::sign(&self.0, body).as_ref()[..TAG_LEN], tag)
            .map_err(|_| Malformed::Authenticator)?;
        let nonce = u64::from_be_bytes(array(body, 2)?);
        match kind {
            0 => Ok(Status::Ask { nonce }),
            1 => {
                let sequence = u64::from_be_bytes(array(body, 10)?);
                let (entries, []) = body[18..].as_chunks() else { return Err(Malformed::Length) };
                let interfaces = entries.iter().map(read_entry).collect::<Result<_, _>>()?;
                Ok(Status::Report { nonce, sequence, interfaces })
            }
            _ => Err(Malformed::Protocol),
        }
    }
}

fn read_entry(&[high, low, state]: &[u8; 3]) -> Result<(IfId, InterfaceState), Malformed> {
    let states = [InterfaceState::Unknown, InterfaceState::Up, InterfaceState::Down];
    let state = states.get(usize::from(state)).ok_or(Malformed::Field)?;
    Ok((u16::from_be_bytes([high, low]), *state))
}

impl fmt::Debug for StatusKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("StatusKey(secret)")
    }
}
