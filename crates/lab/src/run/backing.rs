//! Has a virtual machine back the memory that the load is about to need.
//!
//! The first touch of a page costs a fresh virtual machine several times what a page fault does. At
//! time 0 every node's buffers and the kernel's grow at once. The kernel hands out first what was
//! freed last, so the lab touches that much beforehand, and frees it just in time.

use memmap2::{Advice, MmapMut};
use nix::unistd::{SysconfVar, sysconf};

use crate::scenario::LoadSpec;

/// Buffers grow by less than the messages of so many seconds.
const SECONDS: f64 = 3.0;
const MOST: usize = 2 << 30;
/// Nor does it take more than one part in so many of the free memory.
const PARTS_OF_FREE: usize = 8;
const PAGE: usize = 4096;

/// Memory for one machine's share of `load`. Without it, the start is only slower.
pub(super) fn touch(load: &LoadSpec, machines: usize) -> Option<MmapMut> {
    let free = sysconf(SysconfVar::_AVPHYS_PAGES).ok()?? as usize * PAGE;
    let mut memory = MmapMut::map_anon(bytes(load, machines, free)).ok()?;
    _ = memory.advise(Advice::HugePage);
    memory.iter_mut().step_by(PAGE).for_each(|byte| *byte = 1);
    Some(memory)
}

fn bytes(load: &LoadSpec, machines: usize, free: usize) -> usize {
    let wanted = load.messages_per_s * load.mean_size() * SECONDS / machines as f64;
    (wanted as usize).min(MOST).min(free / PARTS_OF_FREE)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Scenario;

    #[test]
    fn it_follows_the_load_and_leaves_most_memory_alone() {
        let sizes = vec![(100, 0.5), (300, 0.5)];
        let load = LoadSpec { messages_per_s: 1e6, sizes, ..Scenario::built_in().load };
        assert_eq!(bytes(&load, 4, usize::MAX), 150_000_000);
        assert_eq!(bytes(&load, 4, 8000), 1000);
    }
}
