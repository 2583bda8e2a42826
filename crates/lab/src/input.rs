//! Reading the YAML that people write, with errors that give the file, the line and a likely fix.

use std::fmt;
use std::marker::PhantomData;
use std::path::Path;

use serde::de::{DeserializeOwned, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
pub(crate) use serde_saphyr::Spanned;
use tessa_path::YamlTrap;

/// A topology, scenario or event that was refused.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub struct InputError {
    /// Where the text came from.
    pub file: String,
    /// The line, from 1, if one is to blame.
    pub line: Option<u64>,
    /// What is wrong, and the likely fix.
    pub message: String,
}

impl fmt::Display for InputError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.line {
            Some(line) => write!(f, "{}, line {line}: {}", self.file, self.message),
            None => write!(f, "{}: {}", self.file, self.message),
        }
    }
}

/// The name of the text being read, for making errors about it.
#[derive(Clone, Copy)]
pub(crate) struct Source<'a>(pub &'a str);

impl Source<'_> {
    pub fn parse<T: DeserializeOwned>(self, text: &str) -> Result<T, InputError> {
        if text.trim().is_empty() {
            return Err(self.whole("it is empty"));
        }
        YamlTrap::refuse(text)
            .map_err(|trap| InputError { line: Some(trap.line), ..self.whole(trap) })?;
        serde_saphyr::from_str(text).map_err(|error| {
            let message = error.without_snippet().to_string();
            let message = message.rsplit_once(" at line ").map_or(&*message, |(cause, _)| cause);
            let line = error.location().map(|at| at.line()).filter(|line| *line > 0);
            let message = match wanted(message) {
                Some(wanted) => {
                    let (line, column) =
                        error.location().map_or((1, 1), |at| (at.line(), at.column()));
                    let rest =
                        text.lines().nth(line.saturating_sub(1) as usize).unwrap_or_default();
                    let rest = rest.chars().skip(column.saturating_sub(1) as usize).take(40);
                    format!("expected {wanted}, but found {:?}", rest.collect::<String>())
                }
                None => in_plain_words(message),
            };
            InputError { file: self.0.to_owned(), line, message }
        })
    }

    /// An error about the value `at`.
    pub fn at<T>(self, at: &Spanned<T>, message: impl fmt::Display) -> InputError {
        InputError { line: Some(at.referenced.line()), ..self.whole(message) }
    }

    /// An error that no one line is to blame for.
    pub fn whole(self, message: impl fmt::Display) -> InputError {
        InputError { file: self.0.to_owned(), line: None, message: message.to_string() }
    }

    /// The value of the key `name`, if it lies in `min..=max`.
    pub fn within<T: PartialOrd + Copy + fmt::Display>(
        self,
        name: &str,
        value: &Spanned<T>,
        min: T,
        max: T,
    ) -> Result<T, InputError> {
        if (min..=max).contains(&value.value) {
            return Ok(value.value);
        }
        Err(self.at(value, format!("{name} is {}, but must be from {min} to {max}", value.value)))
    }

    /// As [`Source::within`], for a key that may be left out.
    pub fn optional<T: PartialOrd + Copy + fmt::Display>(
        self,
        name: &str,
        value: &Option<Spanned<T>>,
        min: T,
        max: T,
    ) -> Result<Option<T>, InputError> {
        value.as_ref().map(|value| self.within(name, value, min, max)).transpose()
    }
}

/// Reads a file that a person wrote.
pub(crate) fn read(path: &Path) -> Result<String, InputError> {
    tessa_config::read_text(path).map_err(|error| {
        let cause = match error {
            tessa_config::Error::Io { cause, .. } => cause.to_string(),
            tessa_config::Error::Invalid { problem, .. } => problem,
        };
        Source(&path.to_string_lossy()).whole(cause)
    })
}

/// `; did you mean …?` with the candidate nearest to `typed`, or nothing if none is near.
pub(crate) fn likely<S: AsRef<str>>(typed: &str, known: impl IntoIterator<Item = S>) -> String {
    let typed = typed.to_lowercase();
    let likeness = |name: &S| strsim::jaro_winkler(&typed, &name.as_ref().to_lowercase());
    known
        .into_iter()
        .map(|name| (likeness(&name), name))
        .filter(|(likeness, _)| *likeness > 0.8)
        .reduce(|best, next| if next.0 > best.0 { next } else { best })
        .map_or_else(String::new, |(_, name)| format!("; did you mean `{}`?", name.as_ref()))
}

/// What belongs where the parser found a value of the wrong type, in a user's words.
fn wanted(complaint: &str) -> Option<&'static str> {
    Some(match complaint {
        "invalid u8" => "a whole number from 0 to 255, without quotes",
        "invalid u16" => "a whole number from 0 to 65535, without quotes",
        "invalid u32" | "invalid u64" => "a whole number that is 0 or more, without quotes",
        "invalid floating point" => "a number such as 2.5, without quotes or a unit",
        "invalid boolean" => "true or false",
        "expected mapping start" => "`key: value` pairs",
        "expected sequence start" => "a list such as [a, b]",
        _ => return None,
    })
}

/// The parser's complaint about a key, with the likely fix.
fn in_plain_words(message: &str) -> String {
    if let Some(rest) = message.strip_prefix("duplicate mapping key: ") {
        let key = rest.rsplit_once(", set ").map_or(rest, |(key, _)| key);
        return format!("`{key}` is given a second time; remove one");
    }
    let hint = message.split_once("`, expected ").map(|(before, known)| {
        let typed = before.rsplit('`').next().unwrap_or_default();
        if typed.contains(':') {
            return "; put a space after the colon".to_owned();
        }
        likely(typed, known.split([' ', ',', '`']).filter(|word| !["one", "of"].contains(word)))
    });
    format!("{}{}", message.replacen("unknown field", "unknown key", 1), hint.unwrap_or_default())
}

/// A mapping's entries in the file's order.
pub(crate) struct Entries<K, V>(pub Vec<(K, V)>);

impl<'de, K: Deserialize<'de>, V: Deserialize<'de>> Deserialize<'de> for Entries<K, V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct InOrder<K, V>(PhantomData<(K, V)>);

        impl<'de, K: Deserialize<'de>, V: Deserialize<'de>> Visitor<'de> for InOrder<K, V> {
            type Value = Entries<K, V>;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("a mapping")
            }

            fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<Self::Value, M::Error> {
                let mut entries = Vec::new();
                while let Some(entry) = map.next_entry()? {
                    entries.push(entry);
                }
                Ok(Entries(entries))
            }
        }

        deserializer.deserialize_map(InOrder(PhantomData))
    }
}
