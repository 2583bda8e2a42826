//! The path in a packet's header.

use std::ops::Range;

use crate::{HopField, HopKey, IfId, InfoField, Malformed, array};

/// The kinds of path that Tessa forwards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum PathType {
    /// Within one network.
    #[default]
    Empty = 0,
    /// Up to three segments of authenticated hops.
    Scion = 1,
    /// To a neighbour, whose router fills in its own hop.
    OneHop = 2,
}

impl TryFrom<u8> for PathType {
    type Error = Malformed;
    #[inline]
    fn try_from(number: u8) -> Result<PathType, Malformed> {
        match number {
            0 => Ok(PathType::Empty),
            1 => Ok(PathType::Scion),
            2 => Ok(PathType::OneHop),
            _ => Err(Malformed::PathType),
        }
    }
}

/// A well-formed path, as the bytes that go into a header. The default is the empty path.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct RawPath {
    kind: PathType,
    bytes: Vec<u8>,
}

impl RawPath {
    /// The path within one network.
    pub fn empty() -> RawPath {
        RawPath::default()
    }

    /// The path to the neighbour behind `egress`.
    pub fn one_hop(key: &HopKey, egress: IfId, timestamp: u32, seg_id: u16) -> RawPath {
        const SIX_HOURS: u8 = 63;
        let info = InfoField { peer: false, cons_dir: true, seg_id, timestamp };
        let first = key.hop(&info, SIX_HOURS, 0, egress);
        let path = OneHopPath { info, first, second: HopField::default() };
        RawPath { kind: PathType::OneHop, bytes: path.to_bytes().into() }
    }

    /// The path over one to three `segments`, each with its hops in the order of travel.
    pub fn scion(segments: &[(InfoField, impl AsRef<[HopField]>)]) -> Result<RawPath, Malformed> {
        let mut meta = PathMeta::default();
        for (index, (_, hops)) in segments.iter().enumerate() {
            let len = u8::try_from(hops.as_ref().len()).ok().filter(|len| (1..64).contains(len));
            *meta.seg_lens.get_mut(index).ok_or(Malformed::Path)? = len.ok_or(Malformed::Path)?;
        }
        let mut bytes = Vec::with_capacity(meta.path_len());
        bytes.extend_from_slice(&meta.to_bytes());
        segments.iter().for_each(|(info, _)| bytes.extend_from_slice(&info.to_bytes()));
        for hop in segments.iter().flat_map(|(_, hops)| hops.as_ref()) {
            bytes.extend_from_slice(&hop.to_bytes());
        }
        ScionPath::parse(&bytes)?;
        Ok(RawPath { kind: PathType::Scion, bytes })
    }

    /// Checks and copies a path's bytes.
    pub fn from_bytes(kind: PathType, bytes: &[u8]) -> Result<RawPath, Malformed> {
        RawPath { kind, bytes: Vec::with_capacity(bytes.len()) }.refilled(kind, bytes)
    }

    /// The same, in the memory of this path.
    #[inline]
    pub fn refilled(mut self, kind: PathType, bytes: &[u8]) -> Result<RawPath, Malformed> {
        match kind {
            PathType::Empty if bytes.is_empty() => {}
            PathType::Empty => return Err(Malformed::Path),
            PathType::Scion => _ = ScionPath::parse(bytes)?,
            PathType::OneHop => _ = OneHopPath::parse(bytes)?,
        }
        bytes.clone_into(&mut self.bytes);
        Ok(RawPath { kind, ..self })
    }

    /// The kind of path.
    #[inline]
    pub fn kind(&self) -> PathType {
        self.kind
    }

    /// The bytes for the header.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// The fields, if this is a path of segments.
    pub fn fields(&self) -> Option<ScionPath<&[u8]>> {
        ScionPath::parse(&*self.bytes).ok().filter(|_| self.kind == PathType::Scion)
    }

    /// The fields for changing, if this is a path of segments.
    pub fn fields_mut(&mut self) -> Option<ScionPath<&mut [u8]>> {
        ScionPath::parse(&mut *self.bytes).ok().filter(|_| self.kind == PathType::Scion)
    }

    /// The interface by which a packet leaves the sender's network, if it does.
    pub fn first_egress(&self) -> Option<IfId> {
        match self.kind {
            PathType::Empty => None,
            PathType::Scion => self.fields().map(|p| p.hop().travelled(p.info().cons_dir).1),
            PathType::OneHop => OneHopPath::parse(&self.bytes).ok().map(|path| path.first.egress),
        }
    }

    /// One copy of the path for each interface that it crosses, in order, with the alert set
    /// that makes that interface's router answer a traceroute request.
    pub fn traceroute_probes(&self) -> Vec<RawPath> {
        let Some(fields) = self.fields() else { return Vec::new() };
        let meta = fields.meta();
        let mut probes = Vec::new();
        for (index, (info, hop)) in fields.hops().enumerate() {
            let same_segment = |other| meta.segment_of(other) == meta.segment_of(index);
            let enters = index > 0 && (info.peer || same_segment(index - 1));
            let leaves = index + 1 < meta.hops() && (info.peer || same_segment(index + 1));
            for alerts in [enters.then_some((true, false)), leaves.then_some((false, true))] {
                let (mut probe, mut hop) = (self.clone(), hop);
                if let (Some(alerts), Some(mut fields)) = (alerts, probe.fields_mut()) {
                    let (entering, leaving) = hop.alerts_mut(info.cons_dir);
                    (*entering, *leaving) = alerts;
                    fields.set_hop_at(index, hop);
                    probes.push(probe);
                }
            }
        }
        probes
    }

    /// The way back, for the path of a packet that was *received*. A one-hop path becomes a path
    /// of one segment.
    pub fn reversed(mut self) -> Result<RawPath, Malformed> {
        if self.kind == PathType::OneHop {
            let OneHopPath { info, first, second } = OneHopPath::parse(&self.bytes)?;
            if second.ingress == 0 {
                return Err(Malformed::Path);
            }
            return RawPath::scion(&[(InfoField { cons_dir: false, ..info }, [second, first])]);
        }
        if let Some(mut path) = self.fields_mut() {
            path.reverse();
        }
        Ok(self)
    }
}

/// The first four bytes of a path of segments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PathMeta {
    /// The segment that the packet is in.
    pub curr_info: u8,
    /// The hop that the packet is at.
    pub curr_hop: u8,
    /// Hops in each segment.
    pub seg_lens: [u8; 3],
}

impl PathMeta {
    /// Bytes on the wire.
    pub const LEN: usize = 4;
    const MAX_HOPS: usize = 64;

    /// Number of segments.
    #[inline]
    pub fn segments(&self) -> usize {
        self.seg_lens.iter().filter(|len| **len > 0).count()
    }

    /// Number of hops.
    #[inline]
    pub fn hops(&self) -> usize {
        self.seg_lens.iter().map(|len| usize::from(*len)).sum()
    }

    /// The segment that hop `index` is in.
    #[inline]
    pub fn segment_of(&self, index: usize) -> usize {
        let [first, second, _] = self.seg_lens.map(usize::from);
        usize::from(index >= first) + usize::from(index >= first + second)
    }

    #[inline]
    fn path_len(&self) -> usize {
        Self::LEN + self.segments() * InfoField::LEN + self.hops() * HopField::LEN
    }

    #[inline]
    fn from_bytes(bytes: [u8; 4]) -> PathMeta {
        let word = u32::from_be_bytes(bytes);
        let six_bits = |shift: u32| (word >> shift) as u8 & 63;
        PathMeta {
            curr_info: (word >> 30) as u8,
            curr_hop: six_bits(24),
            seg_lens: [six_bits(12), six_bits(6), six_bits(0)],
        }
    }

    #[inline]
    fn to_bytes(self) -> [u8; 4] {
        let [a, b, c] = self.seg_lens.map(u32::from);
        let position = u32::from(self.curr_info << 6 | self.curr_hop);
        (position << 24 | a << 12 | b << 6 | c).to_be_bytes()
    }
}

/// A view of a path of segments. Its lengths agree, and its position names a hop and that hop's
/// segment. Methods that take an index panic if it is beyond [`PathMeta::hops`] or
/// [`PathMeta::segments`].
#[derive(Clone, Copy, Debug)]
pub struct ScionPath<B> {
    bytes: B,
    meta: PathMeta,
    hops_at: usize,
}

impl<B: AsRef<[u8]>> ScionPath<B> {
    /// Checks that `bytes` are exactly one path.
    #[inline]
    pub fn parse(bytes: B) -> Result<ScionPath<B>, Malformed> {
        let meta = PathMeta::from_bytes(array(bytes.as_ref(), 0)?);
        let [first, second, third] = meta.seg_lens;
        let at = usize::from(meta.curr_hop);
        let sound = first > 0
            && (second > 0 || third == 0)
            && meta.hops() <= PathMeta::MAX_HOPS
            && meta.path_len() == bytes.as_ref().len()
            && at < meta.hops()
            && meta.segment_of(at) == usize::from(meta.curr_info);
        let hops_at = PathMeta::LEN + meta.segments() * InfoField::LEN;
        if sound { Ok(ScionPath { bytes, meta, hops_at }) } else { Err(Malformed::Path) }
    }

    /// The lengths and the position.
    #[inline]
    pub fn meta(&self) -> PathMeta {
        self.meta
    }

    /// The info field of the current segment.
    #[inline]
    pub fn info(&self) -> InfoField {
        self.info_at(self.meta.curr_info.into())
    }

    /// The current hop.
    #[inline]
    pub fn hop(&self) -> HopField {
        self.hop_at(self.meta.curr_hop.into())
    }

    /// The info field of segment `index`.
    #[inline]
    pub fn info_at(&self, index: usize) -> InfoField {
        InfoField::from_bytes(self.field(self.info_range(index)))
    }

    /// Hop `index`, counted over all segments.
    #[inline]
    pub fn hop_at(&self, index: usize) -> HopField {
        HopField::from_bytes(self.field(self.hop_range(index)))
    }

    /// Every hop with its segment's info field, in the order of travel.
    pub fn hops(&self) -> impl Iterator<Item = (InfoField, HopField)> {
        (0..self.meta.hops()).map(|at| (self.info_at(self.meta.segment_of(at)), self.hop_at(at)))
    }

    /// Where segment `index`'s info field lies within the path.
    #[inline]
    pub fn info_range(&self, index: usize) -> Range<usize> {
        let start = PathMeta::LEN + index * InfoField::LEN;
        start..start + InfoField::LEN
    }

    /// Where hop `index` lies within the path.
    #[inline]
    pub fn hop_range(&self, index: usize) -> Range<usize> {
        let start = self.hops_at + index * HopField::LEN;
        start..start + HopField::LEN
    }

    /// Whether the current hop is the last of the path.
    #[inline]
    pub fn at_last_hop(&self) -> bool {
        usize::from(self.meta.curr_hop) + 1 == self.meta.hops()
    }

    /// Whether the next hop begins another segment.
    #[inline]
    pub fn at_segment_end(&self) -> bool {
        let next = usize::from(self.meta.curr_hop) + 1;
        !self.at_last_hop() && self.meta.segment_of(next) != usize::from(self.meta.curr_info)
    }

    /// Whether the current hop is at one end of the path's peering link.
    #[inline]
    pub fn at_peering_hop(&self) -> bool {
        let PathMeta { curr_hop, seg_lens: [first, ..], .. } = self.meta;
        self.info().peer && (curr_hop + 1 == first || curr_hop == first)
    }

    #[inline]
    fn field<const N: usize>(&self, range: Range<usize>) -> [u8; N] {
        let mut field = [0; N];
        field.copy_from_slice(&self.bytes.as_ref()[range]);
        field
    }
}

impl<B: AsRef<[u8]> + AsMut<[u8]>> ScionPath<B> {
    /// Replaces the current segment's info field.
    #[inline]
    pub fn set_info(&mut self, info: InfoField) {
        let range = self.info_range(self.meta.curr_info.into());
        self.bytes.as_mut()[range].copy_from_slice(&info.to_bytes());
    }

    /// Replaces hop `index`.
    #[inline]
    pub fn set_hop_at(&mut self, index: usize, hop: HopField) {
        let range = self.hop_range(index);
        self.bytes.as_mut()[range].copy_from_slice(&hop.to_bytes());
    }

    /// Moves on to the next hop.
    #[inline(always)]
    pub fn advance(&mut self) -> Result<(), Malformed> {
        if self.at_last_hop() {
            return Err(Malformed::Path);
        }
        self.move_to(usize::from(self.meta.curr_hop) + 1);
        Ok(())
    }

    /// Turns the path round, staying at the same hop.
    pub fn reverse(&mut self) {
        let (infos, hops) = self.bytes.as_mut().split_at_mut(self.hops_at);
        let (infos, _) = infos[PathMeta::LEN..].as_chunks_mut::<{ InfoField::LEN }>();
        infos.reverse();
        infos.iter_mut().for_each(|info| info[0] ^= 1);
        hops.as_chunks_mut::<{ HopField::LEN }>().0.reverse();
        self.meta.seg_lens[..infos.len()].reverse();
        self.move_to(self.meta.hops() - 1 - usize::from(self.meta.curr_hop));
    }

    #[inline]
    fn move_to(&mut self, hop: usize) {
        self.meta.curr_hop = hop as u8;
        self.meta.curr_info = self.meta.segment_of(hop) as u8;
        self.bytes.as_mut()[..PathMeta::LEN].copy_from_slice(&self.meta.to_bytes());
    }
}

/// The fields of a one-hop path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OneHopPath {
    /// Always in construction direction.
    pub info: InfoField,
    /// The sender's hop.
    pub first: HopField,
    /// The receiver's hop: zero until its router writes it.
    pub second: HopField,
}

impl OneHopPath {
    /// Bytes on the wire.
    pub const LEN: usize = 32;

    /// Reads exactly one path.
    pub fn parse(bytes: &[u8]) -> Result<OneHopPath, Malformed> {
        if bytes.len() != Self::LEN {
            return Err(Malformed::Path);
        }
        Ok(OneHopPath {
            info: InfoField::from_bytes(array(bytes, 0)?),
            first: HopField::from_bytes(array(bytes, 8)?),
            second: HopField::from_bytes(array(bytes, 20)?),
        })
    }

    /// The wire form.
    pub fn to_bytes(self) -> [u8; Self::LEN] {
        let mut bytes = [0; Self::LEN];
        bytes[..8].copy_from_slice(&self.info.to_bytes());
        bytes[8..20].copy_from_slice(&self.first.to_bytes());
        bytes[20..].copy_from_slice(&self.second.to_bytes());
        bytes
    }
}
