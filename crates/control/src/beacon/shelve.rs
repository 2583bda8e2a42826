//! Putting this member's own segments into its store, and taking them out.

use tessa_path::{Segment, Withdrawal};
use tessa_store::{Record, Shelf};

use super::Counters;
use crate::context::{Action, Cx};

/// Whoever needs to know whether it worked asks [`is_stored`].
pub(super) fn put(cx: &mut Cx, records: Vec<Record>) {
    if !records.is_empty()
        && let Err(refused) = cx.store.put(records, cx.now)
    {
        tracing::warn!(%refused, "the store refused this member's own records");
    }
}

pub(super) fn withdraw(cx: &mut Cx, void: bool, segments: &[Segment], counters: &mut Counters) {
    let mut records = Vec::new();
    for withdrawal in Withdrawal::sign_as(void, &cx.signer, segments, cx.now.wall) {
        counters.signatures_made += 1;
        let verified = cx.verifier.verify(&cx.trust, withdrawal, cx.now.wall);
        records.extend(verified.map(Record::Withdrawal));
    }
    counters.withdrawn += segments.len() as u64;
    put(cx, records);
}

/// Puts on record which of our own segments `replicas` have acknowledged.
pub(super) fn on_saved(cx: &mut Cx, records: &[Record], replicas: &[u8]) {
    for record in records {
        if let Record::Segment(shelf @ (Shelf::Up | Shelf::Core), segment) = record
            && is_stored(cx, *shelf, segment)
        {
            cx.act(Action::Saved(*shelf, Segment::clone(segment), replicas.to_vec()));
        }
    }
}

/// Whether the store holds this very version.
pub(super) fn is_stored(cx: &Cx, shelf: Shelf, segment: &Segment) -> bool {
    let stored = cx.store.segment(shelf, segment.last(), segment.id());
    stored.is_some_and(|stored| stored.version() == segment.version())
}
