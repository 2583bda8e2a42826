//! What link states and withdrawals share: a body, signed by one member.

use bytes::Bytes;
use prost::Message;
use tessa_clock::Wall;
use tessa_proto::proto::crypto::v1::SignedMessage;
use tessa_trust::{Signed, Signer};

use crate::segment::{Malformed, exactly};

const MAX_BYTES: usize = 64 * 1024;

/// An encoded `SignedMessage` and its parts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Statement {
    pub raw: Bytes,
    pub signed: Signed,
    /// The associated data, which names the kind of statement.
    pub kind: &'static [u8],
}

impl Statement {
    pub fn sign(signer: &Signer, kind: &'static [u8], body: &impl Message, now: Wall) -> Vec<u8> {
        signer.sign(&body.encode_to_vec(), &[kind], now).encode_to_vec()
    }

    pub fn decode<Body: Message + Default>(
        kind: &'static [u8],
        bytes: &[u8],
    ) -> Result<(Statement, Body), Malformed> {
        if bytes.len() > MAX_BYTES {
            return Err(Malformed::TooLarge);
        }
        let raw = Bytes::copy_from_slice(bytes);
        let [header_and_body, signature] = exactly(&raw)?.map(|part| raw.slice_ref(part));
        let signed = Signed::parse(&SignedMessage { header_and_body, signature });
        let signed = signed.map_err(|_| Malformed::Encoding)?;
        let body = Body::decode(signed.body.clone()).map_err(|_| Malformed::Encoding)?;
        Ok((Statement { raw, signed, kind }, body))
    }
}
