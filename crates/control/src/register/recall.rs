//! A replica that has no sibling to catch up from asks its cores what its member has withdrawn.

use std::collections::BTreeMap;

use tessa_path::Withdrawal;
use tessa_proto::tessa::beacon::register_message::Kind;
use tessa_proto::tessa::beacon::registered::Outcome;
use tessa_proto::tessa::beacon::{Register, Registered};
use tessa_rpc::Peer;
use tessa_store::{Record, Shelf, State};
use tessa_wire::IsdAs;

use super::{MAX_RECALLED, send};
use crate::context::{Cx, Event, Footing};

/// The number of these requests. The registrant's begin at 1.
pub(super) const ID: u64 = 0;

#[derive(Default)]
pub(super) struct Recall {
    /// The cores that have yet to answer, and whether each was asked on the open connection.
    /// `None` until there is reason to ask.
    owing: Option<BTreeMap<IsdAs, bool>>,
}

impl Recall {
    pub fn is_done(&self) -> bool {
        self.owing.as_ref().is_some_and(BTreeMap::is_empty)
    }

    pub fn on_event(&mut self, event: &Event) {
        if let (Event::Gone(Peer::Member(core)), Some(owing)) = (event, &mut self.owing) {
            owing.entry(*core).and_modify(|is_asked| *is_asked = false);
        }
    }

    /// A core that is busy or refuses is not asked again.
    pub fn on_answer(&mut self, cx: &mut Cx, core: IsdAs, answer: Registered) {
        let was_owing = self.owing.as_mut().and_then(|owing| owing.remove(&core)).is_some();
        let Some(Outcome::Recalled(recalled)) = answer.outcome.filter(|_| was_owing) else {
            return;
        };
        for bytes in recalled.withdrawals.iter().take(MAX_RECALLED) {
            if let Ok(withdrawal) = Withdrawal::decode(bytes)
                && withdrawal.by() == cx.me
                && let Ok(withdrawal) = cx.verifier.verify(&cx.trust, withdrawal, cx.now.wall)
            {
                cx.store.keep(Record::Withdrawal(withdrawal), cx.now);
            }
        }
    }

    pub fn poll(&mut self, cx: &mut Cx) {
        if cx.store.state() != State::CatchingUp || cx.footing == Footing::AwaitsSiblings {
            return;
        }
        let owing = self.owing.get_or_insert_with(|| {
            let cores = cx.store.origins(Shelf::Up).filter(|&core| core != cx.me);
            cores.map(|core| (core, false)).collect()
        });
        for (&core, is_asked) in owing {
            if !*is_asked && cx.dial(core) {
                *is_asked = true;
                let request = Register { id: ID, recall: true, ..Register::default() };
                send(cx, Peer::Member(core), Kind::Register(request));
            }
        }
    }
}
