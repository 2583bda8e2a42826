//! The socket of a host or a replica.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::sync::Arc;
use std::time::Duration;

use crate::{Agreements, Batch, Bundling, Outbox, Socket, SocketPair, Traffic, Underlay};

/// One non-blocking UDP socket that sends and receives packets in batches.
///
/// Queue packets, [`flush`](Self::flush), poll the descriptor, [`receive`](Self::receive).
pub struct HostSocket {
    underlay: Underlay,
}

impl HostSocket {
    /// Binds `addr`; port 0 picks a free one.
    pub fn bind(addr: SocketAddr, bundling: Bundling) -> io::Result<HostSocket> {
        let sockets = vec![Arc::new(Socket::bind(addr)?)];
        let underlay = Underlay::new(sockets, Arc::new(Agreements::new(bundling)), |_| true);
        Ok(HostSocket { underlay })
    }

    /// The address that it is bound to.
    pub fn local_addr(&self) -> SocketAddr {
        self.underlay.sockets()[0].local_addr()
    }

    /// Queues for `next_hop` the packet that `fill` appends to the buffer that it is given. The
    /// buffer may already hold other packets. A large backlog is sent without waiting for a flush.
    #[inline]
    pub fn queue(&mut self, next_hop: SocketAddr, fill: impl FnOnce(&mut Vec<u8>)) {
        self.underlay.outbox().queue(SocketPair { socket: 0, remote: next_hop }, fill);
        self.underlay.flush_if_full();
    }

    /// Sends what is queued, and frees the buffers that bursts have left large.
    pub fn shed(&mut self) {
        self.underlay.shed();
    }

    /// Sends what is queued. What the kernel has no room for is dropped and counted.
    pub fn flush(&mut self) {
        self.underlay.flush();
    }

    /// The same, and then sends the packets of another `outbox` from where they lie. Their routes are of socket 0.
    pub fn flush_with(&mut self, outbox: &mut Outbox) {
        if self.underlay.outbox().bytes() > 0 {
            self.flush();
        }
        std::mem::swap(self.underlay.outbox(), outbox);
        self.flush();
        std::mem::swap(self.underlay.outbox(), outbox);
    }

    /// Hands `each` waiting packets, with the underlay address that they came from. Never blocks.
    /// If [`Batch::more`] is set, call it again before sleeping on an edge-triggered poll.
    pub fn receive(&mut self, mut each: impl FnMut(SocketAddr, &mut [u8])) -> io::Result<Batch> {
        self.receive_together(|from, packets| packets.iter_mut().for_each(|it| each(from, it)))
    }

    /// Like [`receive`](Self::receive), but hands over all the packets of a train of datagrams at once.
    pub fn receive_together(
        &mut self,
        mut each: impl FnMut(SocketAddr, &mut [&mut [u8]]),
    ) -> io::Result<Batch> {
        self.underlay.receive(0, |arrival, packets, _| each(arrival.route.remote, packets))
    }

    /// The same, and tells for how long the train has waited since the kernel got it.
    pub fn receive_timed(
        &mut self,
        mut each: impl FnMut(SocketAddr, Duration, &mut [&mut [u8]]),
    ) -> io::Result<Batch> {
        self.underlay.receive(0, |it, packets, _| each(it.route.remote, it.at.elapsed(), packets))
    }

    /// Running totals.
    pub fn traffic(&self) -> Traffic {
        self.underlay.traffic()
    }
}

impl AsFd for HostSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.underlay.sockets()[0].as_fd()
    }
}

impl AsRawFd for HostSocket {
    fn as_raw_fd(&self) -> RawFd {
        self.as_fd().as_raw_fd()
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use nix::poll::{PollFd, PollFlags, poll};

    use super::*;

    fn socket(ip: &str, enabled: bool, mtu: u16) -> HostSocket {
        HostSocket::bind(
            (ip.parse::<std::net::IpAddr>().unwrap(), 0).into(),
            Bundling { enabled, mtu },
        )
        .unwrap()
    }

    /// Sends 100 packets of assorted sizes, checks them, and returns the datagrams that it took.
    fn exchange(from: &mut HostSocket, to: &mut HostSocket) -> u64 {
        let sent: Vec<_> = (0..100).map(|n| vec![n as u8; 100 + n / 10 % 3 * 200]).collect();
        let before = from.traffic().datagrams_sent;
        sent.iter().for_each(|packet| from.queue(to.local_addr(), |out| out.extend(packet)));
        from.flush();
        let mut got = Vec::new();
        while poll(&mut [PollFd::new(to.as_fd(), PollFlags::POLLIN)], 50u8).unwrap() > 0 {
            to.receive(|sender, packet| got.push((sender, packet.to_vec()))).unwrap();
        }
        let expected: Vec<_> = sent.into_iter().map(|packet| (from.local_addr(), packet)).collect();
        assert_eq!(got, expected);
        to.flush();
        poll(&mut [PollFd::new(from.as_fd(), PollFlags::POLLIN)], 50u8).unwrap();
        from.receive(|_, _| panic!("an offer is not a packet")).unwrap();
        from.traffic().datagrams_sent - before
    }

    #[test]
    fn bundles_start_once_both_ends_agree_and_fit_the_smaller_mtu() {
        let (mut a, mut b) = (socket("127.0.0.1", true, 65_535), socket("127.0.0.1", true, 9000));
        assert_eq!(exchange(&mut a, &mut b), 101, "plain packets and a question");
        assert_eq!(exchange(&mut a, &mut b), 4);
        assert_eq!(exchange(&mut b, &mut a), 4);
    }

    #[test]
    fn bundles_fill_every_datagram_but_the_last() {
        let (mut a, mut b) = (socket("127.0.0.1", true, 1500), socket("127.0.0.1", true, 1500));
        exchange(&mut a, &mut b);
        let stream: u64 = (0..100).map(|n| 2 + 100 + n / 10 % 3 * 200).sum();
        assert_eq!(exchange(&mut a, &mut b), stream.div_ceil(1472 - 12));
    }

    #[test]
    fn a_peer_on_another_version_is_not_misread_and_gets_plain_packets() {
        let (mut ours, old) =
            (socket("127.0.0.1", true, 1500), UdpSocket::bind("127.0.0.1:0").unwrap());
        old.send_to(b"\xb1\x01\x05\xc0\0\x0aten bytes!", ours.local_addr()).unwrap();
        poll(&mut [PollFd::new(ours.as_fd(), PollFlags::POLLIN)], 5000u16).unwrap();
        ours.receive(|_, _| panic!("misread")).unwrap();
        (0..2).for_each(|_| ours.queue(old.local_addr().unwrap(), |out| out.push(7)));
        ours.flush();
        assert_eq!([(); 2].map(|()| old.recv(&mut [0; 99]).unwrap()), [1, 1]);
    }

    #[test]
    fn lone_packets_keep_an_agreement_alive() {
        let (mut a, mut b) = (socket("127.0.0.1", true, 65_535), socket("127.0.0.1", true, 65_535));
        exchange(&mut a, &mut b);
        for _ in 0..8 {
            std::thread::sleep(std::time::Duration::from_millis(450));
            for _ in 0..2 {
                a.queue(b.local_addr(), |out| out.push(7));
                a.flush();
                poll(&mut [PollFd::new(b.as_fd(), PollFlags::POLLIN)], 5000u16).unwrap();
                assert_eq!(b.receive(|_, packet| assert_eq!(packet, [7])).unwrap().packets, 1);
                std::mem::swap(&mut a, &mut b);
            }
        }
        assert!(exchange(&mut a, &mut b) <= 2, "one bundle, and perhaps a question");
    }

    #[test]
    fn a_peer_that_makes_no_offer_gets_plain_packets() {
        let (mut a, mut b) = (socket("127.0.0.1", true, 9000), socket("127.0.0.1", false, 9000));
        exchange(&mut a, &mut b);
        assert!(exchange(&mut a, &mut b) >= 100);
        assert_eq!(exchange(&mut b, &mut a), 100);
    }

    #[test]
    fn the_time_that_a_datagram_lay_in_the_socket_is_told() {
        const LAY: Duration = Duration::from_millis(30);
        let (mut a, mut b) = (socket("127.0.0.1", true, 1500), socket("127.0.0.1", true, 1500));
        // The kernel starts to note times a moment after the first socket has asked for it.
        exchange(&mut a, &mut b);
        let (sent, mut waits) = (std::time::Instant::now(), Vec::new());
        a.queue(b.local_addr(), |out| out.push(7));
        a.flush();
        poll(&mut [PollFd::new(b.as_fd(), PollFlags::POLLIN)], 5000u16).unwrap();
        std::thread::sleep(LAY);
        b.receive_timed(|_, waited, packets| waits.extend(packets.iter().map(|_| waited))).unwrap();
        assert!(matches!(waits[..], [waited] if waited > LAY / 2 && waited < sent.elapsed() + LAY));
    }

    #[test]
    fn a_backlog_of_long_datagrams_is_read_into_two_buffers() {
        let (mut ours, other) =
            (socket("127.0.0.1", false, 1500), UdpSocket::bind("127.0.0.1:0").unwrap());
        (0..6).for_each(|n| _ = other.send_to(&[n; 24_000], ours.local_addr()).unwrap());
        let (mut firsts, mut buffers) = (Vec::new(), std::collections::BTreeSet::new());
        while firsts.len() < 6 {
            assert!(
                poll(&mut [PollFd::new(ours.as_fd(), PollFlags::POLLIN)], 5000u16).unwrap() > 0
            );
            ours.receive(|_, packet| {
                firsts.push(packet[0]);
                buffers.insert(packet.as_ptr());
            })
            .unwrap();
        }
        firsts.sort_unstable();
        assert_eq!(firsts, [0, 1, 2, 3, 4, 5]);
        assert!(buffers.len() <= 2, "{} buffers", buffers.len());
    }

    #[test]
    fn another_outbox_is_sent_with_what_was_queued_and_left_empty() {
        let (mut a, mut b) = (socket("127.0.0.1", true, 1500), socket("127.0.0.1", true, 1500));
        exchange(&mut a, &mut b);
        let (mut other, route) =
            (Outbox::default(), SocketPair { socket: 0, remote: b.local_addr() });
        (1..100).for_each(|n| other.queue(route, |out| out.extend([n; 900])));
        a.queue(route.remote, |out| out.push(0));
        a.flush_with(&mut other);
        let mut got = Vec::new();
        while got.len() < 100 {
            assert!(poll(&mut [PollFd::new(b.as_fd(), PollFlags::POLLIN)], 5000u16).unwrap() > 0);
            b.receive(|_, packet| got.push(packet[0])).unwrap();
        }
        got.sort_unstable();
        assert_eq!((got, other.bytes()), (Vec::from_iter(0..100), 0));
    }

    #[test]
    fn ipv6_works_alike() {
        if UdpSocket::bind("[::1]:0").is_err() {
            return eprintln!("skipped: this machine has no IPv6 loopback");
        }
        let (mut a, mut b) = (socket("::1", true, 65_535), socket("::1", true, 65_535));
        exchange(&mut a, &mut b);
        assert_eq!(exchange(&mut a, &mut b), 1);
    }
}
