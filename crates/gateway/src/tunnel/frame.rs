//! The messages that carry a TCP connection.

use bytes::{Buf, BufMut, Bytes};

const VERSION: u8 = 1;

/// One message of a tunnel.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Frame {
    pub kind: Kind,
    /// The connection, numbered at random by the side that opened it.
    pub stream: u64,
    /// The place of data, and of the end, in its direction.
    pub sequence: u64,
    pub data: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    /// Asks the serving side to connect to its target.
    Open = 0,
    Data = 1,
    /// No more data comes in this direction.
    End = 2,
    /// The connection has failed.
    Reset = 3,
    /// Asks whether the other side is still there.
    Ping = 4,
}

impl Frame {
    pub fn signal(kind: Kind, stream: u64) -> Frame {
        Frame { kind, stream, sequence: 0, data: Bytes::new() }
    }

    pub fn parse(mut bytes: Bytes) -> Option<Frame> {
        let first = bytes.try_get_u8().ok()?;
        let kind = [Kind::Open, Kind::Data, Kind::End, Kind::Reset, Kind::Ping]
            .into_iter()
            .find(|&kind| first == VERSION << 4 | kind as u8)?;
        let (stream, sequence) = (bytes.try_get_u64().ok()?, bytes.try_get_u64().ok()?);
        Some(Frame { kind, stream, sequence, data: bytes })
    }

    pub fn to_bytes(&self) -> Bytes {
        let mut bytes = Vec::with_capacity(17 + self.data.len());
        bytes.put_u8(VERSION << 4 | self.kind as u8);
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

    proptest! {
        #[test]
        fn any_bytes_are_refused_or_written_back_the_same(first in 0x0e..0x18u8, rest: Vec<u8>) {
            let bytes = Bytes::from([&[first][..], &rest].concat());
            let is_valid = (0x10..=0x14).contains(&first) && rest.len() >= 16;
            let written = Frame::parse(bytes.clone()).map(|frame| frame.to_bytes());
            prop_assert_eq!(written, is_valid.then_some(bytes));
        }
    }
}
