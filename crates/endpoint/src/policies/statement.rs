//! An end's policy, as it tells it to another.

use bytes::{Buf, BufMut, Bytes};

pub use crate::ticket::Mark;

/// An end's policy, and which of its policies that is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Statement {
    /// The endpoint whose policy it is, on the host that sends it.
    pub endpoint: u16,
    /// Whether the other end is to state its own in return.
    pub asks: bool,
    /// A random number of its process, and how many policies that has had before.
    pub version: (u64, u64),
    /// Empty if it forbids nothing.
    pub text: Bytes,
}

impl Mark {
    /// Ends that forbid nothing need not state that.
    pub const NO_POLICY: Mark = Mark(0);

    pub(super) fn of((process, count): (u64, u64), text: &[u8]) -> Mark {
        if text.is_empty() { Mark::NO_POLICY } else { Mark(process.wrapping_add(count).max(1)) }
    }

    /// Eight bytes for each.
    pub fn to_bytes(both: [Mark; 2]) -> Bytes {
        both.iter().flat_map(|mark| mark.0.to_be_bytes()).collect()
    }
}

impl Statement {
    /// Reads `tag:1 version:16 flags:1 endpoint:2 text`, the body of the call that states it.
    pub fn parse(mut bytes: Bytes) -> Option<Statement> {
        bytes.try_get_u8().ok()?;
        let version = (bytes.try_get_u64().ok()?, bytes.try_get_u64().ok()?);
        let (flags, endpoint) = (bytes.try_get_u8().ok()?, bytes.try_get_u16().ok()?);
        Some(Statement { endpoint, asks: flags & 1 == 1, version, text: bytes })
    }

    pub(super) fn to_bytes(&self, tag: u8) -> Bytes {
        let mut out = vec![tag];
        out.put_u64(self.version.0);
        out.put_u64(self.version.1);
        out.put_u8(self.asks.into());
        out.put_u16(self.endpoint);
        out.put_slice(&self.text);
        out.into()
    }
}
