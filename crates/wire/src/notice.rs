//! Busy notices: how a router tells a sender that its packet met a queue.
//!
//! A notice is a UDP packet from port 0 of the router to the sender's port, on the reversed path.
//! Routers deliver no SCMP message of a type that they do not know, but all deliver UDP.
//!
//! ```text
//! 0x2F quote:12 part:1 id:2 wait_ms:2 share:1 time_ms:8 signature:64
//! ```
//!
//! The signature leaves out the quote, so that one serves every sender
//! (journal/busy-notices.md).

use std::time::Duration;

use aws_lc_rs::signature::{ED25519, KeyPair, UnparsedPublicKey};
use tessa_clock::Wall;

pub use crate::notice_signer::NoticeSigner;
use crate::{IfId, IsdAs, Packet, RawPath, ScionPath, array, protocol};

/// The traffic class of packets whose sender wants notices: ECT(1) of RFC 3168. Others draw none.
pub const WANTS_NOTICES: u8 = 0b01;
/// The bits of a traffic class that ECN has.
const ECN_BITS: u8 = 0b11;
/// Version 2 of the endpoints' protocol, and a kind that it keeps free for this.
const MARK: u8 = 0x2f;
const NANOS_PER_MS: u64 = 1_000_000;

/// Whether a packet of this traffic class may draw a notice.
#[inline]
pub const fn wants_notices(traffic_class: u8) -> bool {
    traffic_class & ECN_BITS == WANTS_NOTICES
}

/// Whether `packet` is UDP from port 0, which no program can have.
#[inline]
pub fn is_from_router(packet: &Packet<&[u8]>) -> bool {
    packet.next_header() == protocol::UDP && packet.payload().starts_with(&[0, 0])
}

/// Tells one sender of a [`Report`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Notice {
    /// The bytes after the first of the UDP payload that met the queue: its session and number.
    pub quote: [u8; 12],
    /// What is said of the queue.
    pub report: Report,
    /// Of the report.
    pub signature: [u8; 64],
}

/// A router's word on one of its queues.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Report {
    /// The member that it speaks for, which is the source of the packet.
    pub isd_as: IsdAs,
    /// Which queue.
    pub part: Part,
    /// How full that was.
    pub load: Load,
    /// When, on the router's clock. The wire has whole milliseconds.
    pub at: Wall,
}

/// One of a member's queues.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Part {
    /// What a router has yet to read. It is named by the tag that segments give it.
    Router(u16),
    /// What has yet to leave by this interface.
    Link(IfId),
}

/// Checks a member's reports. Its entries in segments carry it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct NoticeKey(pub [u8; 32]);

/// The state of a queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Load {
    /// How long work waits in it, deliberate batching aside. The wire has whole milliseconds.
    pub wait: Duration,
    /// Whether it grows or drains.
    pub share: Share,
}

/// The rate that a queue's server can serve, over the rate at which work arrives: below 1 the queue
/// grows, and well above 1 it is what a stall has left. In 64ths, so at most about 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Share(pub u8);

impl Share {
    /// The queue neither grows nor drains.
    pub const ONE: Share = Share(64);
    /// Above this a queue drains by itself, as after a stall. The margin is for a share's noise.
    pub const DRAINS: Share = Share(80);
    /// The most that the wire can say.
    pub const MAX: Share = Share(u8::MAX);

    /// That of a server that needs `work` for what arrives in `time`.
    pub fn of(time: Duration, work: Duration) -> Share {
        if work.is_zero() {
            return Share::MAX;
        }
        Share((time.div_duration_f64(work) * f64::from(Share::ONE.0)).round() as u8)
    }

    /// As a plain number.
    pub fn ratio(self) -> f64 {
        f64::from(self.0) / f64::from(Share::ONE.0)
    }
}

impl Load {
    /// No queue.
    pub const IDLE: Load = Load { wait: Duration::ZERO, share: Share::MAX };
    /// A queue with a longer wait is reported. It is twice CoDel's target (RFC 8289), since packets
    /// come in batches.
    pub const TARGET: Duration = Duration::from_millis(10);

    /// Whether senders should hear of it.
    #[inline]
    pub fn is_busy(self) -> bool {
        self.wait > Load::TARGET
    }

    /// The wire form: `wait_ms:2 share:1`.
    pub fn to_bytes(self) -> [u8; 3] {
        let [high, low] = u16::try_from(self.wait.as_millis()).unwrap_or(u16::MAX).to_be_bytes();
        [high, low, self.share.0]
    }

    /// Reads the wire form.
    pub fn from_bytes([high, low, share]: [u8; 3]) -> Load {
        let wait = Duration::from_millis(u16::from_be_bytes([high, low]).into());
        Load { wait, share: Share(share) }
    }
}

impl Report {
    fn to_bytes(self) -> [u8; 14] {
        let (part, id) = match self.part {
            Part::Router(tag) => (0, tag),
            Part::Link(interface) => (1, interface),
        };
        let mut bytes = [part; 14];
        bytes[1..3].copy_from_slice(&id.to_be_bytes());
        bytes[3..6].copy_from_slice(&self.load.to_bytes());
        bytes[6..].copy_from_slice(&(self.at.0 / NANOS_PER_MS).to_be_bytes());
        bytes
    }

    fn from_bytes(isd_as: IsdAs, bytes: [u8; 14]) -> Option<Report> {
        let [part, high, low, a, b, c, ms @ ..] = bytes;
        let part = match (part, u16::from_be_bytes([high, low])) {
            (0, tag) => Part::Router(tag),
            (1, interface) => Part::Link(interface),
            _ => return None,
        };
        let at = Wall(u64::from_be_bytes(ms).checked_mul(NANOS_PER_MS)?);
        Some(Report { isd_as, part, load: Load::from_bytes([a, b, c]), at })
    }

    fn signed_bytes(self) -> Vec<u8> {
        [&b"tessa busy notice 1"[..], &self.isd_as.0.to_be_bytes(), &self.to_bytes()].concat()
    }
}

impl NoticeSigner {
    /// What checks its signatures.
    pub fn key(&self) -> NoticeKey {
        NoticeKey(array(self.0.public_key().as_ref(), 0).expect("an Ed25519 key has 32 bytes"))
    }

    /// The signature for every notice of `report`.
    pub fn sign(&self, report: Report) -> [u8; 64] {
        let signature = self.0.sign(&report.signed_bytes());
        array(signature.as_ref(), 0).expect("an Ed25519 signature has 64 bytes")
    }
}

impl Notice {
    /// The notice that `packet` is, if it is one. Bytes after the signature are skipped.
    pub fn parse(packet: &Packet<&[u8]>) -> Option<Notice> {
        let udp = is_from_router(packet).then(|| packet.udp())?.ok()?;
        let ([MARK, quote @ ..], rest) = udp.payload.split_first_chunk::<13>()? else {
            return None;
        };
        let (report, rest) = rest.split_first_chunk()?;
        let report = Report::from_bytes(udp.src.isd_as, *report)?;
        Some(Notice { quote: *quote, report, signature: *rest.first_chunk()? })
    }

    /// Appends the UDP payload.
    pub fn write(&self, out: &mut Vec<u8>) {
        out.push(MARK);
        out.extend_from_slice(&self.quote);
        out.extend_from_slice(&self.report.to_bytes());
        out.extend_from_slice(&self.signature);
    }

    /// Whether the owner of `key` made the report, at the time that it states. Anyone who has seen a
    /// report can repeat it. The check costs as much as sending several messages.
    pub fn is_signed_by(&self, key: &NoticeKey) -> bool {
        let key = UnparsedPublicKey::new(&ED25519, &key.0);
        key.verify(&self.report.signed_bytes(), &self.signature).is_ok()
    }

    /// Whether `packet` came by the reverse of `path`.
    ///
    /// Each router checks the interface that a packet comes in by, and drops one from outside that
    /// has its own member as the source. So a notice that came this way was written by the member
    /// that it speaks for, or by one *before* that member on `path`, and by nobody else.
    pub fn came_back_along(packet: &Packet<&[u8]>, path: &RawPath) -> bool {
        let (Ok(back), Some(there)) = (packet.scion_path(), path.fields()) else { return false };
        let step = |path: &ScionPath<&[u8]>, at| {
            let hop = path.hop_at(at);
            (hop.travelled(path.info_at(path.meta().segment_of(at)).cons_dir), hop.mac)
        };
        let hops = there.meta().hops();
        back.meta().hops() == hops
            && (0..hops).all(|at| {
                let ((enters, leaves), mac) = step(&there, at);
                step(&back, hops - 1 - at) == ((leaves, enters), mac)
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Header, HopKey, ScionAddr};

    const MS: Duration = Duration::from_millis(1);
    const MEMBER: IsdAs = IsdAs::new(1, 2);

    fn parse(from: IsdAs, port: u16, payload: &[u8]) -> Option<Notice> {
        let addr = |port| ScionAddr::new(from, ([10, 0, 0, 1], port).into());
        let mut bytes = Vec::new();
        Header::new(addr(port), addr(31_000), &RawPath::empty()).write_udp(&mut bytes, payload);
        Notice::parse(&Packet::parse(&*bytes).unwrap())
    }

    fn signed(key: &HopKey) -> (Notice, Vec<u8>) {
        let load = Load { wait: 300 * MS, share: Share::of(MS, 2 * MS) };
        let report = Report { isd_as: MEMBER, part: Part::Link(258), load, at: Wall(0) + 9 * MS };
        let notice = Notice { quote: [7; 12], report, signature: key.notices().sign(report) };
        let mut bytes = Vec::new();
        notice.write(&mut bytes);
        (notice, bytes)
    }

    #[test]
    fn a_notice_has_the_documented_bytes_and_nothing_else_is_taken_for_one() {
        let (notice, bytes) = signed(&HopKey::new([1; 16]));
        let report = [1, 1, 2, 1, 44, 32, 0, 0, 0, 0, 0, 0, 0, 9];
        assert_eq!(bytes, [&[0x2f][..], &[7; 12], &report, &notice.signature].concat());
        assert_eq!(parse(MEMBER, 0, &bytes), Some(notice));
        assert_eq!(parse(MEMBER, 0, &[&bytes[..], b"from a later release"].concat()), Some(notice));

        assert_eq!(parse(MEMBER, 1, &bytes), None);
        assert_eq!(parse(MEMBER, 0, &bytes[..bytes.len() - 1]), None);
        for at in [0, 13] {
            let mut other = bytes.clone();
            other[at] += 1;
            assert_eq!(parse(MEMBER, 0, &other), None);
        }
    }

    #[test]
    fn the_signature_covers_the_member_and_all_of_the_report_but_not_the_quote() {
        let hop_key = HopKey::new([1; 16]);
        let (key, (notice, bytes)) = (hop_key.notices().key(), signed(&hop_key));
        assert!(notice.is_signed_by(&key));
        assert!(!notice.is_signed_by(&HopKey::new([2; 16]).notices().key()));
        assert!(!parse(IsdAs::new(1, 3), 0, &bytes).unwrap().is_signed_by(&key));
        for at in 1..bytes.len() {
            let mut other = bytes.clone();
            other[at] ^= 1;
            let holds = parse(MEMBER, 0, &other).is_some_and(|it| it.is_signed_by(&key));
            assert_eq!(holds, at <= 12, "byte {at}");
        }
    }

    #[test]
    fn a_load_beyond_the_wire_saturates() {
        let load = Load { wait: 100_000 * MS, share: Share::of(100 * MS, MS) };
        assert_eq!(load.to_bytes(), [255; 3]);
        assert_eq!(Share::of(Duration::ZERO, Duration::ZERO), Share::MAX);
    }
}
