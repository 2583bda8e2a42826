//! Writing a packet.

use crate::checksum::checksum;
use crate::packet::{COMMON_LEN, HOSTS_AT, UDP_LEN};
use crate::{Host, RawPath, ScionAddr, Scmp, protocol};

/// What goes in front of a payload. It is cheap to make one for each packet.
///
/// The `write` methods append one packet to `out`. The caller keeps the payload within the
/// path's MTU; past 65,535 bytes the length field saturates and routers refuse the packet.
#[derive(Clone, Copy, Debug)]
pub struct Header<'a> {
    /// The sender.
    pub src: ScionAddr,
    /// The receiver.
    pub dst: ScionAddr,
    /// The way there.
    pub path: &'a RawPath,
    /// 0, or [`CONTROL_CLASS`](crate::CONTROL_CLASS).
    pub traffic_class: u8,
    /// A 20-bit label.
    pub flow_id: u32,
}

impl<'a> Header<'a> {
    /// A header for ordinary traffic.
    #[inline]
    pub fn new(src: ScionAddr, dst: ScionAddr, path: &'a RawPath) -> Header<'a> {
        Header { src, dst, path, traffic_class: 0, flow_id: 1 }
    }

    /// Bytes of SCION header.
    #[inline]
    pub fn size(&self) -> usize {
        self.path_offset() + self.path.as_bytes().len()
    }

    /// Bytes of a UDP packet that are not payload.
    #[inline]
    pub fn udp_overhead(&self) -> usize {
        self.size() + UDP_LEN
    }

    /// Appends a UDP packet.
    #[inline]
    pub fn write_udp(&self, out: &mut Vec<u8>, payload: &[u8]) {
        self.write_udp_with(out, |out| out.extend_from_slice(payload));
    }

    /// Appends a UDP packet whose payload `fill` appends to `out`, as when encrypting in place.
    #[inline]
    pub fn write_udp_with(&self, out: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) {
        self.write_checksummed(out, protocol::UDP, 6, |out| {
            let start = out.len();
            let ports = u64::from(self.src.port) << 48 | u64::from(self.dst.port) << 32;
            out.extend_from_slice(&ports.to_be_bytes());
            fill(out);
            let len = length_field(out.len() - start);
            out[start + 4..start + 6].copy_from_slice(&len);
        });
    }

    /// Appends an SCMP packet.
    pub fn write_scmp(&self, out: &mut Vec<u8>, message: &Scmp<'_>) {
        self.write_checksummed(out, protocol::SCMP, 2, |out| message.write(out));
    }

    /// Appends a packet of any [`protocol`], whose payload `fill` appends to `out`.
    #[inline]
    pub fn write(&self, out: &mut Vec<u8>, next_header: u8, fill: impl FnOnce(&mut Vec<u8>)) {
        let start = out.len();
        let mut fixed = [0; HOSTS_AT];
        let first = u32::from(self.traffic_class) << 20 | self.flow_id & 0xf_ffff;
        fixed[..4].copy_from_slice(&first.to_be_bytes());
        fixed[4] = next_header;
        fixed[5] = (self.size() / 4) as u8;
        fixed[8] = self.path.kind() as u8;
        fixed[9] = self.dst.host.kind() << 4 | self.src.host.kind();
        fixed[12..20].copy_from_slice(&self.dst.isd_as.0.to_be_bytes());
        fixed[20..].copy_from_slice(&self.src.isd_as.0.to_be_bytes());
        out.extend_from_slice(&fixed);
        self.dst.host.write(out);
        self.src.host.write(out);
        out.extend_from_slice(self.path.as_bytes());
        fill(out);
        let len = length_field(out.len() - start - self.size());
        out[start + 6..start + 8].copy_from_slice(&len);
    }

    #[inline]
    fn write_checksummed(
        &self,
        out: &mut Vec<u8>,
        protocol: u8,
        checksum_at: usize,
        fill: impl FnOnce(&mut Vec<u8>),
    ) {
        let start = out.len();
        self.write(out, protocol, fill);
        let (header, transport) = out[start..].split_at_mut(self.size());
        let sum = checksum(&header[COMMON_LEN..self.path_offset()], protocol, transport);
        transport[checksum_at..checksum_at + 2].copy_from_slice(&sum.to_be_bytes());
    }

    #[inline]
    fn path_offset(&self) -> usize {
        HOSTS_AT + Host::len_of(self.dst.host.kind()) + Host::len_of(self.src.host.kind())
    }
}

#[inline]
fn length_field(len: usize) -> [u8; 2] {
    u16::try_from(len).unwrap_or(u16::MAX).to_be_bytes()
}
