//! Asking for memory ahead of need.

/// Starts loading all of `value` into the cache, and does not wait for it.
///
/// A node that shares its machine wakes with cold caches. Loads that are asked for together take
/// about as long as one.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        const LINE: usize = 64;
        let start = std::ptr::from_ref(value).cast::<i8>();
        let end = start.addr() + size_of_val(value);
        for line in (start.addr() / LINE * LINE..end).step_by(LINE) {
            // SAFETY: every x86-64 processor has the instruction, which reads nothing and never faults.
            unsafe { _mm_prefetch::<_MM_HINT_T0>(start.with_addr(line)) };
        }
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = value;
}
