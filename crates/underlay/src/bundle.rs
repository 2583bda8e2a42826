//! Packets that run on from one datagram into the next.
//!
//! ```text
//! 0xB2 kind:1 limit:2 longest:2 length:2 number:4 body
//! ```
//!
//! The packets for one next hop are written one after another, each behind its two-byte length,
//! and that stream is cut into the bodies of equally long datagrams, which the kernel can handle as
//! one. No SCION packet starts with `0xB`; the next four bits are the version.

/// The version that this release speaks.
pub const VERSION: u8 = 2;
const FAMILY: u8 = 0xb0;

/// Bytes in front of a datagram's body.
pub const HEADER_LEN: usize = 12;
/// Bytes in front of each packet.
pub const PREFIX_LEN: usize = 2;

/// What a bundle is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Its body is the next part of a stream of packets.
    Packets = 0,
    /// It asks for an answer. Its body is padding.
    Question = 1,
    /// It answers the question with the same number.
    Answer = 2,
}

/// The front of every bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    /// What follows.
    pub kind: Kind,
    /// The longest datagram that the sender takes in return, so every bundle is also an offer.
    pub limit: u16,
    /// The longest datagram that the sender has received from us since it last sent a bundle.
    pub longest: u16,
    /// How much of the body belongs to a packet that began in an earlier datagram. In an answer,
    /// how long the question was.
    pub length: u16,
    /// Counts up by one between datagrams that share a packet.
    pub number: u32,
}

/// What one datagram is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Datagram {
    /// One packet and nothing else.
    Plain,
    /// A bundle.
    Bundle(Header),
    /// A bundle of this other version, which we do not read.
    OtherVersion(u8),
    /// A bundle whose header is cut short or of no known kind.
    Malformed,
}

impl Header {
    /// Its bytes.
    #[inline]
    pub fn to_bytes(self) -> [u8; HEADER_LEN] {
        let mut bytes = [0; HEADER_LEN];
        bytes[..2].copy_from_slice(&[FAMILY | VERSION, self.kind as u8]);
        bytes[2..4].copy_from_slice(&self.limit.to_be_bytes());
        bytes[4..6].copy_from_slice(&self.longest.to_be_bytes());
        bytes[6..8].copy_from_slice(&self.length.to_be_bytes());
        bytes[8..].copy_from_slice(&self.number.to_be_bytes());
        bytes
    }
}

impl Datagram {
    /// Reads the front of `bytes`.
    #[inline]
    pub fn of(bytes: &[u8]) -> Datagram {
        match bytes.first().map(|first| (first & 0xf0, first & 0x0f)) {
            Some((FAMILY, VERSION)) => {}
            Some((FAMILY, other)) => return Datagram::OtherVersion(other),
            _ => return Datagram::Plain,
        }
        let Some(header) = bytes.first_chunk::<HEADER_LEN>() else { return Datagram::Malformed };
        let short = |at: usize| u16::from_be_bytes([header[at], header[at + 1]]);
        let kind = match header[1] {
            0 if usize::from(short(6)) <= bytes.len() - HEADER_LEN => Kind::Packets,
            1 => Kind::Question,
            2 => Kind::Answer,
            _ => return Datagram::Malformed,
        };
        let number = u32::from(short(8)) << 16 | u32::from(short(10));
        Datagram::Bundle(Header {
            kind,
            limit: short(2),
            longest: short(4),
            length: short(6),
            number,
        })
    }
}

/// The packet in `datagram`, if it holds exactly one.
#[inline]
pub fn lone_packet(datagram: &[u8]) -> Option<&[u8]> {
    match Datagram::of(datagram) {
        Datagram::Plain => Some(datagram),
        Datagram::Bundle(Header { kind: Kind::Packets, length: 0, .. }) => {
            let body = &datagram[HEADER_LEN..];
            (first_len(body)? == body.len()).then(|| &body[PREFIX_LEN..])
        }
        _ => None,
    }
}

/// Appends to `stream` the packet that `fill` appends. Returns false, and leaves the stream as it
/// was, if the packet is empty or too long.
#[inline]
pub fn append(stream: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) -> bool {
    let start = stream.len();
    stream.extend_from_slice(&[0; PREFIX_LEN]);
    fill(stream);
    match u16::try_from(stream.len() - start - PREFIX_LEN) {
        Ok(len @ 1..) => stream[start..start + PREFIX_LEN].copy_from_slice(&len.to_be_bytes()),
        _ => stream.truncate(start),
    }
    stream.len() > start
}

/// The whole packets at the front of a stream made by [`append`].
pub fn packets(mut stream: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || Some(&stream.split_off(..first_len(stream)?)?[PREFIX_LEN..]))
}

/// One datagram's share of a stream.
#[derive(Clone, Copy, Debug)]
pub struct Cut<'a> {
    /// The datagram's body.
    pub body: &'a [u8],
    /// How much of it belongs to a packet that began earlier.
    pub continued: u16,
    /// How many packets begin in it.
    pub packets: usize,
}

/// Cuts a stream made by [`append`] into the bodies of datagrams of `size` bytes.
#[inline]
pub fn cut(stream: &[u8], size: u16) -> impl Iterator<Item = Cut<'_>> {
    let (mut start, mut next_packet) = (0, 0);
    stream.chunks(usize::from(size) - HEADER_LEN).map(move |body| {
        let continued = (next_packet - start).min(body.len()) as u16;
        let mut packets = 0;
        start += body.len();
        while next_packet < start {
            next_packet += first_len(&stream[next_packet..]).expect("made by append");
            packets += 1;
        }
        Cut { body, continued, packets }
    })
}

/// The length, with its prefix, of the packet that `stream` starts with.
#[inline]
pub(crate) fn first_len(stream: &[u8]) -> Option<usize> {
    stream.first_chunk().map(|len| PREFIX_LEN + usize::from(u16::from_be_bytes(*len)))
}
