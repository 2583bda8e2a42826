//! Who goes first when the nodes that share a machine want more than it has.
//!
//! With equal shares the busiest routers starve first, their links are taken for dead, and the
//! news of that starves more. Hosts come after routers, since a message that has not left yet sets
//! off no timeout. A replica starts like a router, and lowers its worker by itself, to below even the
//! idlest host. All yield to the lab itself, which must play events on time.
//!
//! Shares add up, so a thousand replicas at those ranks outweigh the hosts. In such a throng the
//! members' replicas rank lower. The cores' do not: they are few, and all others wait for them
//! (`journal/yielding.md`).

use nix::errno::Errno;
use nix::libc;

use crate::layout::{NodeSpec, Role};

/// How far the node ranks below the lab.
pub(super) fn niceness(spec: &NodeSpec) -> i32 {
    match (spec.node.role, spec.core) {
        // A low rank would only hand a replica's share to other programs, and leave a host waiting for
        // seconds beside a few busy routers.
        _ if spec.is_among_few => 2,
        // Just above the idlest host, since the door has deadlines to keep.
        _ if works_when_idle(spec) => 13,
        (Role::Router, true) => 1,
        (Role::Router, false) | (Role::Control, _) => 5,
        // A host adds up to 9 to this, once it knows its load.
        (Role::Host, _) => 5,
    }
}

/// Whether it is a replica whose worker is to [`take_idle_time`].
pub(super) fn works_when_idle(spec: &NodeSpec) -> bool {
    spec.is_in_throng && spec.node.role == Role::Control && !spec.core
}

/// Gives the calling thread, and each that it starts, the least share there is. Any other thread that
/// wakes takes its processor at once, and counts that processor as free.
pub(super) fn take_idle_time() {
    // SAFETY: the structure holds only numbers, and the kernel only reads it. Thread 0 is the caller.
    let outcome = unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed()) };
    if let Err(error) = Errno::result(outcome) {
        tracing::warn!(%error, "the worker cannot be left to idle processors");
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;
    use crate::layout::Underlay;
    use crate::{Layout, Scenario};

    #[test]
    fn only_members_replicas_in_a_throng_rank_below_busy_hosts() {
        let mut layout = Layout::local(&Scenario::built_in(), Underlay::default()).unwrap();
        let nodes = layout.nodes.clone();
        for (count, is_throng) in [(nodes.len(), false), (200, false), (700, true)] {
            layout.nodes = nodes.iter().cloned().cycle().take(count).collect();
            for spec in layout.specs() {
                let yields = is_throng && spec.node.role == Role::Control && !spec.core;
                assert_eq!((works_when_idle(&spec), niceness(&spec) > 5), (yields, yields));
            }
        }
    }

    #[test]
    fn idle_time_is_for_one_thread_and_those_that_it_starts() {
        // SAFETY: it takes no pointer.
        let policy = || unsafe { libc::sched_getscheduler(0) };
        let before = policy();
        let worker = thread::spawn(move || {
            take_idle_time();
            [policy(), thread::spawn(policy).join().unwrap()]
        });
        assert_eq!((worker.join().unwrap(), policy()), ([libc::SCHED_IDLE; 2], before));
    }
}
