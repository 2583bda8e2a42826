//! Reads from a SCION header which links it lists.

use crate::graph::{End, Exit, Graph, Name};

/// The parts of a SCION header with a standard path that say where the packet may go.
pub(crate) struct Header<'a> {
    pub source: Name,
    pub destination: Name,
    /// The position of the hop field that the next router reads.
    pub current: usize,
    /// The hop fields, which no router changes.
    pub hop_fields: &'a [u8],
    /// For each link: the position of the hop field before it, and the interface where it starts.
    links: Vec<(usize, u16)>,
}

const COMMON: usize = 12;
const STANDARD_PATH: u8 = 1;
const INFO: usize = 8;
const HOP: usize = 12;

impl<'a> Header<'a> {
    pub fn parse(bytes: &'a [u8]) -> Option<Header<'a>> {
        let (common, rest) = bytes.split_first_chunk::<COMMON>()?;
        let (destination, rest) = rest.split_first_chunk()?;
        let (source, rest) = rest.split_first_chunk()?;
        let host_length = |bits: u8| 4 * (usize::from(bits & 3) + 1);
        let rest = rest.get(host_length(common[9] >> 4) + host_length(common[9])..)?;
        let (meta, rest) = rest.split_first_chunk().filter(|_| common[8] == STANDARD_PATH)?;
        let meta = u32::from_be_bytes(*meta) as usize;
        let lengths = [meta >> 12 & 63, meta >> 6 & 63, meta & 63];
        let lengths = &lengths[..lengths.iter().take_while(|length| **length > 0).count()];
        let (infos, rest) = rest.split_at_checked(lengths.len() * INFO)?;
        let hop_fields = rest.get(..lengths.iter().sum::<usize>() * HOP)?;

        let mut links = Vec::new();
        let mut fields = hop_fields.chunks(HOP).enumerate();
        for (segment, (length, info)) in lengths.iter().zip(infos.chunks(INFO)).enumerate() {
            let (along, peering) = (info[0] & 1 != 0, info[0] & 2 != 0);
            // A segment's last hop leads to no link, unless that is the peering link.
            let linked = length - usize::from(!(peering && segment == 0));
            for (i, (position, field)) in fields.by_ref().take(*length).enumerate() {
                let egress = if along { 4 } else { 2 };
                if i < linked {
                    links.push((position, u16::from_be_bytes([field[egress], field[egress + 1]])));
                }
            }
        }
        Some(Header {
            source: Name(u64::from_be_bytes(*source)),
            destination: Name(u64::from_be_bytes(*destination)),
            current: meta >> 24 & 63,
            hop_fields,
            links,
        })
    }

    /// Follows the listed interfaces from the source, as far as they lead over real links.
    pub fn walk(&self, graph: &Graph) -> Vec<Exit> {
        let mut at = self.source;
        let follow = |&(_, leaves): &(usize, u16)| {
            graph.exit(End(at, leaves)).inspect(|exit| at = exit.to.0)
        };
        self.links.iter().map_while(follow).collect()
    }

    /// Which of the listed links the packet says it is on.
    pub fn on_link(&self) -> Option<usize> {
        self.links.iter().position(|(before, _)| before + 1 == self.current)
    }

    /// Whether a link follows the network that the hop field at `position` belongs to.
    pub fn goes_on_after(&self, position: usize) -> bool {
        self.links.last().is_some_and(|(before, ..)| *before >= position)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_bytes_are_read_or_refused(mut bytes in vec(0..4u8, 9..200)) {
            bytes[8] = STANDARD_PATH;
            if let Some(header) = Header::parse(&bytes) {
                prop_assert!(header.links.len() <= header.hop_fields.len() / HOP);
                prop_assert!(header.walk(&crate::graph::example()).is_empty());
            }
        }
    }
}
