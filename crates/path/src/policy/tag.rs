//! YAML reads a word that starts with `!` as a tag, and takes the value without it. So the sequence
//! `!1-ff00:0:110 0*`, meant as "not that network", would allow every path.

use serde_saphyr::granit_parser::Parser;

/// A tag in a text that has no use for any.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "\"!\" starts a YAML tag, and does not mean \"not\"; deny a network in the acl, as in \"- 3\""
)]
pub struct YamlTag {
    /// Its line, from 1.
    pub line: u64,
}

impl YamlTag {
    /// Fails on the first tag of `text`. Other mistakes are left to whatever reads the text next.
    pub fn refuse(text: &str) -> Result<(), YamlTag> {
        let mut events = Parser::new_from_str(text).map_while(Result::ok);
        match events.find(|(event, _)| event.tag().is_some()) {
            Some((_, span)) => {
                Err(YamlTag { line: span.tag_start().unwrap_or(span.start).line() as u64 })
            }
            None => Ok(()),
        }
    }
}
