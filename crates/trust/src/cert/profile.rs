//! The extensions that tell the kinds of certificate apart, read and written.

use der::asn1::ObjectIdentifier;
use tessa_wire::IsdAs;

use crate::Kind;
use crate::asn1::{self, BIT_STRING, BOOLEAN, Cursor, INTEGER, OCTET_STRING, SEQUENCE, oid};
use crate::error::{FormatError, require};

const KEY_ID: ObjectIdentifier = oid("2.5.29.14");
const KEY_USAGE: ObjectIdentifier = oid("2.5.29.15");
const ALTERNATIVE_NAMES: ObjectIdentifier = oid("2.5.29.17");
const CONSTRAINTS: ObjectIdentifier = oid("2.5.29.19");
const ISSUER_KEY_ID: ObjectIdentifier = oid("2.5.29.35");
const PURPOSES: ObjectIdentifier = oid("2.5.29.37");

const SENSITIVE: ObjectIdentifier = oid("1.3.6.1.4.1.55324.1.3.1");
const REGULAR: ObjectIdentifier = oid("1.3.6.1.4.1.55324.1.3.2");
const ROOT: ObjectIdentifier = oid("1.3.6.1.4.1.55324.1.3.3");
const TLS_SERVER: ObjectIdentifier = oid("1.3.6.1.5.5.7.3.1");
const TLS_CLIENT: ObjectIdentifier = oid("1.3.6.1.5.5.7.3.2");
const TIME_STAMPING: ObjectIdentifier = oid("1.3.6.1.5.5.7.3.8");

const SIGNS_DATA: u8 = 0x80;
const SIGNS_CERTIFICATES: u8 = 0x04;
/// The tag of the key identifier inside the issuer's.
const IMPLICIT_0: u8 = 0x80;

impl Kind {
    /// Whether it votes on TRC updates.
    pub fn votes(self) -> bool {
        matches!(self, Kind::Sensitive | Kind::Regular)
    }

    /// How many CAs may stand below it, if it certifies at all.
    fn path_length(self) -> Option<u8> {
        match self {
            Kind::Root => Some(1),
            Kind::Ca => Some(0),
            _ => None,
        }
    }

    fn key_usage(self) -> u8 {
        match self {
            Kind::Sensitive | Kind::Regular => 0,
            Kind::Root | Kind::Ca => SIGNS_CERTIFICATES,
            Kind::Member => SIGNS_DATA,
        }
    }

    /// The extensions of a certificate of this kind. A self-signed one names no issuer's key.
    pub(super) fn extensions(self, key_id: &[u8], issuer_key_id: Option<&[u8]>) -> Vec<u8> {
        let mut all = Vec::new();
        let mut add = |id, critical: bool, value: Vec<u8>| {
            let flag = if critical { asn1::encode(true) } else { Vec::new() };
            let value = asn1::wrap(OCTET_STRING, [value]);
            all.push(asn1::sequence(&[&asn1::encode(id), &flag, &value]));
        };
        if let usage @ 1.. = self.key_usage() {
            add(KEY_USAGE, true, asn1::wrap(BIT_STRING, [[usage.trailing_zeros() as u8, usage]]));
        }
        if let Some(length) = self.path_length() {
            add(CONSTRAINTS, true, asn1::sequence(&[&asn1::encode(true), &asn1::encode(length)]));
        }
        let purposes: &[ObjectIdentifier] = match self {
            Kind::Sensitive => &[TIME_STAMPING, SENSITIVE],
            Kind::Regular => &[TIME_STAMPING, REGULAR],
            Kind::Root => &[TIME_STAMPING, ROOT],
            Kind::Ca => &[],
            Kind::Member => &[TLS_SERVER, TLS_CLIENT, TIME_STAMPING],
        };
        if !purposes.is_empty() {
            add(PURPOSES, false, asn1::wrap(SEQUENCE, purposes.iter().copied().map(asn1::encode)));
        }
        add(KEY_ID, false, asn1::wrap(OCTET_STRING, [key_id]));
        if let Some(id) = issuer_key_id {
            add(ISSUER_KEY_ID, false, asn1::sequence(&[&asn1::wrap(IMPLICIT_0, [id])]));
        }
        asn1::wrap(SEQUENCE, all)
    }
}

#[derive(Default)]
pub(super) struct Extensions<'a> {
    pub key_id: &'a [u8],
    pub issuer_key_id: Option<&'a [u8]>,
    pub names_issuers_certificate: bool,
    key_usage: u8,
    purposes: Vec<ObjectIdentifier>,
    is_ca: bool,
    /// Set only by critical constraints.
    path_length: Option<u8>,
}

impl<'a> Extensions<'a> {
    pub fn parse(mut list: Cursor<'a>) -> Result<Extensions<'a>, FormatError> {
        let (mut found, mut seen) = (Extensions::default(), Vec::new());
        while !list.is_empty() {
            let mut extension = list.enter(SEQUENCE)?;
            let id: ObjectIdentifier = extension.read()?;
            require(!seen.contains(&id), "a certificate extension is repeated")?;
            seen.push(id);
            let critical = extension.next_is(BOOLEAN) && extension.read()?;
            let mut value = extension.enter(OCTET_STRING)?;
            match id {
                KEY_ID if !critical => found.key_id = value.enter(OCTET_STRING)?.0,
                ISSUER_KEY_ID if !critical => {
                    let mut fields = value.enter(SEQUENCE)?;
                    found.issuer_key_id = fields.optional(IMPLICIT_0)?.map(|id| id.0);
                    found.names_issuers_certificate = !fields.is_empty();
                }
                KEY_USAGE => {
                    found.key_usage = value.enter(BIT_STRING)?.0.get(1).copied().unwrap_or(0);
                }
                PURPOSES => found.purposes = value.list(SEQUENCE, Cursor::read)?,
                CONSTRAINTS => {
                    let mut fields = value.enter(SEQUENCE)?;
                    found.is_ca = fields.next_is(BOOLEAN) && fields.read()?;
                    if found.is_ca && critical && fields.next_is(INTEGER) {
                        found.path_length = Some(fields.read()?);
                    }
                }
                ALTERNATIVE_NAMES => {}
                _ => require(!critical, "a critical certificate extension is not understood")?,
            }
        }
        Ok(found)
    }

    /// The kind that the certificate claims to be, if it keeps that kind's rules.
    pub fn kind(&self, subject: Option<IsdAs>, issuer: Option<IsdAs>) -> Result<Kind, FormatError> {
        let has = |purpose| self.purposes.contains(&purpose);
        let kind = match (has(SENSITIVE), has(REGULAR), has(ROOT)) {
            (true, false, false) => Kind::Sensitive,
            (false, true, false) => Kind::Regular,
            (false, false, true) => Kind::Root,
            (false, false, false) if self.key_usage & SIGNS_CERTIFICATES != 0 => Kind::Ca,
            (false, false, false) => Kind::Member,
            _ => return Err(FormatError::Rule("the certificate claims more than one role")),
        };
        let certifies = kind.path_length().is_some();
        let rules = [
            (!self.key_id.is_empty(), "it has no subject key identifier"),
            (
                self.key_usage & (SIGNS_DATA | SIGNS_CERTIFICATES) == kind.key_usage(),
                "its key usage is wrong",
            ),
            (
                self.is_ca == certifies && self.path_length == kind.path_length(),
                "its basic constraints are wrong",
            ),
            (certifies || has(TIME_STAMPING), "it lacks the time-stamping purpose"),
            (kind == Kind::Member || !(has(TLS_SERVER) || has(TLS_CLIENT)), "it is marked for TLS"),
            (kind.votes() || subject.and(issuer).is_some(), "its subject or issuer has no ISD-AS"),
            (
                match kind {
                    Kind::Ca | Kind::Member => self.issuer_key_id.is_some(),
                    _ => self.issuer_key_id.is_none_or(|id| id == self.key_id),
                },
                "its authority key identifier is wrong",
            ),
        ];
        match rules.into_iter().find(|(holds, _)| !holds) {
            Some((_, broken)) => Err(FormatError::Profile(kind, broken)),
            None => Ok(kind),
        }
    }
}
