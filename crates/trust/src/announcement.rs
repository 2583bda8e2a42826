//! A member's own word on which of its keys it uses.
//!
//! It is signed by that key and needs no certificate, so only a CA that has the key in its register
//! can check it.

use bytes::Bytes;
use prost::Message;
use tessa_clock::Wall;
use tessa_proto::proto::crypto::v1::SignedMessage;
use tessa_wire::IsdAs;

use crate::{FormatError, PrivateKey, PublicKey, Signed, TrcId, signed};

const BODY: &[u8] = b"tessa key in use 1";
/// Twice what one with a P-521 key takes.
const MAX_BYTES: usize = 512;

/// "This member signs with this key", unverified.
#[derive(Clone, Debug)]
pub struct Announcement(Signed);

impl Announcement {
    /// The bytes of one by `key`, for a member whose latest TRC is `trc`.
    pub fn sign(member: IsdAs, key: &PrivateKey, trc: TrcId, now: Wall) -> Bytes {
        let name = signed::name_key(member, &key.public().id(), trc);
        signed::sign(key, &name, None, BODY, &[], now).encode_to_vec().into()
    }

    /// Reads what [`Announcement::sign`] gave.
    pub fn parse(bytes: &Bytes) -> Result<Announcement, FormatError> {
        let signed = Signed::parse(&SignedMessage::decode(bytes.clone())?)?;
        match signed.body == BODY && bytes.len() <= MAX_BYTES {
            true => Ok(Announcement(signed)),
            false => Err(FormatError::Rule("the message is no announcement of a key")),
        }
    }

    /// Whom it claims to speak for.
    pub fn member(&self) -> IsdAs {
        self.0.isd_as
    }

    /// When it claims to have been made.
    pub fn made_at(&self) -> Wall {
        self.0.timestamp
    }

    /// Whether `key` has signed it.
    pub fn is_by(&self, key: &PublicKey) -> bool {
        self.0.key_id == key.id()[..] && self.0.verify(key, &[]).is_ok()
    }
}
