//! The receiving half of a connection: puts frames in order, and grants the writer room.
//!
//! Every frame is acknowledged as soon as it is here, so a reader that stops holds up nothing but
//! its own connection. What slows its writer is the credit, as in QUIC (RFC 9000, section 4.1).

use std::collections::BTreeMap;

use super::frame::Frame;

/// The most data in one frame.
pub(super) const FRAME_BYTES: usize = 64 << 10;
/// What a frame counts for beyond its data: about the memory that holding it takes.
pub(super) const FRAME_COST: u64 = 128;
/// What a writer may send before its first credit, and the least that it is kept ahead by.
pub(super) const MIN_WINDOW: u64 = 128 << 10;
/// A writer is kept ahead by as much as its reader has taken in all, but by this at first, and by that at most:
/// enough for 600 Mbit/s over a round trip of 150 ms.
pub(super) const WINDOW: (u64, u64) = (2 << 20, 16 << 20);
/// Shared equally by the open connections. Credit cannot be taken back, so 1,024 connections that
/// stall one after the other hold up to 450 MiB.
const ALL_WINDOWS: u64 = 64 << 20;

/// What a frame with `len` bytes of data uses of a credit.
pub(super) fn cost(len: usize) -> u64 {
    len as u64 + FRAME_COST
}

/// The writer sent more than it was granted.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Overrun;

/// Counts are sums of [`cost`] since the connection opened: `written <= taken <= granted`.
pub(super) struct Window {
    next: u64,
    held: BTreeMap<u64, Frame>,
    is_writing: bool,
    written: u64,
    taken: u64,
    granted: u64,
}

impl Window {
    pub fn new() -> Window {
        Window {
            next: 0,
            held: BTreeMap::new(),
            is_writing: false,
            written: 0,
            taken: 0,
            granted: MIN_WINDOW,
        }
    }

    /// Keeps a data or end frame, unless it is a repeat.
    pub fn take(&mut self, frame: Frame) -> Result<(), Overrun> {
        if frame.sequence < self.next || self.held.contains_key(&frame.sequence) {
            return Ok(());
        }
        if self.taken + cost(frame.data.len()) > self.granted {
            return Err(Overrun);
        }
        self.taken += cost(frame.data.len());
        self.held.insert(frame.sequence, frame);
        Ok(())
    }

    /// The frame to write next, if it has arrived.
    pub fn pop(&mut self) -> Option<Frame> {
        self.held
            .remove(&self.next)
            .inspect(|_| (self.next, self.is_writing) = (self.next + 1, true))
    }

    /// Whether a frame is being written, or the next could be.
    pub fn has_more(&self) -> bool {
        self.is_writing || self.held.contains_key(&self.next)
    }

    /// Notes that a frame's `len` bytes are in the socket. Returns a new limit to tell the writer,
    /// once that has moved by a quarter of this connection's share, or of a first window.
    pub fn wrote(&mut self, len: usize, connections: usize) -> Option<u64> {
        (self.written, self.is_writing) = (self.written + cost(len), false);
        debug_assert!(self.written <= self.taken);
        let most = self.written.clamp(WINDOW.0, WINDOW.1);
        let share = (ALL_WINDOWS / connections.max(1) as u64).clamp(MIN_WINDOW, most);
        (self.written + share >= self.granted + share.min(WINDOW.0) / 4).then(|| {
            self.granted = self.written + share;
            self.granted
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::super::frame::Kind;
    use super::*;

    fn data(sequence: u64, len: usize) -> Frame {
        Frame { kind: Kind::Data, stream: 0, sequence, data: vec![0; len].into() }
    }

    #[test]
    fn a_writer_that_ignores_its_credit_is_stopped() {
        let mut window = Window::new();
        let taken = (1..).take_while(|&sequence| window.take(data(sequence, 0)).is_ok()).count();
        assert_eq!(taken as u64, MIN_WINDOW / FRAME_COST);
    }

    #[test]
    fn credit_grows_with_what_the_reader_has_taken() {
        let ahead = |frames, connections| {
            let mut window = Window::new();
            for sequence in 0..frames {
                window.take(data(sequence, FRAME_BYTES)).unwrap();
                window.pop().unwrap();
                window.wrote(FRAME_BYTES, connections);
            }
            (window.granted - window.written).div_ceil(1 << 20)
        };
        assert_eq!([ahead(1, 1), ahead(1000, 1), ahead(1000, 16)], [2, 16, 4]);
    }

    proptest! {
        /// Each round, the writer uses all of its credit, and the frames come twice and shuffled.
        #[test]
        fn a_writer_within_its_credit_is_never_stuck(
            seed: u64,
            rounds in prop::collection::vec(1..1024usize, 1..20),
        ) {
            let (mut window, mut rng) = (Window::new(), fastrand::Rng::with_seed(seed));
            let (mut limit, mut spent, mut sent, mut read) = (MIN_WINDOW, 0, 0, 0);
            for connections in rounds {
                let mut frames = Vec::new();
                while limit > spent + FRAME_COST {
                    let len = rng.usize(1..=FRAME_BYTES).min((limit - spent - FRAME_COST) as usize);
                    frames.extend([data(sent, len), data(sent, len)]);
                    (spent, sent) = (spent + cost(len), sent + 1);
                }
                prop_assert!(!frames.is_empty());
                rng.shuffle(&mut frames);
                for frame in frames {
                    prop_assert_eq!(window.take(frame), Ok(()));
                    while let Some(frame) = window.pop() {
                        prop_assert_eq!(frame.sequence, read);
                        read += 1;
                        limit = window.wrote(frame.data.len(), connections).unwrap_or(limit);
                    }
                }
                prop_assert_eq!(read, sent);
            }
        }
    }
}
