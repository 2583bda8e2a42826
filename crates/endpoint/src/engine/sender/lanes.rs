//! The sender's part of [being one engine among several](crate::engine::lanes).

use tessa_clock::Mono;

use super::Sender;
use super::links::{End, Name};

/// A router's word that a link is down, and when it came.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LinkNotice {
    pub link: [End; 2],
    pub at: Mono,
}

impl Sender {
    pub fn knows(&self, session: u64) -> bool {
        self.cx.by_id.contains_key(&session)
    }

    pub fn link_notices(&self) -> impl Iterator<Item = LinkNotice> {
        self.cx.links.iter().filter_map(|part| {
            let Name::Link(link) = part.name else { return None };
            Some(LinkNotice { link, at: part.noticed_at? })
        })
    }

    pub fn take_link_notice(&mut self, LinkNotice { link, at }: LinkNotice) {
        let link = self.cx.links.id(Name::Link(link), self.cx.now.mono);
        self.heed_notice(link, at);
    }
}
