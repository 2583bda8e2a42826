//! Turning one queue of packets into datagrams.

use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::os::fd::AsFd;

use smallvec::SmallVec;

use crate::agreement::Terms;
use crate::bundle::{self, HEADER_LEN, PREFIX_LEN};
use crate::outbox::Queue;
use crate::sys::{self, Transmit};
use crate::{Socket, Traffic, regroup};

/// The kernel's bounds on one buffer that it splits.
const MAX_SEGMENTS: usize = 64;
const MAX_SEGMENTED_BYTES: usize = 65_000;

/// The datagrams for one peer, as slices of a queue.
#[derive(Default)]
pub(crate) struct Datagrams<'a> {
    parts: SmallVec<[IoSlice<'a>; 4]>,
    each: SmallVec<[Datagram; 2]>,
}

#[derive(Clone, Copy)]
struct Datagram {
    first_part: usize,
    len: usize,
    packets: u64,
}

impl<'a> Datagrams<'a> {
    /// Adds one datagram for each packet of `body`.
    pub fn add_plain(&mut self, body: &'a [u8]) {
        let mut packets: Vec<_> = bundle::packets(body).collect();
        regroup::by_length(&mut packets);
        packets.into_iter().for_each(|packet| self.add(&[packet], 1));
    }

    /// Splits a queue into bundles. A packet that shares its datagram with no other goes as it is,
    /// unless the terms call for a renewal.
    pub fn add_bundles(&mut self, queue: &'a Queue, header: &'a [u8], terms: Terms) {
        let (mut body, limit) = (&queue.body[..], terms.limit);
        if (queue.packets > 1 || terms.renew) && HEADER_LEN + body.len() <= limit {
            return self.add(&[header, body], queue.packets as u64);
        }
        while let Some(mut len) = bundle::first_len(body) {
            let mut packets = 1;
            while let Some(next) = bundle::first_len(&body[len..])
                && HEADER_LEN + len + next <= limit
            {
                (len, packets) = (len + next, packets + 1);
            }
            let (taken, rest) = body.split_at(len);
            match packets {
                1 => self.add(&[&taken[PREFIX_LEN..]], 1),
                _ => self.add(&[header, taken], packets),
            }
            body = rest;
        }
    }

    /// Adds one datagram.
    pub fn add(&mut self, parts: &[&'a [u8]], packets: u64) {
        let len = parts.iter().map(|part| part.len()).sum();
        self.each.push(Datagram { first_part: self.parts.len(), len, packets });
        self.parts.extend(parts.iter().map(|part| IoSlice::new(part)));
    }

    /// Sends them all. What the kernel has no room for is dropped and counted.
    pub fn send(&self, socket: &Socket, to: SocketAddr, traffic: &mut Traffic) {
        let to = (!socket.is_connected()).then_some(to);
        let mut done = 0;
        let mut retried = false;
        while done < self.each.len() {
            let (transmits, ends) = self.plan(done, socket.segments());
            let (end, sent) = match sys::send(socket.as_fd(), to, &self.parts, &transmits) {
                Ok(count) => (ends[count.max(1) - 1], true),
                Err(error) if socket.is_stale_error(&error) && !retried => {
                    retried = true;
                    continue;
                }
                Err(error) if transmits[0].segment_len > 0 && cannot_segment(&error, to) => {
                    socket.stop_segmenting();
                    continue;
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => (self.each.len(), false),
                Err(_) => (ends[0], false),
            };
            for datagram in &self.each[done..end] {
                if sent {
                    traffic.datagrams_sent += 1;
                    traffic.packets_sent += datagram.packets;
                    traffic.bytes_sent += datagram.len as u64;
                } else {
                    traffic.packets_unsent += datagram.packets;
                }
            }
            (done, retried) = (end, false);
        }
    }

    /// Groups the next datagrams into buffers, and says before which datagram each buffer ends.
    /// The kernel can split a run of equal datagrams and one shorter one.
    fn plan(
        &self,
        mut start: usize,
        segment: bool,
    ) -> (SmallVec<[Transmit; 2]>, SmallVec<[usize; 2]>) {
        let (mut transmits, mut ends) = (SmallVec::new(), SmallVec::new());
        while let Some(first) = self.each.get(start).filter(|_| ends.len() < sys::SEND_BATCH) {
            let most = if segment { MAX_SEGMENTS.min(MAX_SEGMENTED_BYTES / first.len) } else { 1 };
            let run = self.each[start..].windows(2).take(most.saturating_sub(1));
            let more = run.take_while(|two| two[0].len == first.len && two[1].len <= first.len);
            let end = start + 1 + more.count();
            let last_part = self.each.get(end).map_or(self.parts.len(), |next| next.first_part);
            let segment_len = if end - start > 1 { first.len as u16 } else { 0 };
            transmits.push(Transmit { parts: first.first_part..last_part, segment_len });
            ends.push(end);
            start = end;
        }
        (transmits, ends)
    }
}

/// Whether the device, or its MTU, rules out splitting. Port 0 gives the same error.
fn cannot_segment(error: &io::Error, to: Option<SocketAddr>) -> bool {
    matches!(error.raw_os_error(), Some(libc::EIO | libc::EINVAL | libc::EMSGSIZE))
        && to.is_none_or(|to| to.port() != 0)
}
