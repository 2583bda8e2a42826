//! Signatures that are checked long afterwards, with nothing but TRCs.

use std::time::Duration;

use prost::Message;
use tessa_clock::Wall;
use tessa_proto::proto::crypto::v1::SignedMessage;

use crate::asn1::Cursor;
use crate::error::require;
use crate::{
    BACKDATE, CHANGEOVER, Chain, FormatError, Grant, PublicKey, Signed, Signer, Trc, TrustError,
    TrustStore,
};

/// Keeps such a signature from meaning anything else, and carries the version.
const CONTEXT: &[u8] = b"tessa attestation 1";

/// A signature on a statement that is kept beside it. It is a signed message whose body is the signer's two
/// certificates, so it has all that leads from a root to its key. Its fields are only claims until it is verified.
#[derive(Clone, Debug)]
pub struct Attestation {
    signed: Signed,
    chain: Chain,
    grant: Option<Grant>,
}

impl Attestation {
    /// The bytes of one. The joined `statement` must say what kind it is.
    pub fn sign(signer: &Signer, statement: &[&[u8]], now: Wall) -> Vec<u8> {
        let chain = [&signer.chain().member().raw()[..], signer.chain().ca().raw()].concat();
        signer.sign(&chain, &[&[CONTEXT], statement].concat(), now).encode_to_vec()
    }

    /// Reads those bytes, and no other encoding of them.
    pub fn parse(raw: &[u8]) -> Result<Attestation, FormatError> {
        let message = SignedMessage::decode(raw)?;
        require(message.encode_to_vec() == raw, "the signature is not encoded as it was made")?;
        let signed = Signed::parse(&message)?;
        let mut certificates = Cursor(&signed.body);
        let chain = Chain::parse(certificates.whole()?, certificates.whole()?)?;
        certificates.finish()?;
        let is_named = (signed.isd_as, &signed.key_id[..]) == (chain.isd_as(), chain.key_id());
        require(is_named, "the signature names another key than its certificate has")?;
        let grant = (!signed.metadata.is_empty()).then(|| Grant::parse(&signed.metadata));
        Ok(Attestation { grant: grant.transpose()?, signed, chain })
    }

    /// Who signed, and when by the signer's own word.
    pub fn signed(&self) -> &Signed {
        &self.signed
    }

    /// The key that the member's certificate is for.
    pub fn member_key(&self) -> &PublicKey {
        self.chain.key()
    }

    /// The grant, if a host's own key has signed.
    pub fn grant(&self) -> Option<&Grant> {
        self.grant.as_ref()
    }

    /// Checks that it is for the joined `statement`, by a key that could sign for its member at its time.
    ///
    /// The `trcs` may be of any domain and age. The oldest of each base is taken on the caller's word, and the rest
    /// must verify as its updates. No revocation or ban is known here.
    pub fn verify(&self, statement: &[&[u8]], trcs: &[Trc]) -> Result<(), TrustError> {
        let (member, then) = (self.signed.isd_as, self.signed.timestamp);
        let mut key = self.chain.key();
        if let Some(grant) = &self.grant {
            grant.verify(member, key)?;
            grant.covers(grant.ip, then)?;
            key = &grant.key;
        }
        self.signed.verify(key, &[&[CONTEXT], statement].concat())?;

        let mut own = Vec::from_iter(trcs.iter().filter(|it| it.id().isd == member.isd()).cloned());
        own.sort_by_key(Trc::id);
        let mut judged = Err(TrustError::UnknownDomain(member.isd()));
        for line in own.chunk_by(|a, b| a.id().base == b.id().base).rev() {
            let mut store = TrustStore::new();
            store.install(line, then)?;
            judged = store.verify_chain(&self.chain, then);
            // A trust reset ends every earlier base once it is built, which is at most so long after its start.
            let (oldest, start) = (line[0].id(), line[0].payload().validity.from);
            let backdate = if oldest.serial == oldest.base { BACKDATE } else { Duration::ZERO };
            if judged.is_ok() || start + backdate + CHANGEOVER < then {
                break;
            }
        }
        judged
    }
}
