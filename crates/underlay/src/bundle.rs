//! Several whole packets in one datagram.
//!
//! ```text
//! 0xB1 flags:1 limit:2 (length:2 packet)*
//! ```
//!
//! No SCION packet starts with `0xB1`, whose low four bits are the version. `limit` is the
//! largest bundle that the sender accepts in return, so every bundle is also an offer. Flag 1
//! asks the receiver for its own offer, which it gives as a bundle with no packets.

use tessa_wire::Malformed;

const MARK: u8 = 0xb1;
const ASK: u8 = 1;

/// Bytes in front of the first packet's length.
pub const HEADER_LEN: usize = 4;
/// Bytes in front of each packet.
pub const PREFIX_LEN: usize = 2;

/// What a bundle's header says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offer {
    /// The largest bundle that the sender accepts.
    pub limit: u16,
    /// Whether the sender wants an offer back.
    pub ask: bool,
}

impl Offer {
    /// The header.
    pub fn to_bytes(self) -> [u8; HEADER_LEN] {
        let [high, low] = self.limit.to_be_bytes();
        [MARK, if self.ask { ASK } else { 0 }, high, low]
    }

    /// The header of `datagram`, if it is a bundle.
    #[inline]
    pub fn of(datagram: &[u8]) -> Option<Offer> {
        match *datagram {
            [MARK, flags, high, low, ..] => {
                Some(Offer { limit: u16::from_be_bytes([high, low]), ask: flags & ASK != 0 })
            }
            _ => None,
        }
    }
}

/// Calls `each` with every packet of `datagram`, which may be a bundle or a single packet.
/// If a bundle ends within a packet, the packets before it still count.
#[inline]
pub fn unpack<'a>(
    datagram: &'a mut [u8],
    mut each: impl FnMut(&'a mut [u8]),
) -> Result<(), Malformed> {
    if Offer::of(datagram).is_none() {
        each(datagram);
        return Ok(());
    }
    let mut rest = &mut datagram[HEADER_LEN..];
    while !rest.is_empty() {
        let (len, tail) = rest.split_first_chunk_mut().ok_or(Malformed::Truncated)?;
        let len = u16::from_be_bytes(*len).into();
        let (packet, tail) = tail.split_at_mut_checked(len).ok_or(Malformed::Truncated)?;
        each(packet);
        rest = tail;
    }
    Ok(())
}

/// The packet in `datagram`, if it holds exactly one.
#[inline]
pub fn lone_packet(datagram: &[u8]) -> Option<&[u8]> {
    if Offer::of(datagram).is_none() {
        return Some(datagram);
    }
    let body = &datagram[HEADER_LEN..];
    (first_len(body)? == body.len()).then(|| &body[PREFIX_LEN..])
}

/// Appends to a bundle's `body` the packet that `fill` appends. Returns false, and leaves the
/// body as it was, if the packet is empty or too long.
#[inline]
pub fn append(body: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) -> bool {
    let start = body.len();
    body.extend_from_slice(&[0; PREFIX_LEN]);
    fill(body);
    match u16::try_from(body.len() - start - PREFIX_LEN) {
        Ok(len @ 1..) => body[start..start + PREFIX_LEN].copy_from_slice(&len.to_be_bytes()),
        _ => body.truncate(start),
    }
    body.len() > start
}

/// The packets of a body made by [`append`].
pub(crate) fn packets(mut body: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || Some(&body.split_off(..first_len(body)?)?[PREFIX_LEN..]))
}

/// The length, with its prefix, of the first entry of a body made by [`append`].
#[inline]
pub(crate) fn first_len(body: &[u8]) -> Option<usize> {
    body.first_chunk().map(|len| PREFIX_LEN + usize::from(u16::from_be_bytes(*len)))
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_cut_bundle_yields_the_whole_packets_before_the_cut(
            packets in vec(vec(any::<u8>(), 1..300), 0..8),
            keep in HEADER_LEN..2500,
        ) {
            let mut bundle = Offer { limit: 1472, ask: false }.to_bytes().to_vec();
            let mut ends = vec![];
            for packet in &packets {
                prop_assert!(append(&mut bundle, |out| out.extend(packet)));
                ends.push(bundle.len());
            }
            bundle.truncate(keep);
            let mut got = vec![];
            let result = unpack(&mut bundle, |packet| got.push(packet.to_vec()));
            prop_assert_eq!(&got[..], &packets[..ends.iter().filter(|end| **end <= keep).count()]);
            let clean = bundle.len() == HEADER_LEN || ends.contains(&bundle.len());
            prop_assert_eq!(result.is_ok(), clean);
        }
    }
}
