//! Why bytes are no packet.

/// Why bytes could not be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    /// They end too soon.
    #[error("the packet is truncated")]
    Truncated,
    /// The version is not one that we know.
    #[error("unknown version")]
    Version,
    /// The path is not empty, one-hop or SCION.
    #[error("unknown path type")]
    PathType,
    /// The path's lengths or position are inconsistent.
    #[error("the path is malformed")]
    Path,
    /// A host is not IPv4, IPv6 or a service.
    #[error("unknown address type")]
    AddressType,
    /// A length field disagrees with the bytes that are there.
    #[error("a length field is wrong")]
    Length,
    /// The packet carries another protocol or kind of message.
    #[error("unexpected protocol")]
    Protocol,
    /// A field holds a value that its protocol forbids.
    #[error("a field is out of range")]
    Field,
    /// The authenticator does not match.
    #[error("the authenticator is wrong")]
    Authenticator,
}
