//! A host's key, and its member's word for it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use prost::Message;
use tessa_clock::Wall;
use tessa_proto::proto::crypto::v1::SignedMessage;
use tessa_trust::{FormatError, Signed, Signer, TrustError, TrustStore};
use tessa_wire::IsdAs;

use super::{HandshakeError, Peer, primitives};

/// Sets credentials apart from everything else that a member signs.
const PURPOSE: &[u8] = b"tessa session key 2";
/// How long a credential is good for.
const LIFETIME: Duration = Duration::from_secs(24 * 3600);

/// The key is made when the host starts, and never leaves its process. All endpoints share it, so
/// a peer checks one signature for all of their sessions.
pub(crate) struct HostKey {
    private: [u8; 32],
    /// This host, as others know it.
    own: Peer,
    credential: Vec<u8>,
}

impl HostKey {
    /// A key that is yet to be [`certified`](Self::certified).
    pub fn new(isd_as: IsdAs, host: SocketAddr) -> HostKey {
        let private = random();
        let own = Peer { isd_as, host, key: primitives::public_key(&private) };
        HostKey { private, own, credential: Vec::new() }
    }

    /// The same key, with the member's signature that it belongs to this address.
    pub fn certified(&self, signer: &Signer, now: Wall) -> HostKey {
        let signed = signer.sign(PURPOSE, &[&self.own.key, self.own.name().as_bytes()], now);
        HostKey { credential: signed.encode_to_vec(), ..*self }
    }

    /// The length of the signature in its credential.
    #[cfg(feature = "sim")]
    pub fn signature_len(&self) -> usize {
        parse(&self.credential).map_or(0, |it| it.signature.len())
    }

    /// The body of a renewal.
    pub fn renewal(&self) -> Vec<u8> {
        [&self.own.key[..], &self.credential].concat()
    }
}

/// What one endpoint shows in a handshake.
#[derive(Clone)]
pub(crate) struct Identity {
    pub host: Arc<HostKey>,
    /// New each time that an endpoint opens.
    pub(super) incarnation: u64,
    /// Whether the incarnation's upper half names the host's machine.
    pub(super) is_placed: bool,
    pub answers_calls: bool,
}

impl Identity {
    pub fn new(host: Arc<HostKey>, machine: Option<u32>, answers_calls: bool) -> Identity {
        let [upper, lower] = [random(), random()].map(u32::from_be_bytes);
        let incarnation = u64::from(machine.unwrap_or(upper)) << 32 | u64::from(lower);
        Identity { host, incarnation, is_placed: machine.is_some(), answers_calls }
    }

    pub(super) fn private_key(&self) -> &[u8] {
        &self.host.private
    }

    pub(super) fn credential(&self) -> &[u8] {
        &self.host.credential
    }
}

pub(super) fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    aws_lc_rs::rand::fill(&mut bytes).expect("the system has a random source");
    bytes
}

/// Reads a credential, and checks nothing.
pub(super) fn parse(credential: &[u8]) -> Result<SignedMessage, HandshakeError> {
    SignedMessage::decode(credential).map_err(|error| malformed(error.into()))
}

/// Checks that `peer`'s member, or that host by its grant, has signed that its key belongs to it.
pub(super) fn check(
    credential: &SignedMessage,
    peer: &Peer,
    trust: &TrustStore,
    now: Wall,
) -> Result<Signed, HandshakeError> {
    let name = peer.name();
    let signed =
        trust.verify_for_host(peer.host.ip(), credential, &[&peer.key, name.as_bytes()], now)?;
    if signed.body != PURPOSE {
        Err(malformed(FormatError::Rule("a credential names its purpose")))
    } else if signed.isd_as != peer.isd_as {
        Err(HandshakeError::OtherMember(signed.isd_as))
    } else {
        Ok(signed)
    }
}

/// Until when a credential that has passed [`check`] holds, unless trust is lost sooner.
pub(super) fn good_until(
    credential: &Signed,
    peer: &Peer,
    trust: &TrustStore,
    now: Wall,
) -> Result<Wall, HandshakeError> {
    let end = credential.timestamp + LIFETIME;
    if end < now {
        return Err(HandshakeError::Expired(end));
    }
    Ok(trust.host_trusted_until(peer.host.ip(), credential, now)?.min(end))
}

fn malformed(error: FormatError) -> HandshakeError {
    HandshakeError::Untrusted(TrustError::Format(error))
}
