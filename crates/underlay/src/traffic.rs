//! What an underlay counts.

/// Running totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Datagrams received.
    pub datagrams_received: u64,
    /// Bundles that could not be read, and pieces of packets whose other pieces never came.
    pub bundles_broken: u64,
    /// Datagrams sent.
    pub datagrams_sent: u64,
    /// The buffers that the kernel was given them in. Each costs it about the same, whatever it holds.
    pub trains_sent: u64,
    /// Packets in them.
    pub packets_sent: u64,
    /// Their bytes, without UDP and IP headers.
    pub bytes_sent: u64,
    /// Packets that the kernel refused to send, as when its buffer was full.
    pub packets_unsent: u64,
}

/// What [`Traffic`] counts as lost, at one socket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Losses {
    /// On the way in.
    pub bundles_broken: u64,
    /// On the way out.
    pub packets_unsent: u64,
}
