//! Reading a packet in place.

use crate::checksum::checksum;
use crate::{Host, IsdAs, Malformed, PathType, RawPath, ScionAddr, ScionPath, array};

/// The traffic class of control traffic, which routers send first.
pub const CONTROL_CLASS: u8 = 0xc0;

pub(crate) const COMMON_LEN: usize = 12;
pub(crate) const HOSTS_AT: usize = COMMON_LEN + 16;
pub(crate) const UDP_LEN: usize = 8;

/// The values of a header's "next header" field.
pub mod protocol {
    /// TCP over SCION.
    pub const TCP: u8 = 6;
    /// UDP over SCION.
    pub const UDP: u8 = 17;
    /// The hop-by-hop extension.
    pub const HOP_BY_HOP: u8 = 200;
    /// The end-to-end extension.
    pub const END_TO_END: u8 = 201;
    /// SCION's control messages.
    pub const SCMP: u8 = 202;
    /// Keepalives between routers.
    pub const BFD: u8 = 203;
    /// What Tessa's routers tell each other of their link. SCION leaves this number to experiments.
    pub const LINK_REPORT: u8 = 253;
}

/// A view of a SCION packet whose header is all there.
#[derive(Clone, Copy, Debug)]
pub struct Packet<B> {
    bytes: B,
    /// The version, the traffic class and the flow label.
    first: u32,
    next_header: u8,
    stated_len: u16,
    host_kinds: u8,
    path_type: PathType,
    dst_isd_as: IsdAs,
    src_isd_as: IsdAs,
    path_at: usize,
    header_len: usize,
}

impl<B: AsRef<[u8]>> Packet<B> {
    /// Checks the common and address headers. The payload may be short, as in an SCMP quote.
    #[inline]
    pub fn parse(bytes: B) -> Result<Packet<B>, Malformed> {
        let all = bytes.as_ref();
        let common: &[u8; COMMON_LEN] = all.first_chunk().ok_or(Malformed::Truncated)?;
        let first = u32::from_be_bytes(array(common, 0)?);
        if first >> 28 != 0 {
            return Err(Malformed::Version);
        }
        let path_type = PathType::try_from(common[8])?;
        let header_len = usize::from(common[5]) * 4;
        let (next_header, host_kinds) = (common[4], common[9]);
        let stated_len = u16::from_be_bytes([common[6], common[7]]);
        let path_at = HOSTS_AT + Host::len_of(host_kinds >> 4) + Host::len_of(host_kinds);
        if header_len < path_at {
            return Err(Malformed::Length);
        }
        if all.len() < header_len {
            return Err(Malformed::Truncated);
        }
        let dst_isd_as = IsdAs(u64::from_be_bytes(array(all, COMMON_LEN)?));
        let src_isd_as = IsdAs(u64::from_be_bytes(array(all, COMMON_LEN + 8)?));
        Ok(Packet {
            bytes,
            first,
            next_header,
            stated_len,
            host_kinds,
            path_type,
            dst_isd_as,
            src_isd_as,
            path_at,
            header_len,
        })
    }

    /// The whole packet.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        self.bytes.as_ref()
    }

    /// What it is a view of.
    #[inline]
    pub fn into_bytes(self) -> B {
        self.bytes
    }

    /// The traffic class.
    #[inline]
    pub fn traffic_class(&self) -> u8 {
        (self.first >> 20) as u8
    }

    /// The 20-bit flow label.
    #[inline]
    pub fn flow_id(&self) -> u32 {
        self.first & 0xf_ffff
    }

    /// What follows the header: one of [`protocol`].
    #[inline]
    pub fn next_header(&self) -> u8 {
        self.next_header
    }

    /// Whether the payload is as long as the header says.
    #[inline]
    pub fn length_is_exact(&self) -> bool {
        self.header_len + usize::from(self.stated_len) == self.as_bytes().len()
    }

    /// The destination network.
    #[inline]
    pub fn dst_isd_as(&self) -> IsdAs {
        self.dst_isd_as
    }

    /// The source network.
    #[inline]
    pub fn src_isd_as(&self) -> IsdAs {
        self.src_isd_as
    }

    /// The destination host.
    #[inline]
    pub fn dst_host(&self) -> Result<Host, Malformed> {
        Host::read(self.host_kinds >> 4, self.as_bytes(), HOSTS_AT)
    }

    /// The source host.
    #[inline]
    pub fn src_host(&self) -> Result<Host, Malformed> {
        let at = HOSTS_AT + Host::len_of(self.host_kinds >> 4);
        Host::read(self.host_kinds & 15, self.as_bytes(), at)
    }

    /// The source and the destination, with port 0.
    #[inline]
    pub fn addresses(&self) -> Result<(ScionAddr, ScionAddr), Malformed> {
        Ok((
            ScionAddr { isd_as: self.src_isd_as, host: self.src_host()?, port: 0 },
            ScionAddr { isd_as: self.dst_isd_as, host: self.dst_host()?, port: 0 },
        ))
    }

    /// The address header: both networks and both hosts.
    #[inline]
    pub fn address_bytes(&self) -> &[u8] {
        &self.as_bytes()[COMMON_LEN..self.path_at]
    }

    /// The kind of path.
    #[inline]
    pub fn path_type(&self) -> PathType {
        self.path_type
    }

    /// Where the path begins.
    #[inline]
    pub fn path_offset(&self) -> usize {
        self.path_at
    }

    /// The path's bytes, unchecked.
    #[inline]
    pub fn path_bytes(&self) -> &[u8] {
        &self.as_bytes()[self.path_at..self.header_len]
    }

    /// The path's fields, if it is a path of segments.
    #[inline]
    pub fn scion_path(&self) -> Result<ScionPath<&[u8]>, Malformed> {
        match self.path_type {
            PathType::Scion => ScionPath::parse(self.path_bytes()),
            _ => Err(Malformed::PathType),
        }
    }

    /// A copy of the path.
    pub fn path(&self) -> Result<RawPath, Malformed> {
        RawPath::from_bytes(self.path_type, self.path_bytes())
    }

    /// The path back to the sender of a packet that has arrived.
    pub fn reply_path(&self) -> Result<RawPath, Malformed> {
        self.path()?.reversed()
    }

    /// Everything after the header, extensions included. Routers never change it.
    #[inline]
    pub fn payload(&self) -> &[u8] {
        &self.as_bytes()[self.header_len..]
    }

    /// The [`protocol`] and bytes that follow any extension headers.
    #[inline]
    pub fn transport(&self) -> Result<(u8, &[u8]), Malformed> {
        skip_extensions(self.next_header(), self.payload())
    }

    /// Whether the UDP or SCMP checksum is right.
    pub fn checksum_is_right(&self) -> bool {
        let addresses = self.address_bytes();
        self.transport().is_ok_and(|(protocol, bytes)| checksum(addresses, protocol, bytes) == 0)
    }
}

impl<B: AsRef<[u8]> + AsMut<[u8]>> Packet<B> {
    /// The path's bytes, for changing in place.
    #[inline]
    pub fn path_bytes_mut(&mut self) -> &mut [u8] {
        &mut self.bytes.as_mut()[self.path_at..self.header_len]
    }

    /// Changes the traffic class, which no checksum or MAC covers.
    pub fn set_traffic_class(&mut self, class: u8) {
        let bytes = self.bytes.as_mut();
        bytes[0] = bytes[0] & 0xf0 | class >> 4;
        bytes[1] = bytes[1] & 0x0f | class << 4;
    }
}

impl<'a> Packet<&'a [u8]> {
    /// The UDP datagram that the packet carries. Its checksum is not checked.
    #[inline(always)]
    pub fn udp(&self) -> Result<Udp<'a>, Malformed> {
        let bytes = self.whole(protocol::UDP)?;
        let [s0, s1, d0, d1, l0, l1, _, _] = array(bytes, 0)?;
        if usize::from(u16::from_be_bytes([l0, l1])) != bytes.len() {
            return Err(Malformed::Length);
        }
        let (mut src, mut dst) = self.addresses()?;
        (src.port, dst.port) = (u16::from_be_bytes([s0, s1]), u16::from_be_bytes([d0, d1]));
        Ok(Udp { src, dst, payload: &bytes[UDP_LEN..] })
    }

    #[inline]
    pub(crate) fn whole(&self, wanted: u8) -> Result<&'a [u8], Malformed> {
        match skip_extensions(self.next_header(), &self.bytes[self.header_len..])? {
            _ if !self.length_is_exact() => Err(Malformed::Length),
            (protocol, bytes) if protocol == wanted => Ok(bytes),
            _ => Err(Malformed::Protocol),
        }
    }
}

/// Each extension may appear once, hop-by-hop first.
#[inline]
fn skip_extensions(mut next: u8, mut rest: &[u8]) -> Result<(u8, &[u8]), Malformed> {
    for extension in [protocol::HOP_BY_HOP, protocol::END_TO_END] {
        if next == extension {
            let [following, words] = array(rest, 0)?;
            next = following;
            rest = rest.get((usize::from(words) + 1) * 4..).ok_or(Malformed::Truncated)?;
        }
    }
    match next {
        protocol::HOP_BY_HOP | protocol::END_TO_END => Err(Malformed::Protocol),
        _ => Ok((next, rest)),
    }
}

/// A UDP datagram within a SCION packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Udp<'a> {
    /// The sender.
    pub src: ScionAddr,
    /// The receiver.
    pub dst: ScionAddr,
    /// The contents.
    pub payload: &'a [u8],
}
