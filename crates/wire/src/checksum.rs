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
    let (words, rest) = bytes.as_chunks::<4>();
    let last = std::array::from_fn(|at| rest.get(at).copied().unwrap_or(0));
    let word = |word: &[u8; 4]| u64::from(u32::from_ne_bytes(*word));
    words.iter().map(word).sum::<u64>() + word(&last)
}
