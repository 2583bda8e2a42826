//! Open tries in a log that is not the one that opened them.
//!
//! After a backup was taken, the original log may have offered a try to any instance, also one that a repeat added.
//! It may have told a client "not sent", too. So the copy offers nothing. It voids the try at each instance that it
//! knows, which brings the verdict if one has it. Only the operator can say that none has.

use super::turn::Shared;
use crate::log::Stage;
use crate::settle::Arbiter;
use crate::settle::book::Last;

pub(super) const REASON: &str = "it was open when this log was copied, so it is not offered again; unless its \
     receiver has a verdict, the operator must settle it";

impl<W> Shared<W> {
    /// An open try that a start has found, as it is to be settled.
    pub fn take_up(&mut self, (mut record, seq): Last) -> Result<Last, String> {
        let (member, is_inherited) = (record.from.isd_as, self.book.is_inherited(seq));
        // A key's scope at its arbiter is the sending member, so another's calls would be about another key.
        let is_foreign = member != self.address.isd_as;
        if !is_inherited && is_foreign && !matches!(record.bound, Some((_, Arbiter::Nobody))) {
            return Err(format!(
                "the log has open payments of {member}, and this gateway is of {}; give that member's \
                 --net, or another --state, or else --new-id, which leaves them to the operator",
                self.address.isd_as
            ));
        } else if !is_inherited {
            return Ok((record, seq));
        } else if is_foreign {
            record.bound = Some((*record.to.first().unwrap_or(&record.from), Arbiter::Nobody));
        }
        let place = record.kept().map(|kept| kept.place);
        record.plan.iter_mut().for_each(|plan| (plan.round, plan.kept) = (None, None));
        (record.marks.is_inherited, record.reason) = (true, Some(REASON.to_owned()));
        let seq = self.book.put(&record, Stage::Open);
        place.inspect(|&place| self.outbox.bodies.free(place, seq));
        Ok((record, seq))
    }
}
