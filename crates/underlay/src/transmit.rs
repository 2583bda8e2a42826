//! Turning one queue of packets into datagrams.

use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::os::fd::AsFd;

use smallvec::SmallVec;

use crate::bundle::{self, HEADER_LEN, Header};
use crate::sys::{self, Transmit};
use crate::{Socket, Traffic, overhead, regroup};

/// The kernel's bounds on one buffer that it splits.
const MAX_SEGMENTS: usize = 64;
const MAX_SEGMENTED_BYTES: usize = 65_000;

static PADDING: [u8; u16::MAX as usize] = [0; _];

/// The datagrams for one peer, as slices of a queue.
#[derive(Default)]
pub(crate) struct Datagrams<'a> {
    each: SmallVec<[Datagram<'a>; MAX_SEGMENTS]>,
}

#[derive(Clone, Copy)]
struct Datagram<'a> {
    header: Option<[u8; HEADER_LEN]>,
    body: &'a [u8],
    /// How many begin in it.
    packets: u16,
}

impl Datagram<'_> {
    fn len(&self) -> usize {
        self.header.map_or(0, |_| HEADER_LEN) + self.body.len()
    }
}

impl AsRef<[u8]> for Datagram<'_> {
    fn as_ref(&self) -> &[u8] {
        self.body
    }
}

impl<'a> Datagrams<'a> {
    /// Adds one datagram for each packet of `stream`.
    pub fn add_plain(&mut self, stream: &'a [u8]) {
        self.each.extend(bundle::packets(stream).map(|body| Datagram {
            header: None,
            body,
            packets: 1,
        }));
        regroup::by_length(&mut self.each);
    }

    /// Cuts `stream` into bundles of `size` bytes, and counts `number` up for each.
    pub fn add_bundles(&mut self, stream: &'a [u8], size: u16, header: Header, number: &mut u32) {
        // Finding the packets is a chain of loads, each of which would wait for the last.
        crate::prefetch(stream);
        for cut in bundle::cut(stream, size) {
            *number = number.wrapping_add(1);
            let header =
                Some(Header { length: cut.continued, number: *number, ..header }.to_bytes());
            self.each.push(Datagram { header, body: cut.body, packets: cut.packets as u16 });
        }
    }

    /// Adds a bundle of `len` bytes that holds no packets.
    pub fn add_empty(&mut self, header: Header, len: u16) {
        let body = &PADDING[HEADER_LEN..len.into()];
        self.each.push(Datagram { header: Some(header.to_bytes()), body, packets: 0 });
    }

    /// Adds a datagram that is already made. Its packets are not counted.
    pub fn add_whole(&mut self, body: &'a [u8]) {
        self.each.push(Datagram { header: None, body, packets: 0 });
    }

    /// Keeps those for whose header and body `keep` is true.
    pub fn retain(&mut self, mut keep: impl FnMut([&[u8]; 2]) -> bool) {
        self.each.retain(|it| keep([it.header.as_ref().map_or(&[], |header| header), it.body]));
    }

    /// Their bytes on a line to `remote`.
    pub fn ip_bytes(&self, remote: SocketAddr) -> u64 {
        self.each.iter().map(|it| it.len() as u64 + u64::from(overhead(remote))).sum()
    }

    /// Sends them all, as trains if `segment` allows. What the kernel has no room for is dropped
    /// and counted. Returns the longest datagram that the route carries whole, if one was longer.
    pub fn send(
        &self,
        socket: &Socket,
        remote: SocketAddr,
        segment: bool,
        traffic: &mut Traffic,
    ) -> Option<u16> {
        let to = (!socket.is_connected()).then_some(remote);
        let mut segment_up_to = if segment && socket.segments() { usize::MAX } else { 0 };
        let (mut done, mut retried, mut route_limit) = (0, false, None);
        while done < self.each.len() {
            let mut plan = Plan::default();
            self.plan(done, segment_up_to, &mut plan);
            let Plan { parts, transmits, ends } = &plan;
            let segment_len = transmits[0].segment_len;
            let (end, sent) = match sys::send(socket.as_fd(), to, parts, transmits) {
                Ok(count) => {
                    traffic.trains_sent += count as u64;
                    (ends[count.max(1) - 1], true)
                }
                Err(error) if socket.is_stale_error(&error) && !retried => {
                    retried = true;
                    continue;
                }
                // Routes and devices change, so the next batch tries again.
                Err(error) if segment_len > 0 && cannot_segment(&error, to) => {
                    let limit = socket.route_limit(remote).filter(|limit| *limit < segment_len);
                    (segment_up_to, route_limit) = (limit.map_or(0, usize::from), limit);
                    continue;
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => (self.each.len(), false),
                Err(_) => (ends[0], false),
            };
            for datagram in &self.each[done..end] {
                if sent {
                    traffic.datagrams_sent += 1;
                    traffic.packets_sent += u64::from(datagram.packets);
                    traffic.bytes_sent += datagram.len() as u64;
                } else {
                    traffic.packets_unsent += u64::from(datagram.packets);
                }
            }
            (done, retried) = (end, false);
        }
        route_limit
    }

    /// Groups the next datagrams into buffers. The kernel can split a run of equal datagrams and
    /// one shorter one.
    fn plan<'s>(&'s self, mut start: usize, segment_up_to: usize, plan: &mut Plan<'s>) {
        while let Some(first) = self.each.get(start).filter(|_| plan.ends.len() < sys::SEND_BATCH) {
            let len = first.len();
            let most =
                if len <= segment_up_to { MAX_SEGMENTS.min(MAX_SEGMENTED_BYTES / len) } else { 1 };
            let run = self.each[start..].windows(2).take(most.saturating_sub(1));
            let end = start
                + 1
                + run.take_while(|two| two[0].len() == len && two[1].len() <= len).count();
            let first_part = plan.parts.len();
            for Datagram { header, body, .. } in &self.each[start..end] {
                if let Some(header) = header {
                    plan.parts.push(IoSlice::new(header));
                }
                plan.parts.push(IoSlice::new(body));
            }
            let segment_len = if end - start > 1 { len as u16 } else { 0 };
            plan.transmits.push(Transmit { parts: first_part..plan.parts.len(), segment_len });
            plan.ends.push(end);
            start = end;
        }
    }
}

/// The buffers for one system call.
#[derive(Default)]
struct Plan<'a> {
    parts: SmallVec<[IoSlice<'a>; 2 * MAX_SEGMENTS]>,
    transmits: SmallVec<[Transmit; sys::SEND_BATCH]>,
    /// Before which datagram each buffer ends.
    ends: SmallVec<[usize; sys::SEND_BATCH]>,
}

/// Whether the device, or its MTU, rules out splitting. Port 0 gives the same error.
fn cannot_segment(error: &io::Error, to: Option<SocketAddr>) -> bool {
    matches!(error.raw_os_error(), Some(libc::EIO | libc::EINVAL | libc::EMSGSIZE))
        && to.is_none_or(|to| to.port() != 0)
}
