//! A heap in which the door never waits for the worker.
//!
//! Each frees what the other has allocated. For that the C library takes the other's lock, and a starved
//! worker holds it for up to a second. mimalloc takes none. It needs more memory, so only a replica
//! turns to it. `journal/the-door.md` has the figures.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use mimalloc::{MiMalloc, sys};

/// Freed blocks of this size go back to the system at once. It is the C library's own first threshold.
const LARGE_KIB: std::ffi::c_long = 128;

/// It is never cleared. Whoever is handed a block has seen it as the block's maker did.
static IS_SWITCHED: AtomicBool = AtomicBool::new(false);

/// The global allocator of a program that may run a replica: the C library's, until it does.
pub struct Heap;

impl Heap {
    /// Has all new blocks come from mimalloc.
    pub fn suit_a_replica() {
        // Huge pages would cost 8 MiB more. If the kernel refuses, that is all that is lost.
        nix::sys::prctl::set_thp_disable(true).ok();
        // SAFETY: each only stores a number.
        unsafe {
            sys::mi_option_set(sys::mi_option_allow_thp, 0);
            sys::mi_option_set(sys::mi_option_arena_purge_immediate_size, LARGE_KIB);
        }
        IS_SWITCHED.store(true, Relaxed);
    }

    /// Returns the calling thread's free pages to the system.
    pub fn shed() {
        mimalloc::collect(true);
    }
}

fn is_mimalloc(block: *mut u8) -> bool {
    // SAFETY: it takes any address, and only looks it up in the map of mimalloc's pages.
    IS_SWITCHED.load(Relaxed) && unsafe { mimalloc::sys::mi_any_heap_contains(block.cast()) }
}

// SAFETY: each call is passed on with its caller's guarantees, and a block goes back to the heap that
// it came from.
unsafe impl GlobalAlloc for Heap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe {
            if IS_SWITCHED.load(Relaxed) { MiMalloc.alloc(layout) } else { System.alloc(layout) }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe {
            if IS_SWITCHED.load(Relaxed) {
                MiMalloc.alloc_zeroed(layout)
            } else {
                System.alloc_zeroed(layout)
            }
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe {
            if is_mimalloc(block) {
                MiMalloc.dealloc(block, layout)
            } else {
                System.dealloc(block, layout)
            }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: as above.
        unsafe {
            if is_mimalloc(block) {
                MiMalloc.realloc(block, layout, size)
            } else {
                System.realloc(block, layout, size)
            }
        }
    }
}
