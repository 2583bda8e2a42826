//! What every host takes for granted of every other.

/// The protocol's version, in the upper half of each packet's first byte.
pub(crate) const VERSION: u8 = 2;
/// Every SCION network carries packets of this size.
pub(crate) const SAFE_MTU: u16 = 1232;
/// No sender takes a path that leaves less room than this beside itself: enough for the longest addresses and a receipt.
pub(crate) const LEAST_ROOM: usize = 400;
