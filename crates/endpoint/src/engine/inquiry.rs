//! A host asks its peers for the link states that keep it from them. Its own replicas may be dead, or
//! run and yet hear no news.
//!
//! An **inquiry** is the only packet that crosses a link which is signed down. Its answer proves nothing
//! by arriving, since a drained link forwards too. The signed records in it do.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use tessa_clock::{Mono, Now};
use tessa_wire::{IsdAs, RawPath, ScionAddr};

use super::Engine;
use super::outbox::Way;
use super::receive::Arrival;
use crate::packet::{Kind, Prefix};

/// A host makes so many inquiries in a round, and answers so many in a turn.
const MOST: usize = 16;
const ROUND: Duration = Duration::from_secs(1);
/// Those of so many rounds may be answered, each once.
const ROUNDS_AWAITED: usize = 3;
/// The most members that one names.
const MAX_MEMBERS: usize = 16;

#[derive(Default)]
pub(super) struct Inquiries {
    next_round: Mono,
    /// The numbers of our own that have had no answer, oldest first.
    awaited: Vec<u64>,
    /// The link states that answers have brought, unverified.
    heard: Vec<Bytes>,
    owed: Vec<Owed>,
}

/// Another host's inquiry.
struct Owed {
    back: (ScionAddr, RawPath, SocketAddr),
    prefix: Prefix,
    members: Vec<IsdAs>,
    /// The answer is no larger, so that it cannot be used to flood a third party.
    size: usize,
}

impl Inquiries {
    pub fn on_inquiry(&mut self, it: &Arrival) -> Option<()> {
        let (&count, rest) = it.body.split_first()?;
        let members = rest.as_chunks().0.get(..usize::from(count).min(MAX_MEMBERS))?;
        let members = members.iter().map(|&bytes| IsdAs(u64::from_be_bytes(bytes))).collect();
        let back = (it.src, it.packet.reply_path().ok()?, it.via);
        let owed = Owed { back, prefix: it.prefix, members, size: it.body.len() };
        self.owed.extend((self.owed.len() < MOST).then_some(owed));
        Some(())
    }

    pub fn awaits(&self, number: u64) -> bool {
        self.awaited.contains(&number)
    }

    pub fn on_answer(&mut self, prefix: Prefix, mut body: &[u8]) -> Option<()> {
        self.awaited.remove(self.awaited.iter().position(|&it| it == prefix.session)?);
        for _ in 0..MAX_MEMBERS {
            let Ok(len) = body.try_get_u16() else { break };
            self.heard.push(Bytes::copy_from_slice(body.split_off(..usize::from(len))?));
        }
        Some(())
    }
}

impl Engine {
    /// Makes the inquiries that are due, and returns when to be called again. Flush at once, since they
    /// rest on the present policies.
    pub(crate) fn inquire(&mut self, now: Now) -> Mono {
        if !self.sender(now).has_messages() {
            return Mono::NEVER;
        }
        let Inquiries { next_round, awaited, .. } = &mut self.inquiries;
        if *next_round <= now.mono {
            *next_round = now.mono + ROUND;
            self.sender.each_way_out(MOST, |out, way, mtu, members| {
                let prefix = Prefix { kind: Kind::Inquiry, session: fastrand::u64(..), number: 0 };
                let size = usize::from(mtu) - out.overhead(way) - Prefix::LEN;
                let members = &members[..members.len().min(MAX_MEMBERS)];
                out.send(way, prefix, None, |out| {
                    let end = out.len() + size;
                    out.put_u8(members.len() as u8);
                    members.iter().for_each(|member| out.put_u64(member.0));
                    out.resize(end, 0);
                });
                awaited.push(prefix.session);
            });
            awaited.drain(..awaited.len().saturating_sub(ROUNDS_AWAITED * MOST));
        }
        *next_round
    }

    /// Answers other hosts' inquiries with the records that `link_state` gives.
    pub(crate) fn answer_inquiries<'a>(&mut self, link_state: impl Fn(IsdAs) -> Option<&'a Bytes>) {
        for Owed { back: (dst, path, next_hop), prefix, members, size } in
            self.inquiries.owed.drain(..)
        {
            let (way, prefix) =
                (Way { dst, path: &path, next_hop }, Prefix { kind: Kind::LinkStates, ..prefix });
            self.sender.out_mut().send(way, prefix, None, |out| {
                let end = out.len() + size;
                for state in members.into_iter().filter_map(&link_state) {
                    if out.len() + 2 + state.len() <= end {
                        out.put_u16(state.len() as u16);
                        out.put_slice(state);
                    }
                }
            });
        }
    }

    /// A link state that a peer has sent, yet to be verified.
    pub(crate) fn next_link_state(&mut self) -> Option<Bytes> {
        self.inquiries.heard.pop()
    }
}
