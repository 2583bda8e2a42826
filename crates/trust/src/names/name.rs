//! A name as people write it.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use super::{BadBic, Bic};

const MAX_SERVICE_LEN: usize = 32;

/// A service of a bank: `payments@BANKDEFF`. Case does not matter. Cheap to clone.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Name {
    /// Whose it is.
    pub bic: Bic,
    service: Arc<str>,
}

/// Text that is not a name.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BadName {
    /// What precedes the `@` is wrong, or there is none.
    #[error(
        "{0:?} is not a name such as payments@BANKDEFF: its service has 1 to {MAX_SERVICE_LEN} letters, digits, '.', '_' or '-'"
    )]
    Service(String),
    /// What follows it is.
    #[error(transparent)]
    Bic(#[from] BadBic),
}

impl FromStr for Name {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Name, BadName> {
        let is_service = |it: &str| {
            (1..=MAX_SERVICE_LEN).contains(&it.len())
                && it.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte))
        };
        let parts = text.trim().split_once('@').filter(|(service, _)| is_service(service));
        let (service, bic) = parts.ok_or_else(|| BadName::Service(text.to_owned()))?;
        Ok(Name { bic: bic.parse()?, service: service.to_ascii_lowercase().into() })
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.service, self.bic)
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn case_blanks_and_a_head_offices_branch_code_do_not_matter() {
        for text in ["pay@BANKDEFF", " Pay@bankdeff\n", "PAY@BANKDEFFXXX"] {
            assert_eq!(text.parse::<Name>().unwrap().to_string(), "pay@BANKDEFF");
        }
        assert_eq!("a@BANKDXXX".parse::<Name>().unwrap().to_string(), "a@BANKDXXX");
        assert_ne!("pay@BANKDEFF500".parse::<Name>(), "pay@BANKDEFF".parse());
        for text in
            ["", "BANKDEFF", "@BANKDEFF", "a b@BANKDEFF", "a@BANK12FF", "a@BANKDEF", "a@BÄNKDEF"]
        {
            assert!(text.parse::<Name>().is_err(), "{text}");
        }
    }
}
