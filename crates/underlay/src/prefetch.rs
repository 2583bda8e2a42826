//! Asking for memory ahead of need.

/// Starts loading all of `value` into the cache, and does not wait for it.
///
/// A node that shares its machine wakes with cold caches. Loads that are asked for together take
/// about as long as one.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// The same for a table's entries, unless they are too many to be all wanted.
#[inline(always)]
pub fn prefetch_each<'a, T: 'a>(entries: impl ExactSizeIterator<Item = &'a T>) {
    if entries.len() <= 64 {
        entries.for_each(prefetch);
    }
}

/// The same for a place that may hold no value yet. Any address is harmless.
#[inline(always)]
pub fn prefetch_at<T>(place: *const T) {
    prefetch_bytes(place.cast(), size_of::<T>());
}

/// The same for the places of the next `count` entries of a list.
///
/// A store does not wait for its line. But stores complete in order, so the next atomic operation or
/// copy of a structure waits for it.
#[inline(always)]
pub fn prefetch_room<T>(list: &[T], count: usize) {
    prefetch_bytes(list.as_ptr_range().end.cast(), count * size_of::<T>());
}

/// The same for a buffer that has just grown from `before` bytes. It keeps more than the longest usual packet loaded
/// beyond the end, and asks for each line once.
#[inline(always)]
pub(crate) fn prefetch_ahead(buffer: &Vec<u8>, before: usize) {
    const AHEAD: usize = 2048;
    let from = if before == 0 { buffer.len() } else { before + AHEAD };
    let len = buffer.capacity().min(buffer.len() + AHEAD).saturating_sub(from);
    prefetch_bytes(buffer.as_ptr().wrapping_add(from).cast(), len);
}

/// Moves `value`, which has been [loaded](prefetch), on to the first cache. It is for a value whose lines are about to be
/// read one after another.
#[inline(always)]
pub fn prefetch_near<T>(value: &T) {
    prefetch_into::<true>(std::ptr::from_ref(value).cast(), size_of::<T>());
}

/// It loads into the second cache, which has room for twice as many misses at a time as the first, and does not take
/// that room from ordinary loads. See `journal/a-calm-message.md`.
#[inline(always)]
fn prefetch_bytes(start: *const i8, len: usize) {
    prefetch_into::<false>(start, len);
}

#[inline(always)]
fn prefetch_into<const NEAR: bool>(start: *const i8, len: usize) {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{_MM_HINT_T0, _MM_HINT_T1, _mm_prefetch};
        const LINE: usize = 64;
        // SAFETY: every x86-64 processor has the instruction, which reads nothing and never faults.
        let fetch = |at| unsafe {
            match NEAR {
                true => _mm_prefetch::<_MM_HINT_T0>(start.wrapping_add(at)),
                false => _mm_prefetch::<_MM_HINT_T1>(start.wrapping_add(at)),
            }
        };
        // The count depends on the length alone, so for one type there is no branch to mispredict.
        (0..len.div_ceil(LINE)).for_each(|line| fetch(line * LINE));
        len.checked_sub(1).into_iter().for_each(fetch);
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = (start, len);
}
