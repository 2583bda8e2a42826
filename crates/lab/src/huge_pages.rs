//! Makes nodes cheaper to wake.
//!
//! Thousands of processes on one machine always wake with cold caches, and a miss in a huge page
//! costs half as much as in a small one. Where the system has none to give, nothing changes.

use std::process::Command;

use crate::layout::Role;

const ALLOCATOR: &str = "GLIBC_TUNABLES";
/// Has glibc keep the heap in huge pages, and keep what is freed. There is one heap, or each
/// thread that only logs or saves would take a huge page of its own.
const TUNABLES: &str = "glibc.malloc.hugetlb=1:glibc.malloc.top_pad=0x200000:\
    glibc.malloc.mmap_threshold=0x100000:glibc.malloc.trim_threshold=0x4000000:glibc.malloc.arena_max=1";

/// Has it keep what a router's emulated links free in one round and need in the next. The router
/// still trims its heap every few seconds.
const FOR_LINKS: &str = "glibc.malloc.mmap_threshold=0x100000:glibc.malloc.trim_threshold=0x400000";

/// Prepares the command that starts a node. Only a host's heap is large enough to gain from huge pages.
pub(crate) fn ask_for(command: &mut Command, role: Role) {
    if role != Role::Control && std::env::var_os(ALLOCATOR).is_none() {
        command.env(ALLOCATOR, if role == Role::Host { TUNABLES } else { FOR_LINKS });
    }
}

/// Maps this process's code in huge pages.
pub(crate) fn collapse_code() -> Option<()> {
    const MADV_COLLAPSE: i32 = 25;
    let here = (collapse_code as *const ()).addr();
    let maps = std::fs::read_to_string("/proc/self/maps").ok()?;
    let range = |line: &str| {
        let (start, end) = line.split_once(' ')?.0.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    let code = maps.lines().filter_map(range).find(|range| range.contains(&here))?;
    // SAFETY: the range is mapped, and the advice changes neither its contents nor its protection.
    unsafe { nix::libc::madvise(code.start as *mut _, code.len(), MADV_COLLAPSE) };
    Some(())
}
