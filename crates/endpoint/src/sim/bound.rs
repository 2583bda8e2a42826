//! The bound on a message's delay that `docs/reference/promises.md` derives, worked out for one run.

use std::time::Duration;

use tessa_path::Policy;
use tessa_wire::{IfId, IsdAs};

use super::{Fault, World};

/// An RTO's margin where round trips do not vary, with the timer's grain and what is left of a
/// host's first guess; and the most that it comes to.
const MARGIN: (Duration, Duration) = (Duration::from_millis(45), Duration::from_millis(202));

/// Checks the `spared` flows against the bound, if the `faults` came at once and are the kind that it
/// is for: they take all packets, or all above a size.
pub(super) fn check(
    world: &World,
    spared: &[[IsdAs; 2]],
    policy: &Policy,
    faults: &[(IfId, [Fault; 2])],
) -> Result<(), String> {
    let is_certain =
        |it: &Fault| *it == Fault::CUT || *it == Fault { mtu: it.mtu, ..Fault::default() };
    if !world.network.links.iter().all(|link| link.faults.iter().all(is_certain)) {
        return Ok(());
    }
    let wait = world.network.links[0].wait;
    for &ends @ [from, to] in spared {
        let paths = world.paths(from, to, policy);
        let batching = |links: usize| 2 * wait * links as u32;
        let round_trips = paths.iter().map(|it| 2 * it.latency() + batching(it.hops().len() - 1));
        let r = round_trips.max().unwrap_or_default();
        let longest = paths.iter().map(|it| it.hops().len() - 1).max().unwrap_or(0);
        let rto = r + (MARGIN.0 + batching(longest)).min(MARGIN.1);
        let bound = r / 2 + rto * if faults.len() == 1 { 2 } else { 3 };
        // The first message of each flow also waits for its session.
        let messages = world.messages.iter().enumerate().filter(|(_, it)| it.ends == ends).skip(1);
        for (place, message) in messages {
            if let Some(delay) = message.delay().filter(|&delay| delay > bound) {
                return Err(format!(
                    "message {place} of {from} to {to} took {delay:?}, and the bound is {bound:?}"
                ));
            }
        }
    }
    Ok(())
}
