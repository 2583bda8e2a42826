//! Reads trust material, without parsing again what a store holds.

use prost::Message;
use tessa_proto::tessa::trust::{Batch, Issued};

use crate::material::MAX_PIECES;
use crate::{Certificate, Chain, Decision, FormatError, Material, Roster, Trc, TrustStore};

impl Material {
    /// Reads what [`Material::encode`] wrote.
    pub fn decode(raw: &[u8]) -> Result<Material, FormatError> {
        Material::decode_beside(raw, &TrustStore::new())
    }

    /// The same, without parsing again what `held` has.
    pub fn decode_beside(raw: &[u8], held: &TrustStore) -> Result<Material, FormatError> {
        let first = Material::unpack(&Batch::decode(raw)?, held).into_iter().next();
        first.unwrap_or(Err(FormatError::Rule("the trust record is empty")))
    }

    /// The pieces of a batch, up to the first that cannot be read. A process hears of each from
    /// several others, so the TRCs and certificates that `held` has are not parsed again.
    pub fn unpack(batch: &Batch, held: &TrustStore) -> Vec<Result<Material, FormatError>> {
        let trcs = batch.trcs.iter().map(|raw| {
            held.parsed_trc(raw).cloned().map_or_else(|| Trc::parse(raw), Ok).map(Material::Trc)
        });
        let [decisions, revoked_hosts] = [&batch.decisions, &batch.revoked_hosts]
            .map(|list| list.iter().map(|raw| Decision::parse(raw).map(Material::Decision)));
        let rosters = batch.rosters.iter().map(|raw| Roster::parse(raw).map(Material::Roster));
        let chains = batch.issued.iter().flat_map(|Issued { ca, members }| {
            let ca = held.parsed_ca(ca).cloned().map_or_else(|| Certificate::parse(ca), Ok);
            members.iter().map(move |raw| {
                let ca = ca.clone()?;
                match held.piece(Chain::id_of(raw, &ca)?) {
                    Some(piece) => Ok(piece.clone()),
                    None => Chain::new(Certificate::parse(raw)?, ca).map(Material::Chain),
                }
            })
        });
        let mut is_whole = true;
        let pieces = trcs
            .chain(rosters)
            .chain(decisions)
            .chain(chains)
            .chain(revoked_hosts)
            .take(MAX_PIECES);
        pieces.take_while(|piece| std::mem::replace(&mut is_whole, piece.is_ok())).collect()
    }
}
