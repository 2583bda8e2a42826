//! How the nodes that share a machine take turns on its cores.

use std::io;

use nix::libc;

use crate::layout::{NodeSpec, Role};

/// Gives this thread, and those that it starts, the node's rank.
pub fn take(spec: &NodeSpec) -> io::Result<()> {
    rustix::process::nice(niceness(spec))?;
    if waits_its_turn(spec) && policy() == libc::SCHED_OTHER {
        set_policy(libc::SCHED_BATCH);
    }
    Ok(())
}

/// Who goes first when the nodes that share a machine want more than it has.
///
/// With equal shares the busiest routers starve first, their links are taken for dead, and the
/// news of that starves more. Hosts come after routers, since a message that has not left yet sets
/// off no timeout. A replica starts like a router, and lowers its worker by itself, to below even the
/// idlest host. All yield to the lab itself, which must play events on time.
/// Where the nodes are few, a low rank would only hand a replica's share to other programs, and
/// leave a host waiting for seconds beside a few busy routers.
fn niceness(spec: &NodeSpec) -> i32 {
    match (spec.node.role, spec.core) {
        _ if spec.is_among_few => 2,
        (Role::Router, true) => 1,
        (Role::Router, false) | (Role::Control, _) => 5,
        // A host adds up to 9 to this, once it knows its load.
        (Role::Host, _) => 5,
    }
}

/// Whether on waking it lets the running process finish its turn. Its share of the cores stays the same.
///
/// In a throng a router wakes on each core every half millisecond, which is about as long as a host's round. A host
/// that is put aside for one has its messages in hand, and with its small share may wait 100 ms to go on. The router
/// waits for the rest of that round, or for one time slice (journal/taking-turns.md).
fn waits_its_turn(spec: &NodeSpec) -> bool {
    spec.is_in_throng && spec.node.role == Role::Router
}

fn policy() -> i32 {
    // SAFETY: it only asks about this thread.
    unsafe { libc::sched_getscheduler(0) }
}

/// A refusal only costs the gain.
fn set_policy(policy: i32) {
    // SAFETY: the structure is plain numbers, which are zero for all but the real-time policies.
    unsafe { libc::sched_setscheduler(0, policy, &std::mem::zeroed()) };
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::topology::{Topology, nodes};

    #[test]
    fn only_a_router_in_a_throng_waits_its_turn_and_it_keeps_its_share() {
        let text = "ASes: {1-1: {core: true}, 1-2: {endpoints: 1}}\n\
                    links: [{a: 1-1, b: 1-2, linkAtoB: CHILD}]";
        let nodes = nodes(&Topology::parse("t", text).unwrap());
        let rank = |role, is_in_throng| {
            let spec = NodeSpec {
                index: 0,
                node: nodes.iter().find(|node| node.role == role).unwrap().clone(),
                core: false,
                is_among_few: false,
                is_in_throng,
                ends: Vec::new(),
                site: None,
            };
            let node = std::thread::spawn(move || {
                set_policy(libc::SCHED_OTHER);
                take(&spec).unwrap();
                (policy(), rustix::process::nice(0).unwrap())
            });
            node.join().unwrap()
        };
        let (policy, niceness) = rank(Role::Router, false);
        assert_eq!(policy, libc::SCHED_OTHER);
        assert_eq!(rank(Role::Router, true), (libc::SCHED_BATCH, niceness));
        assert_eq!([Role::Host, Role::Control].map(|it| rank(it, true).0), [libc::SCHED_OTHER; 2]);
    }
}
