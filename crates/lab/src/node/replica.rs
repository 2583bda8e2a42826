//! The lab's replica: a real one, whose actions are recorded and, in a `lie`, falsified.

use tessa_control::{Action, Witness};
use tessa_proto::tessa::envelope::Body;
use tessa_rpc::Peer;
use tessa_wire::IsdAs;

use super::stopwatch::Stopwatch;
use crate::emulate::FaultTable;
use crate::events::lie::Liar;
use crate::load::Tap;
use crate::time::now;

pub(super) struct Watched {
    pub table: FaultTable,
    pub node: usize,
    pub name: String,
    pub network: IsdAs,
    pub liar: Liar,
    pub tap: Tap,
    pub stopwatch: Stopwatch,
    pub interfaces: usize,
}

impl Witness for Watched {
    fn on_read(&mut self, from: Peer, body: &Body) {
        if let Body::Lookup(message) = body {
            self.stopwatch.read(now(), from, message);
        }
    }

    fn on_send(&mut self, to: Peer, body: &mut Body) {
        if let Body::Lookup(message) = body {
            let t = now();
            for question in self.stopwatch.sent(t, to, message) {
                self.tap.replied(t, &self.name, question);
            }
        }
        if self.table.is_lying(self.node) {
            self.liar.alter(body);
        }
    }

    fn on_record(&mut self, action: &Action) {
        match action {
            Action::Saved(shelf, segment, replicas) => {
                self.tap.saved(*shelf, segment, replicas, self.interfaces)
            }
            Action::Withdrawn(withdrawal) => {
                // How another member samples is not known here. Only a core's registrants are others.
                let interfaces = if withdrawal.by() == self.network { self.interfaces } else { 0 };
                self.tap.withdrawn(withdrawal, interfaces);
            }
            Action::LinkState(state) => self.tap.link_state(state),
            _ => {}
        }
    }
}
