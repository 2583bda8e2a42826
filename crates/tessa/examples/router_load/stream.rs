//! One stream of packets into the router and out again.

use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use anyhow::Result;
use nix::poll::{PollFd, PollFlags, poll};
use nix::sys::socket::{setsockopt, sockopt};
use tessa_underlay::{Bundling, HostSocket};
use tessa_wire::{Header, RawPath, ScionAddr};

use crate::{Args, Neighbours};

/// Packets in flight. They fit the router's socket, so none is lost to the load itself.
pub const WINDOW: usize = 1024;
/// The same for all streams that share one link.
const LINK_WINDOW: usize = 3 * WINDOW;
const BURST: usize = 64;
/// After so many milliseconds of silence, what is in flight is given up.
const PATIENCE_MS: u8 = 200;

#[derive(Default)]
pub struct Counts {
    pub right: AtomicU64,
    pub wrong: AtomicU64,
    pub stalls: AtomicU64,
}

/// A way through the router.
pub struct Transit {
    pub entry: SocketAddr,
    pub exit: SocketAddr,
    pub src: ScionAddr,
    pub dst: ScionAddr,
    /// The path as the router gets it, and as it must pass it on.
    pub before: RawPath,
    pub after: RawPath,
}

pub struct Stream {
    pub source: HostSocket,
    pub sink: HostSocket,
}

impl Stream {
    pub fn new(neighbours: Neighbours) -> Result<Stream> {
        let bundling = Bundling { enabled: neighbours == Neighbours::Bundles, mtu: 1500 };
        let bind = || HostSocket::bind((Ipv4Addr::LOCALHOST, 0).into(), bundling);
        let (source, sink) = (bind()?, bind()?);
        setsockopt(&sink, sockopt::UdpGroSegment, &(neighbours != Neighbours::Single))?;
        Ok(Stream { source, sink })
    }

    pub fn run(&mut self, transit: &Transit, args: &Args, counts: &Counts, stop: &AtomicBool) {
        // A packet's flow label and length say which of these it is.
        let packets = |path| -> Vec<_> {
            let flow =
                |flow_id| args.sizes.iter().map(move |size| packet(transit, path, flow_id, *size));
            (0..args.flows).flat_map(flow).collect()
        };
        let (before, after) = (packets(&transit.before), packets(&transit.after));
        let expected = |packet: &[u8]| {
            let flow = usize::from(u16::from_be_bytes([*packet.get(2)?, *packet.get(3)?]));
            after.get(flow * args.sizes.len() + args.sizes.iter().position(|s| *s == packet.len())?)
        };
        let window = if args.one_link {
            (LINK_WINDOW / usize::from(args.streams)).max(BURST)
        } else {
            WINDOW
        };
        let mut in_flight = 0;
        while !stop.load(Relaxed) {
            if in_flight + BURST <= window {
                for _ in 0..BURST {
                    let packet = &before[fastrand::usize(..before.len())];
                    self.source.queue(transit.entry, |out| out.extend_from_slice(packet));
                    if args.neighbours == Neighbours::Single {
                        self.source.flush();
                    }
                }
                self.source.flush();
                in_flight += BURST;
            } else if poll(&mut [PollFd::new(self.sink.as_fd(), PollFlags::POLLIN)], PATIENCE_MS)
                == Ok(0)
            {
                counts.stalls.fetch_add(1, Relaxed);
                in_flight = 0;
            }
            let (mut right, mut wrong) = (0, 0);
            _ = self.sink.receive(|from, packet| {
                let is_right =
                    from == transit.exit && expected(packet).is_some_and(|e| e == packet);
                *(if is_right { &mut right } else { &mut wrong }) += 1;
            });
            in_flight = in_flight.saturating_sub(right + wrong);
            counts.right.fetch_add(right as u64, Relaxed);
            counts.wrong.fetch_add(wrong as u64, Relaxed);
            // Offers of bundles.
            self.sink.flush();
            _ = self.source.receive(|_, _| {});
        }
    }
}

fn packet(transit: &Transit, path: &RawPath, flow_id: u32, size: usize) -> Vec<u8> {
    let header = Header { flow_id, ..Header::new(transit.src, transit.dst, path) };
    let payload: Vec<u8> = (header.udp_overhead()..size).map(|at| at as u8).collect();
    let mut packet = Vec::new();
    header.write_udp(&mut packet, &payload);
    packet
}
