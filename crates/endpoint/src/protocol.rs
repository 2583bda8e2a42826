//! What every host takes for granted of every other.

/// The protocol's version, in the upper half of each packet's first byte.
pub(crate) const VERSION: u8 = 2;
/// Every SCION network carries packets of this size.
pub(crate) const SAFE_MTU: u16 = 1232;
