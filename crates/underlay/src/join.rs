//! Taking datagrams apart into packets, and joining the packets that ran on across several.
//!
//! Datagrams that the kernel hands over as one train are joined where they lie. Otherwise the
//! pieces wait for each other, in whatever order they come.

use std::ops::Range;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use smallvec::SmallVec;

use crate::SocketPair;
use crate::bundle::{Datagram, HEADER_LEN, Header, Kind, PREFIX_LEN, first_len};

/// A sender's datagrams leave together, so a piece that has waited this long has lost its others.
const PIECES_LAST: Duration = Duration::from_secs(1);
/// Each peer may have so many pieces waiting, of so many bytes in all: twice the longest packet.
/// Beyond that its oldest is dropped.
const MAX_PIECES: usize = 32;
const MAX_PIECE_BYTES: usize = 128 << 10;
/// Beyond so many peers with pieces, the one on the same socket that has waited longest gives way.
/// A link has a socket to itself, so nobody else can displace it.
const MAX_PEERS: usize = 256;

/// Datagrams from one sender that lie one after another. All but the last are equally long.
#[derive(Debug)]
pub struct Train<'a> {
    /// The datagrams.
    pub bytes: &'a mut [u8],
    /// The length of the first. Not zero.
    pub step: usize,
}

impl Train<'_> {
    /// A train of one datagram.
    pub fn of(bytes: &mut [u8]) -> Train<'_> {
        Train { step: bytes.len().max(1), bytes }
    }

    /// Each datagram.
    pub fn datagrams(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.bytes.chunks(self.step)
    }
}

/// The packets of one train.
pub type Packets<'a> = SmallVec<[&'a mut [u8]; 128]>;

/// Turns trains into packets.
#[derive(Debug, Default)]
pub struct Joiner {
    waiting: HashMap<SocketPair, Vec<Piece>>,
    /// The packets that the present train has completed from waiting pieces.
    joined: Vec<u8>,
    found: Vec<Found>,
    /// Pieces that were given up, and bundles that contradict themselves.
    pub broken: u64,
}

/// A part of one packet.
#[derive(Debug)]
struct Piece {
    /// Whether it starts with the packet's length.
    is_front: bool,
    /// The number of the last datagram that it came in.
    number: u32,
    bytes: Vec<u8>,
    since: Instant,
}

#[derive(Debug)]
enum Found {
    InTrain(Range<usize>),
    Joined(usize),
}

impl Joiner {
    /// The packets that `train` holds or completes, in order. `note` is shown what each datagram
    /// is, and how long.
    #[inline]
    pub fn unpack<'a>(
        &'a mut self,
        route: SocketPair,
        Train { bytes, step }: Train<'a>,
        now: Instant,
        mut note: impl FnMut(Datagram, usize),
        packets: &mut Packets<'a>,
    ) {
        self.joined.clear();
        // Where the packet begins that the last datagram left unfinished, and that datagram's number.
        let mut open: Option<(usize, u32)> = None;
        for start in (0..bytes.len()).step_by(step) {
            let end = bytes.len().min(start + step);
            let datagram = Datagram::of(&bytes[start..end]);
            note(datagram, end - start);
            let (continued, number) = match datagram {
                Datagram::Bundle(Header { kind: Kind::Packets, length, number, .. }) => {
                    (usize::from(length), number)
                }
                other => {
                    self.leave_open(route, open.take(), &bytes[..start], now);
                    if other == Datagram::Plain {
                        self.found.push(Found::InTrain(start..end));
                    }
                    self.broken += u64::from(other == Datagram::Malformed);
                    continue;
                }
            };
            let body = start + HEADER_LEN;
            let mut at = body + continued;
            match open.take_if(|(_, last)| continued > 0 && last.wrapping_add(1) == number) {
                Some((front, _)) => {
                    bytes.copy_within(front..start, front + HEADER_LEN);
                    let front = front + HEADER_LEN;
                    match first_len(&bytes[front..at]).map_or(usize::MAX, |len| front + len) {
                        ends if ends == at => {
                            self.found.push(Found::InTrain(front + PREFIX_LEN..at));
                        }
                        ends if ends > at && at == end => open = Some((front, number)),
                        _ => self.broken += 1,
                    }
                }
                None => {
                    self.leave_open(route, open.take(), &bytes[..start], now);
                    if continued > 0 {
                        self.add(route, false, number, &bytes[body..at], now);
                    }
                }
            }
            while let Some(len) = first_len(&bytes[at..end]).filter(|len| at + len <= end) {
                self.found.push(Found::InTrain(at + PREFIX_LEN..at + len));
                at += len;
            }
            if at < end {
                open = Some((at, number));
            }
        }
        self.leave_open(route, open, bytes, now);

        let (mut train, mut passed, mut joined) = (bytes, 0, &mut self.joined[..]);
        packets.extend(self.found.drain(..).filter_map(|found| match found {
            Found::Joined(len) => joined.split_off_mut(..len),
            Found::InTrain(Range { start, end }) => {
                let (taken, gap) = (train.split_off_mut(..end - passed)?, start - passed);
                passed = end;
                Some(&mut taken[gap..])
            }
        }));
    }

    /// Frees what has waited in vain, and tells `broken` how many pieces of which peer that was.
    pub fn shed(&mut self, now: Instant, mut broken: impl FnMut(SocketPair, u64)) {
        self.waiting.retain(|route, pieces| {
            let stale = pieces.extract_if(.., |piece| now - piece.since >= PIECES_LAST).count();
            if stale > 0 {
                broken(*route, stale as u64);
            }
            !pieces.is_empty()
        });
    }

    #[inline]
    fn leave_open(
        &mut self,
        route: SocketPair,
        open: Option<(usize, u32)>,
        upto: &[u8],
        now: Instant,
    ) {
        if let Some((front, number)) = open {
            self.add(route, true, number, &upto[front..], now);
        }
    }

    /// Adds a piece, and notes the packet that it completes.
    fn add(&mut self, route: SocketPair, is_front: bool, number: u32, bytes: &[u8], now: Instant) {
        if self.waiting.len() >= MAX_PEERS && !self.waiting.contains_key(&route) {
            let rivals = self.waiting.iter().filter(|(other, _)| other.socket == route.socket);
            let oldest = rivals.min_by_key(|(_, pieces)| pieces.last().map(|piece| piece.since));
            let pieces = oldest.map(|(route, _)| *route).and_then(|it| self.waiting.remove(&it));
            self.broken += pieces.map_or(0, |pieces| pieces.len() as u64);
        }
        let pieces = self.waiting.entry(route).or_default();
        let held = |pieces: &[Piece]| pieces.iter().map(|piece| piece.bytes.len()).sum::<usize>();
        while pieces.first().is_some_and(|oldest| {
            now - oldest.since >= PIECES_LAST
                || pieces.len() >= MAX_PIECES
                || held(pieces) + bytes.len() > MAX_PIECE_BYTES
        }) {
            pieces.remove(0);
            self.broken += 1;
        }

        let before = |piece: &Piece| piece.is_front && piece.number.wrapping_add(1) == number;
        let mut piece = match pieces.iter().rposition(before).filter(|_| !is_front) {
            Some(front) => {
                let mut front = pieces.remove(front);
                front.bytes.extend_from_slice(bytes);
                Piece { number, ..front }
            }
            None => Piece { is_front, number, bytes: bytes.to_vec(), since: now },
        };
        while piece.is_front && first_len(&piece.bytes).is_none_or(|len| piece.bytes.len() < len) {
            let number = piece.number.wrapping_add(1);
            let next = pieces.iter().rposition(|next| !next.is_front && next.number == number);
            let Some(next) = next else { break };
            piece.bytes.append(&mut pieces.remove(next).bytes);
            piece.number = number;
        }
        match first_len(&piece.bytes).filter(|_| piece.is_front) {
            Some(len) if piece.bytes.len() == len => {
                self.joined.extend_from_slice(&piece.bytes[PREFIX_LEN..]);
                self.found.push(Found::Joined(len - PREFIX_LEN));
            }
            Some(len) if piece.bytes.len() > len => self.broken += 1,
            _ => pieces.push(piece),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::bundle;

    fn route(socket: usize, port: u16) -> SocketPair {
        SocketPair { socket, remote: ([127, 0, 0, 1], port).into() }
    }

    fn datagrams(packets: &[Vec<u8>], size: u16, first: u32) -> Vec<Vec<u8>> {
        let mut stream = Vec::new();
        packets.iter().for_each(|it| _ = bundle::append(&mut stream, |out| out.extend(it)));
        let write = |(at, cut): (u32, bundle::Cut<'_>)| {
            let (length, number) = (cut.continued, first.wrapping_add(at));
            let header = Header { kind: Kind::Packets, limit: size, longest: 0, length, number };
            [&header.to_bytes(), cut.body].concat()
        };
        (0..).zip(bundle::cut(&stream, size)).map(write).collect()
    }

    fn unpack(
        joiner: &mut Joiner,
        route: SocketPair,
        train: &[Vec<u8>],
        now: Instant,
    ) -> Vec<Vec<u8>> {
        let (step, mut bytes, mut packets) = (train[0].len(), train.concat(), Packets::new());
        joiner.unpack(route, Train { bytes: &mut bytes, step }, now, |_, _| {}, &mut packets);
        packets.iter().map(|packet| packet.to_vec()).collect()
    }

    proptest! {
        #[test]
        fn a_lost_datagram_costs_only_the_packets_that_touch_it(
            packets in vec(vec(any::<u8>(), 1..200), 1..30),
            size in 13..150u16,
            first in prop_oneof![any::<u32>(), Just(u32::MAX - 3)],
            lost in vec(0..60usize, 0..4),
            per_train in 1..20usize,
        ) {
            let mut sent = datagrams(&packets, size, first).into_iter().enumerate();
            let kept: Vec<_> = (&mut sent).filter(|it| !lost.contains(&it.0)).map(|it| it.1).collect();
            let (mut joiner, now) = (Joiner::default(), Instant::now());
            let got: Vec<_> =
                kept.chunks(per_train).flat_map(|it| unpack(&mut joiner, route(0, 1), it, now)).collect();

            let (room, mut at) = (usize::from(size) - HEADER_LEN, 0);
            let mut expected = packets;
            expected.retain(|packet| {
                let front = at;
                at += PREFIX_LEN + packet.len();
                !lost.iter().any(|lost| (front / room..=(at - 1) / room).contains(lost))
            });
            prop_assert_eq!(got, expected);
        }

        #[test]
        fn damaged_bundles_yield_no_more_than_was_sent(
            packets in vec(vec(0..3u8, 1..60), 1..20),
            size in 13..60u16,
            damage in vec((any::<prop::sample::Index>(), 0..60u8), 1..20),
            per_train in 1..8usize,
        ) {
            let mut bytes = datagrams(&packets, size, 0).concat();
            damage.into_iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = byte);
            let sent: Vec<_> = bytes.chunks(size.into()).map(<[u8]>::to_vec).collect();
            let (mut joiner, now) = (Joiner::default(), Instant::now());
            let got = sent.chunks(per_train).flat_map(|it| unpack(&mut joiner, route(0, 1), it, now));
            prop_assert!(got.flatten().count() <= bytes.len());
        }

        #[test]
        fn datagrams_may_come_in_any_order(
            (mut packets, shuffled) in vec(vec(any::<u8>(), 1..300), 1..6)
                .prop_flat_map(|it| (Just(it.clone()), Just(datagrams(&it, 112, 7)).prop_shuffle())),
        ) {
            let (mut joiner, now) = (Joiner::default(), Instant::now());
            let mut got: Vec<_> =
                shuffled.chunks(1).flat_map(|it| unpack(&mut joiner, route(0, 1), it, now)).collect();
            got.sort();
            packets.sort();
            prop_assert_eq!((got, joiner.broken), (packets, 0));
        }
    }

    #[test]
    fn pieces_join_neither_another_senders_nor_stale_ones() {
        let (mut joiner, now) = (Joiner::default(), Instant::now());
        let halves = datagrams(&[vec![7; 150]], 112, 0);
        assert!(unpack(&mut joiner, route(0, 1), &halves[..1], now).is_empty());
        assert!(unpack(&mut joiner, route(0, 2), &halves[1..], now).is_empty());
        assert!(unpack(&mut joiner, route(0, 1), &halves[1..], now + PIECES_LAST).is_empty());
    }

    #[test]
    fn unfinished_packets_take_bounded_memory_and_displace_no_link() {
        let (mut joiner, now) = (Joiner::default(), Instant::now());
        let halves = datagrams(&[vec![7; 150]], 112, 0);
        unpack(&mut joiner, route(1, 1), &halves[..1], now);
        for turn in 0..5000 {
            let front = &datagrams(&[vec![0; 30_000]], 20_000, turn * 10)[..1];
            unpack(&mut joiner, route(0, (turn / 10) as u16), front, now);
        }
        let held: usize = joiner.waiting.values().flatten().map(|piece| piece.bytes.len()).sum();
        assert!(held <= MAX_PEERS * MAX_PIECE_BYTES, "{held}");
        assert_eq!(unpack(&mut joiner, route(1, 1), &halves[1..], now), [[7; 150]]);
    }
}
