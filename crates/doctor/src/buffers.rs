//! The kernel's limits on socket buffers. Linux cuts a request down to them without a word.

use tessa_underlay::BUFFER_BYTES;

use crate::{Cause, Evidence, Finding};

pub(crate) fn check(evidence: &Evidence) -> Vec<Finding> {
    let here = ["rmem_max", "wmem_max"].into_iter().filter_map(|name| {
        let limit = std::fs::read_to_string(format!("/proc/sys/net/core/{name}")).ok()?;
        too_small("this machine", name, limit.trim().parse().ok()?)
    });
    // The kernel reports twice what it granted (socket(7)).
    let routers = evidence.nodes.iter().filter(|(_, status)| status.receive_buffer_bytes > 0.0);
    let routers = routers.filter_map(|(name, status)| {
        too_small(name, "rmem_max", status.receive_buffer_bytes as usize / 2)
    });
    here.chain(routers).collect()
}

fn too_small(whose: &str, name: &str, limit: usize) -> Option<Finding> {
    (limit < BUFFER_BYTES).then(|| {
        Cause::SmallBuffers.finding(
            format!("for {whose}, net.core.{name} is {limit}, so a burst of packets is dropped"),
            format!(
                "sysctl -w net.core.{name}={BUFFER_BYTES}, keep that in /etc/sysctl.d, and restart"
            ),
        )
    })
}
