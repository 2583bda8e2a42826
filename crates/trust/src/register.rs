//! The members that a CA certifies, and their keys.

use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use tessa_wire::IsdAs;

use crate::PublicKey;

/// The members that a CA keeps certified.
pub type Register = BTreeMap<IsdAs, Enrolment>;

/// One member's entry in a CA's register.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Enrolment {
    /// The key to certify, followed by those that will replace it.
    pub keys: Vec<PublicKey>,
    /// This CA's place in line: 0 renews, and the others step in one by one if it does not.
    pub rank: u8,
    /// How long a certificate is valid from when it is issued.
    pub lifetime_s: u32,
}

impl Enrolment {
    /// Three days, the most that SCION recommends.
    pub const DEFAULT_LIFETIME_S: u32 = 3 * 86_400;

    /// Moves on to the next key. Returns false, and changes nothing, if none is enrolled.
    pub fn retire_key(&mut self) -> bool {
        let has_next = self.keys.len() > 1;
        if has_next {
            self.keys.remove(0);
        }
        has_next
    }
}

/// The SubjectPublicKeyInfo in base64.
impl Serialize for PublicKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&STANDARD.encode(self.spki()))
    }
}

impl<'de> Deserialize<'de> for PublicKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<PublicKey, D::Error> {
        let spki =
            STANDARD.decode(String::deserialize(deserializer)?).map_err(de::Error::custom)?;
        PublicKey::from_spki(&spki.into()).map_err(de::Error::custom)
    }
}
