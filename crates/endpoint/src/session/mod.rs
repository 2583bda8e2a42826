//! Session keys, from a Noise IX handshake between host keys that members have signed.
//!
//! The handshake takes one round trip. The welcome proves the receiver's key; the sender's key is
//! proved by its first sealed packet, and nothing is delivered before that.

mod authority;
mod identity;
#[allow(unsafe_code)]
mod key;
mod primitives;

use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::digest::{SHA256, digest};
use bytes::{Buf, BufMut};
use snow::{Builder, HandshakeState};
use tessa_clock::Wall;
use tessa_trust::{TrustError, TrustStore};
use tessa_wire::IsdAs;

pub(crate) use self::authority::{Authorities, Authority, Peer};
use self::identity::random;
pub(crate) use self::identity::{HostKey, Identity};
pub(crate) use self::key::{Key, TAG_LEN};
use self::primitives::Resolver;
use crate::{Address, EndpointId};

const PATTERN: &str = "Noise_IX_25519_AESGCM_SHA256";
const PROLOGUE: &[u8] = b"tessa session 2";
/// The longest handshake message.
const MAX_LEN: usize = 768;
/// The two endpoints' numbers and the replaced session, which precede the Noise message.
const HELLO_HEAD: usize = 12;
/// The flag of a peer that takes [a name](crate::named::label) off a label.
const READS_NAMES: u8 = 8;
/// The flags, the time and the incarnation, which precede the credential in a welcome.
const WELCOME_HEAD: usize = 13;

/// A session's keys, as one side sees them.
pub(crate) struct Keys {
    pub sealing: Key,
    pub opening: Key,
}

/// Why a handshake message was not accepted.
#[derive(Debug, thiserror::Error)]
pub(crate) enum HandshakeError {
    #[error("the handshake message is damaged")]
    Damaged,
    #[error("its key is signed by {0}")]
    OtherMember(IsdAs),
    #[error("its credential ran out at {0}")]
    Expired(Wall),
    #[error(transparent)]
    Untrusted(#[from] TrustError),
}

impl From<snow::Error> for HandshakeError {
    fn from(_: snow::Error) -> HandshakeError {
        HandshakeError::Damaged
    }
}

/// The sender's side of a handshake.
pub(crate) struct Opening {
    state: HandshakeState,
    hello: Vec<u8>,
    /// What makes that state again, since the library cannot copy one.
    own: Identity,
    resolver: Resolver,
}

/// What a receiver can say of the session that a hello asks about.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Memory {
    pub knows_replaced: bool,
    /// For so long at least, it has been the only host at its address and has forgotten no session.
    pub unbroken_for: Duration,
}

/// A verified welcome.
pub(crate) struct Welcome {
    pub keys: Keys,
    pub authority: Arc<Authority>,
    /// New each time that the peer's endpoint opens.
    pub incarnation: u64,
    /// Differs between machines, if the peer tells it.
    pub machine: Option<u32>,
    pub answers_calls: bool,
    pub reads_names: bool,
    pub memory: Memory,
}

impl Opening {
    pub fn new(own: &Identity, from: EndpointId, to: EndpointId, replaces: Option<u64>) -> Opening {
        let mut hello = Vec::with_capacity(MAX_LEN);
        hello.put_u16(from);
        hello.put_u16(to);
        hello.put_u64(replaces.unwrap_or(0));
        Opening::of(own.clone(), Resolver { ephemeral: random() }, hello)
    }

    /// `hello` holds only its head.
    fn of(own: Identity, resolver: Resolver, mut hello: Vec<u8>) -> Opening {
        let mut start = || {
            let mut state = handshake(&own, resolver, &hello, true)?;
            write(&mut state, own.credential(), &mut hello).map(|()| state)
        };
        let state = start().expect("a first handshake message depends on no outside input");
        Opening { state, hello, own, resolver }
    }

    pub fn hello(&self) -> &[u8] {
        &self.hello
    }

    /// Whether its hello has this credential.
    pub fn shows(&self, own: &Identity) -> bool {
        self.own.credential() == own.credential()
    }

    pub fn session(&self) -> u64 {
        session_of(&self.hello)
    }

    /// Reads `peer`'s welcome. After one that fails, it can still take the real one: whoever has seen the hello can forge one.
    pub fn finish(
        &mut self,
        welcome: &[u8],
        peer: Address,
        (authorities, trust): (&mut Authorities, &TrustStore),
        now: Wall,
    ) -> Result<Welcome, HandshakeError> {
        let mut payload = [0; MAX_LEN];
        let len = self.state.read_message(welcome, &mut payload)?;
        let (mut head, credential) =
            payload[..len].split_at_checked(WELCOME_HEAD).unwrap_or((&[0; WELCOME_HEAD], &[]));
        let flags = head.get_u8();
        let knows_replaced = flags & 1 == 1;
        let memory =
            Memory { knows_replaced, unbroken_for: Duration::from_millis(head.get_u32().into()) };
        let admit = |peer| authorities.admit(peer, credential, trust, now);
        let authority = peer_of(&self.state, peer).and_then(admit).inspect_err(|_| {
            *self = Opening::of(self.own.clone(), self.resolver, self.hello[..HELLO_HEAD].to_vec());
        })?;
        let (sealing, opening) = self.state.dangerously_get_raw_split();
        let keys = Keys { sealing: Key::new(&sealing), opening: Key::new(&opening) };
        let incarnation = head.get_u64();
        let machine = (flags & 2 == 2).then_some((incarnation >> 32) as u32);
        let (answers_calls, reads_names) = (flags & 4 == 4, flags & READS_NAMES != 0);
        Ok(Welcome { keys, authority, incarnation, machine, answers_calls, reads_names, memory })
    }
}

/// A received hello, not yet verified.
pub(crate) struct Hello<'a> {
    pub from: EndpointId,
    pub to: EndpointId,
    /// A session that the sender wants to know about, or 0.
    pub replaces: u64,
    bytes: &'a [u8],
}

impl<'a> Hello<'a> {
    pub fn parse(bytes: &'a [u8]) -> Option<Hello<'a>> {
        let mut head = bytes.get(..HELLO_HEAD).filter(|_| bytes.len() <= MAX_LEN)?;
        Some(Hello { from: head.get_u16(), to: head.get_u16(), replaces: head.get_u64(), bytes })
    }

    pub fn session(&self) -> u64 {
        session_of(self.bytes)
    }

    /// Checks that the hello shows `peer`'s credential. Returns the keys, its authority and the welcome.
    pub fn answer(
        &self,
        own: &Identity,
        peer: Address,
        memory: Memory,
        (authorities, trust): (&mut Authorities, &TrustStore),
        now: Wall,
    ) -> Result<(Keys, Arc<Authority>, Vec<u8>), HandshakeError> {
        let (head, message) = self.bytes.split_at(HELLO_HEAD);
        let mut state = handshake(own, Resolver { ephemeral: random() }, head, false)?;
        let mut credential = [0; MAX_LEN];
        let len = state.read_message(message, &mut credential)?;
        let authority =
            authorities.admit(peer_of(&state, peer)?, &credential[..len], trust, now)?;
        let flags = u8::from(memory.knows_replaced)
            | u8::from(own.is_placed) << 1
            | u8::from(own.answers_calls) << 2
            | READS_NAMES;
        let (mut payload, mut welcome) = (vec![flags], Vec::new());
        payload.put_u32(millis(memory.unbroken_for));
        payload.put_u64(own.incarnation);
        payload.put_slice(own.credential());
        write(&mut state, &payload, &mut welcome)?;
        let (opening, sealing) = state.dangerously_get_raw_split();
        Ok((Keys { sealing: Key::new(&sealing), opening: Key::new(&opening) }, authority, welcome))
    }
}

/// Splits the body of a renewal into the host's key and its credential.
pub(crate) fn parse_renewal(body: &[u8]) -> Option<(&[u8; 32], &[u8])> {
    body.split_first_chunk().filter(|_| body.len() <= MAX_LEN)
}

fn peer_of(state: &HandshakeState, address: Address) -> Result<Peer, HandshakeError> {
    let key = state.get_remote_static().and_then(|key| key.try_into().ok());
    Ok(Peer {
        isd_as: address.isd_as,
        host: address.host,
        key: key.ok_or(HandshakeError::Damaged)?,
    })
}

/// A time as the wire has it: in whole milliseconds, and never more than it is.
pub(crate) fn millis(time: Duration) -> u32 {
    time.as_millis().try_into().unwrap_or(u32::MAX)
}

fn handshake(
    own: &Identity,
    resolver: Resolver,
    head: &[u8],
    initiator: bool,
) -> Result<HandshakeState, snow::Error> {
    let prologue = [PROLOGUE, head].concat();
    let builder = Builder::with_resolver(PATTERN.parse()?, Box::new(resolver))
        .local_private_key(own.private_key())?
        .prologue(&prologue)?;
    if initiator { builder.build_initiator() } else { builder.build_responder() }
}

fn write(state: &mut HandshakeState, payload: &[u8], out: &mut Vec<u8>) -> Result<(), snow::Error> {
    let mut message = [0; MAX_LEN - HELLO_HEAD];
    let len = state.write_message(payload, &mut message)?;
    out.extend_from_slice(&message[..len]);
    Ok(())
}

/// A session is named by its hello's hash, so a damaged or forged hello cannot take its place.
fn session_of(hello: &[u8]) -> u64 {
    digest(&SHA256, hello).as_ref().get_u64()
}
