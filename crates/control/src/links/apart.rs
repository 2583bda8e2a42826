//! A core tells its members which other cores of the domain it has no way to.
//!
//! It would never get the reports that go to those alone, and so would serve none of its segments
//! below the members that send them.

use std::mem;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_proto::tessa::links::{Apart as Message, links_message::Kind};
use tessa_rpc::Peer;

use super::send;
use crate::context::{Cx, Sender};
use crate::lookup::has_way;

/// Link states and core segments change in bursts.
const BATCH: Duration = Duration::from_millis(250);

pub(super) struct Apart {
    lost: Message,
    look_at: Mono,
}

impl Apart {
    pub fn new(now: Mono) -> Apart {
        Apart { lost: Message::default(), look_at: now + BATCH }
    }

    /// The cores of the own domain that this one has no way to.
    pub fn lost(&self) -> &[u64] {
        &self.lost.cores
    }

    /// The ways to other cores may have changed.
    pub fn look_soon(&mut self, cx: &Cx) {
        if cx.member.topology.core {
            self.look_at = self.look_at.min(cx.now.mono + BATCH);
        }
    }

    pub fn on_connected(&self, cx: &mut Cx, sender: Sender) {
        if !self.lost.cores.is_empty() {
            self.tell(cx, sender);
        }
    }

    pub fn poll(&mut self, cx: &mut Cx) -> Mono {
        if self.look_at <= cx.now.mono {
            self.look_at = Mono::NEVER;
            let cores = cx.trust.cores(cx.me.isd(), cx.now.wall).iter().copied();
            let lost =
                cores.filter(|&it| cx.member.topology.core && it != cx.me && !has_way(cx, it));
            let lost = Message { cores: lost.map(|core| core.0).collect() };
            if mem::replace(&mut self.lost, lost) != self.lost {
                Vec::from_iter(cx.connected()).into_iter().for_each(|it| self.tell(cx, it));
            }
        }
        self.look_at
    }

    fn tell(&self, cx: &mut Cx, to: Sender) {
        let is_member = matches!(to.peer, Peer::Caller(_))
            && to.interface.is_none()
            && to.isd_as.isd() == cx.me.isd()
            && !cx.trust.cores(cx.me.isd(), cx.now.wall).contains(&to.isd_as);
        if is_member {
            send(cx, to.peer, Kind::Apart(self.lost.clone()));
        }
    }
}
