//! Proving a new key on a connection that is open.
//!
//! When a domain replaces all its keys, new handshakes would cut every connection in it just when
//! most has to be said. So a member signs a value from the connection's TLS exporter instead.
//! Whoever holds only the old key cannot, and a proof is worthless on any other connection.

use prost::Message;
use quinn_proto::Side;
use tessa_proto::proto::crypto::v1::SignedMessage;
use tessa_proto::tessa::NewKey;
use tessa_proto::tessa::envelope::Body;
use tessa_trust::{Chain, Signed, Signer};

use super::connection::{Broken, Connection};

/// The exporter's label, and the first part of what is signed.
const PURPOSE: &[u8] = b"EXPORTER-tessa new key 1";

/// Each costs a signature check. A far end that needs more must connect again.
const MAX_NEW_KEYS: u8 = 16;

impl Connection {
    /// Tells the far end to know us by `signer`'s key.
    pub fn prove_key(&mut self, signer: &Signer) -> Result<(), Broken> {
        let (binding, chain) = (self.binding(self.quic.side())?, signer.chain());
        let proof = signer.sign(&[], &[PURPOSE, &binding], signer.validity().from);
        self.queue(Body::NewKey(NewKey {
            member: chain.member().raw().clone(),
            ca: chain.ca().raw().clone(),
            proof: proof.encode_to_vec().into(),
        }));
        Ok(())
    }

    /// The far end's new chain, if it holds the key. As in a handshake, the chain is not judged.
    pub fn check_key(&mut self, new: &NewKey) -> Result<Chain, Broken> {
        if self.new_keys == MAX_NEW_KEYS {
            return Err(Broken);
        }
        self.new_keys += 1;
        let chain = Chain::parse(&new.member, &new.ca).map_err(|_| Broken)?;
        let proof = SignedMessage::decode(&new.proof[..]).map_err(|_| Broken)?;
        let binding = self.binding(!self.quic.side())?;
        let signed = Signed::parse(&proof).map_err(|_| Broken)?;
        signed.verify(chain.key(), &[PURPOSE, &binding]).map_err(|_| Broken)?;
        Ok(chain)
    }

    fn binding(&self, prover: Side) -> Result<[u8; 32], Broken> {
        let (mut binding, context) = ([0; 32], [u8::from(prover.is_server())]);
        let session = self.quic.crypto_session();
        session.export_keying_material(&mut binding, PURPOSE, &context).map_err(|_| Broken)?;
        Ok(binding)
    }
}
