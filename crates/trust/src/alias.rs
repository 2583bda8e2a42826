//! The address of a host behind NAT, and how the host proves to a router that it is its own.
//!
//! Such a host is known by an **alias**: an IPv6 address that is a digest of its key, and that no IP
//! network routes. Each of its member's routers **binds** the alias to the place that the host's
//! datagrams come from. `journal/nat.md` says why this is not STUN.
//!
//! ```text
//! ask:       0xC1 0 nonce:8 alias:16 port:2 zeros:12
//! challenge: 0xC1 1 nonce:8 cookie:16
//! claim:     0xC1 2 nonce:8 cookie:16 port:2 length:1 key signature
//! bound:     0xC1 3 nonce:8
//! full:      0xC1 4 nonce:8
//! ```

use std::net::{IpAddr, Ipv6Addr, SocketAddrV6};

use bytes::{Buf, Bytes};

use crate::{Hash, PrivateKey, PublicKey};

/// In the half of fc00::/7 that RFC 4193 gives to nobody. It leaves 96 bits for the digest.
const PREFIX: [u8; 4] = *b"\xfcTes";
/// No SCION packet starts so. The low four bits are the version.
const MARK: u8 = 0xc1;
/// Sets claims apart from everything else that a host's key signs.
const PURPOSE: &[u8] = b"tessa alias claim 1";
/// Makes an ask as long as a challenge in a bundle, so that a router amplifies nothing.
const PADDING: [u8; 12] = [0; 12];

/// What a router gives a host to sign. Only one who receives at an address has the cookie for it.
pub type Cookie = [u8; 16];

/// The alias of the host that has `key`.
pub fn alias_of(key: &PublicKey) -> Ipv6Addr {
    let (digest, mut octets) = (Hash::Sha256.of([&key.spki()[..]]), [0; 16]);
    let (prefix, rest) = octets.split_at_mut(PREFIX.len());
    prefix.copy_from_slice(&PREFIX);
    rest.copy_from_slice(&digest.as_ref()[..rest.len()]);
    octets.into()
}

/// Whether `ip` is some host's alias.
#[inline]
pub fn is_alias(ip: IpAddr) -> bool {
    matches!(ip, IpAddr::V6(ip) if ip.octets().starts_with(&PREFIX))
}

/// Whether `datagram` is meant as a [`Word`].
pub fn is_word(datagram: &[u8]) -> bool {
    datagram.first() == Some(&MARK)
}

/// One datagram between a host behind NAT and a router. An answer has its question's nonce.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Word {
    /// Is this alias bound to where I send from?
    Ask(SocketAddrV6),
    /// No. Claim it.
    Challenge(Cookie),
    /// Bind it.
    Claim(Claim),
    /// It is bound.
    Bound,
    /// There is no room for it.
    Full,
}

/// A host's signed answer to a challenge.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Claim {
    /// The challenge's.
    pub cookie: Cookie,
    port: u16,
    key: PublicKey,
    signature: Bytes,
}

impl Claim {
    /// Claims one port of the alias of `key`.
    pub fn sign(key: &PrivateKey, port: u16, cookie: Cookie) -> Claim {
        let signature = key.sign([PURPOSE, &cookie, &port.to_be_bytes()]).into();
        Claim { cookie, port, key: key.public().clone(), signature }
    }

    /// What is claimed.
    pub fn alias(&self) -> SocketAddrV6 {
        SocketAddrV6::new(alias_of(&self.key), self.port, 0, 0)
    }

    /// Whether the alias's owner has signed it.
    pub fn is_genuine(&self) -> bool {
        let signed = [PURPOSE, &self.cookie, &self.port.to_be_bytes()];
        self.key.verifies(self.key.hash(), signed, &self.signature)
    }
}

impl Word {
    /// Its datagram.
    pub fn encode(&self, nonce: u64) -> Vec<u8> {
        let write = |kind, parts: &[&[u8]]| {
            [&[MARK, kind][..], &nonce.to_be_bytes(), &parts.concat()].concat()
        };
        match self {
            Word::Ask(it) => write(0, &[&it.ip().octets(), &it.port().to_be_bytes(), &PADDING]),
            Word::Challenge(cookie) => write(1, &[cookie]),
            Word::Claim(Claim { cookie, port, key, signature }) => {
                let key = key.spki();
                let length = u8::try_from(key.len()).expect("the longest key has 158 bytes");
                write(2, &[cookie, &port.to_be_bytes(), &[length], &key, signature])
            }
            Word::Bound => write(3, &[]),
            Word::Full => write(4, &[]),
        }
    }

    /// Reads a datagram's nonce and word, and verifies nothing.
    pub fn parse(datagram: &[u8]) -> Option<(u64, Word)> {
        let mut rest = datagram.strip_prefix(&[MARK])?;
        let (kind, nonce) = (rest.try_get_u8().ok()?, rest.try_get_u64().ok()?);
        let word = match kind {
            0 => {
                let (ip, port) = (rest.try_get_u128().ok()?, rest.try_get_u16().ok()?);
                rest.get(..PADDING.len())?;
                Word::Ask(SocketAddrV6::new(ip.into(), port, 0, 0))
            }
            1 => Word::Challenge(*rest.first_chunk()?),
            2 => {
                let cookie = rest.try_get_u128().ok()?.to_be_bytes();
                let (port, length) = (rest.try_get_u16().ok()?, rest.try_get_u8().ok()?);
                let (key, signature) = rest.split_at_checked(length.into())?;
                let key = PublicKey::from_spki(&Bytes::copy_from_slice(key)).ok()?;
                let signature = Bytes::copy_from_slice(signature);
                Word::Claim(Claim { cookie, port, key: may_claim(&key).then_some(key)?, signature })
            }
            3 => Word::Bound,
            4 => Word::Full,
            _ => return None,
        };
        Some((nonce, word))
    }
}

/// Whether `key` is on P-256. A router checks claims between packets, and the other curves take too long.
pub fn may_claim(key: &PublicKey) -> bool {
    key.hash() == Hash::Sha256
}
