//! The Internet checksum over SCION's pseudo header, for UDP and SCMP.

/// The checksum of `transport`, whose own checksum field is zero. Over a message that holds its
/// checksum, the result is zero.
#[inline]
pub(crate) fn checksum(addresses: &[u8], protocol: u8, transport: &[u8]) -> u16 {
    // The sum is the same in either byte order (RFC 1071), so add native words and swap once.
    let lengths =
        u64::from((transport.len() as u32).to_be()) + u64::from(u32::from(protocol).to_be());
    let mut total = sum(addresses) + lengths + sum(transport);
    while total > 0xffff {
        total = (total & 0xffff) + (total >> 16);
    }
    !u16::from_be(total as u16)
}

#[inline]
fn sum(bytes: &[u8]) -> u64 {
    // The sum of whole long words, less that of their upper halves, leaves that of the lower. No lane is widened.
    let (longs, rest) = bytes.as_chunks::<8>();
    let (whole, upper) = longs.iter().fold((0u64, 0), |(whole, upper), long| {
        let long = u64::from_ne_bytes(*long);
        (whole.wrapping_add(long), upper + (long >> 32))
    });
    let (words, rest) = rest.as_chunks::<4>();
    let last = std::array::from_fn(|at| rest.get(at).copied().unwrap_or(0));
    let word = |word: &[u8; 4]| u64::from(u32::from_ne_bytes(*word));
    whole.wrapping_sub(upper << 32) + upper + words.first().map_or(0, word) + word(&last)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_sum_is_that_of_all_words(
            bytes in prop::collection::vec(prop_oneof![Just(0xff), any::<u8>()], 0..200),
        ) {
            let padded = [&bytes[..], &[0; 3]].concat();
            let words = padded.as_chunks().0.iter().map(|it| u64::from(u32::from_ne_bytes(*it)));
            prop_assert_eq!(sum(&bytes), words.sum::<u64>());
        }
    }
}
