//! A member's certificate with its CA's.

use tessa_wire::IsdAs;

use crate::asn1::Cursor;
use crate::error::{FormatError, require};
use crate::{Certificate, Kind, MaterialId, PublicKey, Validity};

/// A member's certificate and its CA's, which fit together. Their signatures are checked by a
/// [`TrustStore`](crate::TrustStore). Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chain {
    isd_as: IsdAs,
    id: MaterialId,
    member: Certificate,
    ca: Certificate,
}

impl Chain {
    /// Reads the two DER certificates.
    pub fn parse(member: &[u8], ca: &[u8]) -> Result<Chain, FormatError> {
        Chain::new(Certificate::parse(member)?, Certificate::parse(ca)?)
    }

    /// Joins the two certificates.
    pub fn new(member: Certificate, ca: Certificate) -> Result<Chain, FormatError> {
        let (Kind::Member, Some(isd_as), Kind::Ca, Some(issuer)) =
            (member.kind(), member.isd_as(), ca.kind(), ca.isd_as())
        else {
            return Err(FormatError::Rule("a chain is a cp-as and then a cp-ca certificate"));
        };
        require(isd_as.isd() == issuer.isd(), "the chain's CA is in another domain")?;
        let covered = ca.validity().covers(member.validity());
        require(covered, "the CA's certificate does not span the member's")?;
        Ok(Chain { isd_as, id: MaterialId::of([member.signed(), ca.signed()]), member, ca })
    }

    /// The id that a chain of these two would have. Only the member's envelope is read.
    pub(crate) fn id_of(member: &[u8], ca: &Certificate) -> Result<MaterialId, FormatError> {
        Ok(MaterialId::of([Cursor::sequence(member)?.whole()?, ca.signed()]))
    }

    /// Whose it is.
    pub fn isd_as(&self) -> IsdAs {
        self.isd_as
    }

    /// The member's certificate.
    pub fn member(&self) -> &Certificate {
        &self.member
    }

    /// The CA's certificate.
    pub fn ca(&self) -> &Certificate {
        &self.ca
    }

    /// The member's key.
    pub fn key(&self) -> &PublicKey {
        self.member.key()
    }

    /// How signed messages name that key.
    pub fn key_id(&self) -> &[u8] {
        self.member.key_id()
    }

    /// When both certificates are valid.
    pub fn validity(&self) -> Validity {
        self.member.validity()
    }

    /// Its id as trust material.
    pub fn id(&self) -> MaterialId {
        self.id
    }

    /// The same chain around `ca`, an equal certificate that other chains share.
    pub(crate) fn sharing(self, ca: &Certificate) -> Chain {
        Chain { ca: ca.clone(), ..self }
    }
}
