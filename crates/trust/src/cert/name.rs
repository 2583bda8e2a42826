//! The parts of a distinguished name that SCION reads.

use der::asn1::ObjectIdentifier;
use tessa_wire::IsdAs;

use super::Kind;
use crate::asn1::{self, Cursor, SEQUENCE, SET, UTF8_STRING, oid};
use crate::error::FormatError;

const COMMON_NAME: ObjectIdentifier = oid("2.5.4.3");
const ISD_AS: ObjectIdentifier = oid("1.3.6.1.4.1.55324.1.2.1");

#[derive(Default)]
pub struct Name<'a> {
    pub common: &'a str,
    pub isd_as: Option<IsdAs>,
}

impl<'a> Name<'a> {
    pub fn parse(der: &'a [u8]) -> Result<Name<'a>, FormatError> {
        let (mut name, mut sets) = (Name::default(), Cursor::sequence(der)?);
        while !sets.is_empty() {
            let mut set = sets.enter(SET)?;
            while !set.is_empty() {
                let mut attribute = set.enter(SEQUENCE)?;
                match attribute.read()? {
                    COMMON_NAME => name.common = attribute.text().unwrap_or_default(),
                    ISD_AS if name.isd_as.is_none() => {
                        name.isd_as = Some(canonical(attribute.text()?)?);
                    }
                    ISD_AS => return Err(FormatError::Rule("a name has two ISD-AS numbers")),
                    _ => {}
                }
            }
        }
        Ok(name)
    }

    /// The name that we give a member's certificate of this kind.
    pub fn encode(isd_as: IsdAs, kind: Kind) -> Vec<u8> {
        let attribute = |id, text: String| {
            let pair = asn1::sequence(&[&asn1::encode(id), &asn1::wrap(UTF8_STRING, [text])]);
            asn1::wrap(SET, [pair])
        };
        asn1::sequence(&[
            &attribute(COMMON_NAME, format!("{isd_as} {kind}")),
            &attribute(ISD_AS, isd_as.to_string()),
        ])
    }
}

fn canonical(text: &str) -> Result<IsdAs, FormatError> {
    let isd_as = text.parse::<IsdAs>().ok();
    isd_as
        .filter(|isd_as| !isd_as.is_wildcard() && isd_as.to_string() == text)
        .ok_or(FormatError::Rule("a name's ISD-AS is a wildcard or not in canonical form"))
}
