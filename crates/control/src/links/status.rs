//! What operators and `tessa doctor` are told about the store, siblings and neighbours.

use std::time::Duration;

use serde_json::json;
use tessa_ops::Snapshot;
use tessa_rpc::Peer;
use tessa_store::{Shelf, State};

use super::clock::{ClockGuard, Witness};
use crate::context::Cx;
use crate::trust::ways;

/// Twice the time after which a put counts as not saved.
const HUNG_AFTER: Duration = Duration::from_secs(10);

pub(super) fn store(cx: &Cx, snapshot: &mut Snapshot) {
    let (state, counters) = (cx.store.state(), cx.store.counters());
    let (name, alarm) = match state {
        State::CatchingUp => {
            ("catching_up", Some("the store has not caught up: too few replicas answer"))
        }
        State::Partial => {
            ("partial", Some("answers are partial until the missing replica is back or replaced"))
        }
        State::Ready => ("ready", None),
    };
    snapshot.status("store", name);
    alarm.into_iter().for_each(|alarm| snapshot.alarm(alarm));
    if cx.store.disk_is_failing() {
        snapshot.alarm("the store cannot write to its disk, which may be full");
    }
    if cx.store.writing_for(cx.now.mono) >= HUNG_AFTER {
        snapshot.alarm("the store's disk hangs, so this replica acknowledges nothing");
    }
    snapshot.gauge("tessa_store_ready", &[], f64::from(state != State::CatchingUp));
    snapshot.gauge("tessa_store_partial", &[], f64::from(state == State::Partial));
    snapshot.gauge("tessa_store_catch_up_seconds", &[], counters.catch_up.as_secs_f64());
    let own_segments = counters.segments - ways::held(cx).count() as u64;
    snapshot.gauge("tessa_segments_stored", &[], own_segments as f64);
    let now = cx.now.wall;
    // A segment of one hop only lists a core's peers.
    let mut own =
        [Shelf::Up, Shelf::Core, Shelf::Down].into_iter().flat_map(|it| cx.store.segments(it));
    snapshot.status(
        "has_segments",
        own.any(|it| {
            it.hops().len() > 1 && it.servable(now) && it.still_trusted(&cx.trust, now).is_ok()
        }),
    );
    snapshot.gauge("tessa_store_records", &[], counters.records as f64);
    snapshot.gauge("tessa_store_bytes", &[], counters.bytes as f64);
    snapshot.counter("tessa_store_commits_total", &[("outcome", "synced")], counters.commits);
    snapshot.counter(
        "tessa_store_commits_total",
        &[("outcome", "failed")],
        counters.failed_commits,
    );
    snapshot.counter("tessa_store_rejected_total", &[], counters.rejected);
}

pub(super) fn peers(cx: &Cx, clock: &ClockGuard, snapshot: &mut Snapshot) {
    snapshot.status("wall_ns", cx.now.wall.0);
    snapshot.status("clock_ok", cx.links.clock_ok());
    snapshot.gauge("tessa_clock_ok", &[], f64::from(cx.links.clock_ok()));
    if !cx.links.clock_ok() {
        snapshot.alarm("the clock is more than 2 s from its peers'; nothing is served or deleted until it is set right");
    }

    let had_paths = [Shelf::Up, Shelf::Core, Shelf::Down]
        .into_iter()
        .any(|shelf| cx.store.segments(shelf).any(|it| it.hops().len() > 1));
    let is_alone =
        clock.has_no_neighbour(cx.now.mono) && cx.connected().all(|it| it.isd_as == cx.me);
    if cx.watches_links && !cx.links.up.is_empty() && had_paths && is_alone {
        snapshot
            .alarm("links are up, but no other member can be reached; check this member's clocks");
    }

    let (mut siblings, mut heard) = (Vec::new(), 1);
    for (index, replica) in
        (0..).zip(&cx.member.topology.replicas).filter(|&(index, _)| index != cx.index)
    {
        let connected = cx.is_connected(Peer::Sibling(index));
        heard += usize::from(connected);
        if !connected {
            snapshot.alarm(format!("replica {} at {} does not answer", replica.name, replica.addr));
        }
        let clock_offset_ms = clock.lead_ms(Witness::Sibling(index));
        siblings.push(json!({"name": replica.name, "connected": connected, "clock_offset_ms": clock_offset_ms}));
    }
    let has_majority = 2 * heard > cx.member.topology.replicas.len();
    snapshot.gauge("tessa_store_majority", &[], f64::from(has_majority));
    snapshot.status("siblings", siblings);

    let clocks = cx.member.topology.interfaces().map(|link| {
        json!({
            "id": link.id,
            "silent": clock.is_silent(link.id, cx.now.mono),
            "offset_ms": clock.lead_ms(Witness::Neighbour(link.isd_as)),
        })
    });
    snapshot.status("neighbour_clocks", clocks.collect::<Vec<_>>());
    let states = cx.member.topology.interfaces().filter_map(|link| {
        Some((link.isd_as.to_string(), json!(cx.store.link_states().get(link.isd_as)?.down())))
    });
    snapshot.status("neighbours_links_down", states.collect::<serde_json::Map<_, _>>());
}
