//! A heap for threads that free what others have allocated.
//!
//! For that the C library takes the other's lock. A replica's starved worker holds it for up to a second, and a
//! gateway spends a quarter of its time there. mimalloc takes none. It needs more memory, so only those two
//! turn to it. `journal/the-door.md` and `journal/gateway-speed.md` have the figures.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use mimalloc::{MiMalloc, sys};

/// Freed blocks of this size go back to the system at once. It is the C library's own first threshold.
const LARGE_KIB: std::ffi::c_long = 128;

/// A payment's blocks are smaller than this, its connection's buffer included.
const PAYMENTS_BYTES: usize = 10 << 10;

/// Blocks smaller than this come from mimalloc. It never falls. Whoever is handed a block has seen it as the
/// block's maker did.
static BELOW: AtomicUsize = AtomicUsize::new(0);

/// A global allocator: the C library's, until the program says what it is for.
pub struct Heap;

impl Heap {
    /// Has all new blocks come from mimalloc.
    pub fn suit_a_replica() {
        switch_below(usize::MAX);
    }

    /// Has small blocks come from mimalloc. Large messages stay with the C library, since mimalloc gives back
    /// only what the block's own thread collects, which an idle one never does.
    pub fn suit_messages() {
        switch_below(PAYMENTS_BYTES);
    }

    /// Returns the calling thread's free pages to the system.
    pub fn shed() {
        if suits_mimalloc(0) {
            mimalloc::collect(true);
        }
    }
}

fn switch_below(bytes: usize) {
    // Huge pages would cost 8 MiB more. If the kernel refuses, that is all that is lost.
    nix::sys::prctl::set_thp_disable(true).ok();
    // SAFETY: each only stores a number.
    unsafe {
        sys::mi_option_set(sys::mi_option_allow_thp, 0);
        sys::mi_option_set(sys::mi_option_arena_purge_immediate_size, LARGE_KIB);
    }
    BELOW.fetch_max(bytes, Relaxed);
}

#[inline]
fn suits_mimalloc(size: usize) -> bool {
    size < BELOW.load(Relaxed)
}

#[inline]
fn is_mimalloc(block: *mut u8, layout: Layout) -> bool {
    // SAFETY: it takes any address, and only looks it up in the map of mimalloc's pages.
    suits_mimalloc(layout.size()) && unsafe { mimalloc::sys::mi_any_heap_contains(block.cast()) }
}

// SAFETY: each call is passed on with its caller's guarantees, and a block goes back to the heap that
// it came from.
unsafe impl GlobalAlloc for Heap {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe {
            if suits_mimalloc(layout.size()) {
                MiMalloc.alloc(layout)
            } else {
                System.alloc(layout)
            }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as above.
        unsafe {
            if suits_mimalloc(layout.size()) {
                MiMalloc.alloc_zeroed(layout)
            } else {
                System.alloc_zeroed(layout)
            }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe {
            if is_mimalloc(block, layout) {
                MiMalloc.dealloc(block, layout)
            } else {
                System.dealloc(block, layout)
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: as above.
        unsafe {
            if !is_mimalloc(block, layout) {
                return System.realloc(block, layout, size);
            } else if suits_mimalloc(size) {
                return MiMalloc.realloc(block, layout, size);
            }
            // It outgrows mimalloc, so the old bytes fit the new block.
            let larger = System.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !larger.is_null() {
                larger.copy_from_nonoverlapping(block, layout.size());
                MiMalloc.dealloc(block, layout);
            }
            larger
        }
    }
}
