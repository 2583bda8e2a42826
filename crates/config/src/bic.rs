//! A bank's code.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// The branch code of a head office, which may be left out (ISO 9362).
const HEAD_OFFICE: &str = "XXX";

/// A business identifier code, such as `BANKDEFF` or `BANKDEFF500`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Bic([u8; 11]);

/// Text that is not a BIC.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error(
    "{0:?} is not a BIC such as BANKDEFF: 8 or 11 letters and digits, of which the fifth and sixth are a country's letters"
)]
pub struct BadBic(pub String);

impl Bic {
    /// All 11 characters, in upper case.
    pub fn in_full(&self) -> &str {
        str::from_utf8(&self.0).expect("a BIC is ASCII")
    }
}

impl FromStr for Bic {
    type Err = BadBic;

    fn from_str(text: &str) -> Result<Bic, BadBic> {
        let (given, mut bic) = (text.trim().as_bytes(), [b'X'; 11]);
        if !(matches!(given.len(), 8 | 11)
            && given.iter().all(u8::is_ascii_alphanumeric)
            && given[4..6].iter().all(u8::is_ascii_alphabetic))
        {
            return Err(BadBic(text.to_owned()));
        }
        bic[..given.len()].copy_from_slice(given);
        bic.make_ascii_uppercase();
        Ok(Bic(bic))
    }
}

impl TryFrom<String> for Bic {
    type Error = BadBic;

    fn try_from(text: String) -> Result<Bic, BadBic> {
        text.parse()
    }
}

impl From<Bic> for String {
    fn from(bic: Bic) -> String {
        bic.to_string()
    }
}

impl fmt::Display for Bic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.in_full().strip_suffix(HEAD_OFFICE).unwrap_or(self.in_full()))
    }
}

impl fmt::Debug for Bic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
