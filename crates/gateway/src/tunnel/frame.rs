//! The messages that carry a TCP connection.

use bytes::{Buf, BufMut, Bytes};

pub(super) const VERSION: u8 = 2;
/// The sequence of a ping which says that its sender's socket has failed, and a reset will follow
/// the data that it still held.
pub(super) const FAILING: u64 = 1;
/// The reply to an open whose marks are not those that the serving side holds. It was not taken.
pub(super) const OTHER_POLICIES: &[u8] = &[1];
/// The first byte of a [`Kind::Policy`] frame.
pub(super) const POLICY_TAG: u8 = Kind::Policy.tag();
const HEADER_BYTES: usize = 17;

/// One message of a tunnel.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Frame {
    pub kind: Kind,
    /// The connection, numbered at random by the side that opened it.
    pub stream: u64,
    /// The place of data, and of the end, in its direction; or the limit that a credit grants.
    pub sequence: u64,
    pub data: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    /// Asks the serving side to connect to its target. It is a call with the marks of the two ends'
    /// policies, the sender's first.
    Open = 0,
    Data = 1,
    /// No more data comes in this direction.
    End = 2,
    /// The connection has failed.
    Reset = 3,
    /// Asks whether the other side is still there.
    Ping = 4,
    /// Raises the limit on what the other side may send.
    Credit = 5,
    /// All data and the end have been written to the socket.
    Done = 6,
    /// An end's statement of its policy, which belongs to no connection. It is a call.
    Policy = 7,
}

impl Kind {
    /// The first byte of its frames.
    const fn tag(self) -> u8 {
        VERSION << 4 | self as u8
    }
}

/// Why a message is no frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum BadFrame {
    #[error("it speaks version {0} of the tunnel protocol, and this is version {VERSION}")]
    Version(u8),
    #[error("its message is no tunnel frame")]
    Malformed,
}

impl Frame {
    pub fn signal(kind: Kind, stream: u64) -> Frame {
        Frame { kind, stream, sequence: 0, data: Bytes::new() }
    }

    pub fn is_data(bytes: &[u8]) -> bool {
        bytes.first() == Some(&Kind::Data.tag())
    }

    /// A ping does not: they never end, and any frame that is taken shows that the other side is there.
    pub fn passes_data(bytes: &[u8]) -> bool {
        let kinds = [Kind::Open, Kind::Reset, Kind::Credit, Kind::Done];
        kinds.iter().any(|kind| bytes.first() == Some(&kind.tag()))
    }

    pub fn parse(mut bytes: Bytes) -> Result<Frame, BadFrame> {
        use Kind::*;
        if bytes.len() < HEADER_BYTES {
            return Err(BadFrame::Malformed);
        }
        let (first, stream, sequence) = (bytes.get_u8(), bytes.get_u64(), bytes.get_u64());
        if first >> 4 != VERSION {
            return Err(BadFrame::Version(first >> 4));
        }
        let kinds = [Open, Data, End, Reset, Ping, Credit, Done, Policy];
        let kind = *kinds.get(usize::from(first & 15)).ok_or(BadFrame::Malformed)?;
        Ok(Frame { kind, stream, sequence, data: bytes })
    }

    pub fn to_bytes(&self) -> Bytes {
        let mut bytes = Vec::with_capacity(HEADER_BYTES + self.data.len());
        bytes.put_u8(self.kind.tag());
        bytes.put_u64(self.stream);
        bytes.put_u64(self.sequence);
        bytes.put_slice(&self.data);
        bytes.into()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn the_first_version_is_named() {
        assert_eq!(Frame::parse(Bytes::from_static(&[0x10; 17])), Err(BadFrame::Version(1)));
    }

    proptest! {
        #[test]
        fn any_bytes_are_refused_or_written_back_the_same(first in 0x1e..0x2au8, rest: Vec<u8>) {
            let bytes = Bytes::from([&[first][..], &rest].concat());
            let is_valid = (0x20..=0x27).contains(&first) && rest.len() >= 16;
            let written = Frame::parse(bytes.clone()).ok().map(|frame| frame.to_bytes());
            prop_assert_eq!(written, is_valid.then_some(bytes));
        }
    }
}
