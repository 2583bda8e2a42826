//! Addresses; packet, SCMP and BFD bytes; the hop MAC.
//!
//! [`Header`] writes packets and [`Packet`] reads them, in place. The formats are SCION's, byte
//! for byte, apart from [`notice`] and [`status`], which are Tessa's own.

mod addr;
pub mod bfd;
mod checksum;
mod error;
mod field;
mod header;
mod isd_as;
mod mac;
pub mod notice;
mod notice_signer;
mod packet;
mod path;
pub mod scmp;
pub mod status;

pub use addr::{BadAddr, END_HOST_PORT, Host, ScionAddr, is_one_host};
pub use error::Malformed;
pub use field::{HopField, HopMac, InfoField, hop_expiry};
pub use header::Header;
pub use isd_as::{BadIsdAs, IfId, Isd, IsdAs, LinkTo};
pub use mac::HopKey;
pub use packet::{CONTROL_CLASS, Packet, Udp, protocol};
pub use path::{OneHopPath, PathMeta, PathType, RawPath, ScionPath};
pub use scmp::Scmp;

/// The `N` bytes at `at`, if they are all there.
#[inline]
fn array<const N: usize>(bytes: &[u8], at: usize) -> Result<[u8; N], Malformed> {
    bytes.get(at..).and_then(<[u8]>::first_chunk).copied().ok_or(Malformed::Truncated)
}
