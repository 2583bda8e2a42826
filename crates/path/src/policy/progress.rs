//! A policy's sequences, taken one hop at a time.

use super::Policy;
use super::sequence::{Sequence, States};
use crate::PathHop;
use tessa_wire::IsdAs;

/// The predicates that may come next: of the policy's own sequence, and of its peer's.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Progress([States; 2]);

impl Policy {
    /// Before the first hop.
    pub(crate) fn start(&self) -> Progress {
        self.advance(Progress::default(), |sequence, _| sequence.start())
    }

    /// After `hop`, unless no hop may follow it, and whether the path may end with it.
    pub(crate) fn step(&self, before: Progress, hop: &PathHop) -> (Option<Progress>, bool) {
        let (mut may_go_on, mut may_end) = (true, true);
        let after = self.advance(before, |sequence, expected| {
            let (next, is_whole) = sequence.after(sequence.among(expected, hop));
            (may_go_on, may_end) = (may_go_on && next != 0, may_end && is_whole);
            next
        });
        (may_go_on.then_some(after), may_end)
    }

    /// After one hop or more of which nothing is known.
    pub(crate) fn skip(&self, before: Progress) -> Progress {
        self.advance(before, |sequence, expected| {
            sequence.predicates().fold(0, |next, _| sequence.after(expected | next).0)
        })
    }

    pub(crate) fn sequence_names_interface_of(&self, network: IsdAs) -> bool {
        let mut predicates = self.sequences().flat_map(Sequence::predicates);
        predicates.any(|it| it.names_interface() && it.network.matches(network))
    }

    fn advance(
        &self,
        Progress(mut states): Progress,
        mut next: impl FnMut(&Sequence, States) -> States,
    ) -> Progress {
        self.sequences().zip(&mut states).for_each(|(it, states)| *states = next(it, *states));
        Progress(states)
    }

    fn sequences(&self) -> impl Iterator<Item = &Sequence> {
        self.both().filter_map(|it| it.sequence.as_deref())
    }
}
