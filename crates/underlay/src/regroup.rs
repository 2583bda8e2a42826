//! Putting plain packets of one length next to each other, so that the kernel can send them as one.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use smallvec::SmallVec;
use tessa_wire::Packet;

/// Packets move only within a group of so many, which bounds the search.
const GROUP: usize = 256;

/// Reorders `packets` into few runs of equal length. The packets of one flow, which share their
/// addresses and flow label, stay in order.
pub(crate) fn by_length<T: Copy + AsRef<[u8]>>(packets: &mut [T]) {
    for group in packets.chunks_mut(GROUP) {
        if group.windows(2).all(|two| two[0].as_ref().len() == two[1].as_ref().len()) {
            continue;
        }
        // Flows that share a slot only keep more order than they need.
        let mut latest_run = [0u8; GROUP];
        // Each run's length of packet, and how many it has.
        let mut runs = SmallVec::<[(usize, usize); GROUP]>::new();
        let mut placed = SmallVec::<[(u8, T); GROUP]>::new();
        for packet in &*group {
            let (len, latest) =
                (packet.as_ref().len(), &mut latest_run[flow(packet.as_ref()) as usize % GROUP]);
            let run = (usize::from(*latest)..runs.len())
                .find(|run| runs[*run].0 == len)
                .unwrap_or_else(|| {
                    runs.push((len, 0));
                    runs.len() - 1
                });
            (*latest, runs[run].1) = (run as u8, runs[run].1 + 1);
            placed.push((*latest, *packet));
        }
        let mut start = 0;
        for (_, count) in &mut runs {
            start += std::mem::replace(count, start);
        }
        for &(run, packet) in &placed {
            let (_, next) = &mut runs[usize::from(run)];
            group[*next] = packet;
            *next += 1;
        }
    }
}

fn flow(bytes: &[u8]) -> u64 {
    Packet::parse(bytes).map_or(0, |packet| {
        FixedState::with_seed(0).hash_one((packet.flow_id(), packet.address_bytes()))
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use tessa_wire::{Header, IsdAs, RawPath, ScionAddr};

    use super::*;

    /// The regrouped packets, each as its flow, its size and its place before.
    fn regrouped(packets: &[(u32, usize)]) -> Vec<(u32, usize, u16)> {
        let (path, host) = (RawPath::empty(), ScionAddr::control(IsdAs(1), 0));
        let write = |(port, &(flow_id, size)): (u16, &(u32, usize))| {
            let (mut out, src) = (Vec::new(), ScionAddr { port, ..host });
            Header { flow_id, ..Header::new(src, host, &path) }.write_udp(&mut out, &vec![0; size]);
            out
        };
        let bytes: Vec<_> = (0..).zip(packets).map(write).collect();
        let mut slices: Vec<_> = bytes.iter().map(Vec::as_slice).collect();
        by_length(&mut slices);
        let read = |packet: Packet<&[u8]>| {
            let udp = packet.udp().unwrap();
            (packet.flow_id(), udp.payload.len(), udp.src.port)
        };
        slices.into_iter().map(|bytes| read(Packet::parse(bytes).unwrap())).collect()
    }

    #[test]
    fn flows_of_different_sizes_are_taken_apart() {
        let sizes = regrouped(&[(1, 9), (2, 5), (1, 9), (2, 5)]).into_iter().map(|p| p.1);
        assert_eq!(sizes.collect::<Vec<_>>(), [9, 9, 5, 5]);
    }

    proptest! {
        #[test]
        fn each_flow_keeps_its_packets_and_their_order(
            packets in prop::collection::vec((0..9u32, 0..4usize), 0..600),
        ) {
            let mut before: Vec<_> = (0..).zip(&packets).map(|(at, p)| (p.0, p.1, at)).collect();
            let mut after = regrouped(&packets);
            before.sort_by_key(|packet| packet.0);
            after.sort_by_key(|packet| packet.0);
            prop_assert_eq!(before, after);
        }
    }
}
