//! The members that a CA certifies, and their keys.

use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use tessa_wire::IsdAs;

use crate::{Chain, FormatError, PublicKey};

/// The members that a CA keeps certified.
pub type Register = BTreeMap<IsdAs, Enrolment>;

/// One member's entry in a CA's register.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Enrolment {
    /// The key to certify, followed by those that will replace it.
    pub keys: Vec<PublicKey>,
    /// Keys that the member has left behind.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_keys: Vec<PublicKey>,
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
            self.former_keys.push(self.keys.remove(0));
        }
        has_next
    }

    /// Leaves behind the keys that are `revoked`, and those ahead of one that `chains` certify:
    /// another CA may have moved on.
    pub fn catch_up(&mut self, chains: &[Chain], revoked: impl Fn(&PublicKey) -> bool) {
        self.former_keys.extend(self.keys.extract_if(.., |key| revoked(key)));
        let in_use = self.keys.iter().rposition(|key| chains.iter().any(|c| c.key() == key));
        self.former_keys.extend(self.keys.drain(..in_use.unwrap_or(0)));
    }

    /// The member's newest chain, if this entry has never heard of its key. The entry is then from
    /// a backup, or its CA was not told.
    pub fn outdated_by<'a>(&self, chains: impl Iterator<Item = &'a Chain>) -> Option<&'a Chain> {
        let is_unknown = |chain: &&Chain| !self.keys.contains(chain.key());
        let chains = chains.filter(|chain| !self.former_keys.contains(chain.key()));
        chains.max_by_key(|chain| (chain.validity().from, is_unknown(chain))).filter(is_unknown)
    }
}

impl PublicKey {
    /// The SubjectPublicKeyInfo in base64.
    pub fn to_text(&self) -> String {
        STANDARD.encode(self.spki())
    }

    /// Reads what [`PublicKey::to_text`] wrote.
    pub fn from_text(text: &str) -> Result<PublicKey, FormatError> {
        let spki = STANDARD.decode(text).map_err(|_| FormatError::Rule("a key is in base64"))?;
        PublicKey::from_spki(&spki.into())
    }
}

impl Serialize for PublicKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&self.to_text())
    }
}

impl<'de> Deserialize<'de> for PublicKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<PublicKey, D::Error> {
        PublicKey::from_text(&String::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}
