//! Envelopes on a byte stream: a four-byte big-endian length, then the protobuf.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use prost::Message;
use tessa_proto::elements;
use tessa_proto::tessa::Envelope;
use tessa_proto::tessa::envelope::Body;

use crate::questions;

/// The largest envelope. Senders split what is larger.
pub const MAX_FRAME_BYTES: usize = 4 << 20;

/// What a host sends first. The last byte is the protocol's version.
pub const HOST_PREFACE: &[u8; 6] = b"tessa\x02";

const HEADER_BYTES: usize = 4;

/// Less than this of a long message is no sign that it is on its way.
const PROGRESS_BYTES: usize = 512;

/// A frame may hold so many repeated elements, and one more for every few bytes. None of ours is
/// shorter than that, and none takes over 16 times as much in memory.
const FREE_ELEMENTS: usize = 256;
const BYTES_PER_ELEMENT: usize = 6;

/// A stream that cannot be read on. The connection is closed.
#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    /// A frame is over the decoder's limit.
    #[error("a frame of {0} bytes is over the limit")]
    TooLarge(usize),
    /// A frame would take far more memory than its size suggests, or its elements cannot be counted.
    #[error("a frame of {0} bytes is malformed, or has too many elements")]
    TooMany(usize),
    /// A frame is not an envelope.
    #[error("a frame is malformed: {0}")]
    Malformed(#[from] prost::DecodeError),
}

/// One whole frame.
pub fn encode(body: Body) -> Bytes {
    let envelope = Envelope { body: Some(body) };
    let length = envelope.encoded_len();
    let mut frame = BytesMut::with_capacity(HEADER_BYTES + length);
    frame.put_u32(u32::try_from(length).unwrap_or(u32::MAX));
    envelope.encode_raw(&mut frame);
    frame.freeze()
}

/// Collects a stream's bytes and cuts them into messages.
#[derive(Debug)]
pub struct Decoder {
    buffer: BytesMut,
    limit: usize,
    /// How much of the unfinished message had arrived when [`Decoder::take_progress`] last said so.
    reported: usize,
}

impl Default for Decoder {
    fn default() -> Decoder {
        Decoder::with_limit(MAX_FRAME_BYTES)
    }
}

impl Decoder {
    /// A decoder that refuses envelopes of over `limit` bytes.
    pub fn with_limit(limit: usize) -> Decoder {
        Decoder { buffer: BytesMut::new(), limit, reported: 0 }
    }

    /// Appends bytes from the stream.
    pub fn push(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
    }

    /// How many bytes it holds.
    pub fn held_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// Whether much more of an unfinished message has arrived since this last said so.
    pub fn take_progress(&mut self) -> bool {
        let has_progressed =
            self.next_bytes().is_none() && self.buffer.len() >= self.reported + PROGRESS_BYTES;
        if has_progressed {
            self.reported = self.buffer.len();
        }
        has_progressed
    }

    /// At most how many bytes the next [`Decoder::pop`] decodes, if it has a whole frame.
    pub fn next_bytes(&self) -> Option<usize> {
        let length = u32::from_be_bytes(*self.buffer.first_chunk()?) as usize;
        (self.buffer.len() - HEADER_BYTES >= length).then_some(self.buffer.len())
    }

    /// The next whole message. Kinds that this release does not know are skipped.
    ///
    /// Each `bytes` field gets an allocation of its own, so keeping one does not keep the frame.
    pub fn pop(&mut self) -> Result<Option<Body>, FrameError> {
        while let Some(header) = self.buffer.first_chunk::<HEADER_BYTES>() {
            let length = u32::from_be_bytes(*header) as usize;
            if length > self.limit {
                return Err(FrameError::TooLarge(length));
            }
            let Some(frame) = self.buffer.get(HEADER_BYTES..HEADER_BYTES + length) else { break };
            let most = FREE_ELEMENTS + length / BYTES_PER_ELEMENT;
            if length / 2 > most && !elements::in_envelope(frame).is_ok_and(|it| it <= most) {
                return Err(FrameError::TooMany(length));
            }
            let body = match questions::decode(frame) {
                None => Envelope::decode(frame)?.body,
                questions => questions,
            };
            self.buffer.advance(HEADER_BYTES + length);
            self.reported = 0;
            // What waits for more must not keep the memory of the frames before it.
            if self.next_bytes().is_none() {
                self.buffer = BytesMut::from(&self.buffer[..]);
            }
            if body.is_some() {
                return Ok(body);
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use tessa_proto::tessa::Heartbeat;
    use tessa_proto::tessa::lookup::answer::Outcome;
    use tessa_proto::tessa::lookup::{Answer, Interface, LookupMessage, Question, Segments};

    use super::*;

    /// STO-47.
    #[test]
    fn whole_messages_that_wait_are_no_progress_of_a_long_one() {
        let mut decoder = Decoder::default();
        decoder.push(&encode(Body::Lookup(Default::default())).repeat(1_000));
        decoder.pop().unwrap().unwrap();
        assert!(!decoder.take_progress());
    }

    /// STO-72.
    #[test]
    fn the_start_of_a_frame_keeps_no_memory_of_the_one_before() {
        let segments = vec![Bytes::from(vec![0; 500_000])];
        let outcome = Some(Outcome::Segments(Segments { segments, ..Segments::default() }));
        let answers = vec![Answer { id: 1, outcome }];
        let large = encode(Body::Lookup(LookupMessage { questions: vec![], answers }));
        for begun in [0, 2, 100] {
            let mut decoder = Decoder::default();
            decoder.push(&[&large[..], &large[..begun]].concat());
            let first = decoder.pop().unwrap();
            assert!(!decoder.buffer.try_reclaim(1_000), "{begun} bytes keep a large buffer");
            decoder.push(&large[begun..]);
            assert_eq!(decoder.pop().unwrap(), first);
        }
    }

    #[test]
    fn an_oversize_frame_is_refused_from_its_header() {
        let mut decoder = Decoder::default();
        decoder.push(&[0xff; 4]);
        assert!(matches!(decoder.pop(), Err(FrameError::TooLarge(_))));
    }

    #[test]
    fn a_frame_of_empty_elements_is_refused_at_any_depth_and_one_of_the_shortest_is_not() {
        let decodes = |questions, answers| {
            let mut decoder = Decoder::default();
            decoder.push(&encode(Body::Lookup(LookupMessage { questions, answers })));
            decoder.pop().is_ok()
        };
        let set = |segments| Some(Outcome::Segments(Segments { segments, ..Segments::default() }));
        let avoid = vec![Interface::default(); 100_000];
        assert!(!decodes(vec![Question::default(); 100_000], vec![]));
        assert!(!decodes(vec![Question { avoid, ..Question::default() }], vec![]));
        assert!(!decodes(
            vec![],
            vec![Answer { id: 1, outcome: set(vec![Bytes::new(); 100_000]) }]
        ));
        assert!(decodes(vec![], vec![Answer { id: 1, outcome: set(vec![]) }; 100_000]));
    }

    proptest! {
        #[test]
        fn messages_survive_any_split(flags: Vec<bool>, step in 1..20usize) {
            let sent: Vec<_> = flags.iter().map(|&able| Body::Heartbeat(Heartbeat { able, speaking: true, ..Heartbeat::default() })).collect();
            let stream: Vec<u8> = sent.iter().cloned().flat_map(encode).collect();
            let (mut decoder, mut received) = (Decoder::default(), Vec::new());
            for piece in stream.chunks(step) {
                decoder.push(piece);
                while let Some(body) = decoder.pop().unwrap() {
                    received.push(body);
                }
            }
            prop_assert_eq!(received, sent);
        }

        #[test]
        fn any_whole_frame_is_consumed_or_refused(payload: Vec<u8>) {
            let mut decoder = Decoder::default();
            decoder.push(&(payload.len() as u32).to_be_bytes());
            decoder.push(&payload);
            prop_assert!(decoder.pop().is_err() || decoder.buffer.is_empty());
        }
    }
}
