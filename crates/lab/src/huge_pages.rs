//! Makes nodes cheaper to wake.
//!
//! Thousands of processes on one machine always wake with cold caches, and a miss in a huge page
//! costs half as much as in a small one. Where the system has none to give, nothing changes.

use std::hint::black_box;
use std::mem::ManuallyDrop;
use std::ops::Range;
use std::process::Command;

use crate::layout::Role;

const HUGE_PAGE: usize = 2 << 20;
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
    let here = (collapse_code as *const ()).addr();
    collapse(mappings()?.into_iter().find(|(range, _)| range.contains(&here))?.0);
    Some(())
}

/// Leaves the heap unused up to its first huge page, since it begins anywhere.
pub(crate) fn align_heap() -> Option<()> {
    const STEP: usize = 32 << 10;
    let boundary = heap()?.start.next_multiple_of(HUGE_PAGE);
    for _ in 0..HUGE_PAGE / STEP {
        if black_box(ManuallyDrop::new(Vec::<u8>::with_capacity(STEP)).as_ptr()).addr() + STEP
            >= boundary
        {
            break;
        }
    }
    Some(())
}

/// Moves the heap into huge pages. glibc asks for them only from its second or third on, and a host's sessions,
/// keys and paths lie before that.
pub(crate) fn collapse_heap() -> Option<()> {
    heap().map(collapse)
}

/// Moves what it can of a table at these addresses into huge pages.
pub(crate) fn collapse_table(table: Range<usize>) {
    let whole = table.start.next_multiple_of(HUGE_PAGE)..table.end / HUGE_PAGE * HUGE_PAGE;
    if !whole.is_empty() {
        collapse(whole);
    }
}

fn heap() -> Option<Range<usize>> {
    let parts = mappings()?.into_iter().filter(|(_, is_heap)| *is_heap).map(|(range, _)| range);
    parts.reduce(|first, last| first.start..last.end)
}

/// This process's ranges of addresses, and whether each is of the heap.
fn mappings() -> Option<Vec<(Range<usize>, bool)>> {
    let mapping = |line: &str| {
        let (start, end) = line.split_once(' ')?.0.split_once('-')?;
        let range = usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
        Some((range, line.ends_with("[heap]")))
    };
    Some(std::fs::read_to_string("/proc/self/maps").ok()?.lines().filter_map(mapping).collect())
}

fn collapse(range: Range<usize>) {
    const MADV_COLLAPSE: i32 = 25;
    for advice in [nix::libc::MADV_HUGEPAGE, MADV_COLLAPSE] {
        // SAFETY: the range is mapped, and neither advice changes its contents or its protection.
        unsafe { nix::libc::madvise(range.start as *mut _, range.len(), advice) };
    }
}
