//! A policy file: one policy, or SCION's named policies, of which one may extend others.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use serde::Deserialize;
use serde::de::value::MapAccessDeserializer;
use serde::de::{self, DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};

use super::PolicyError;
use super::acl::Acl;
use super::sequence::Sequence;

/// How long a chain of `extends` may be. A circle is longer.
const MAX_DEPTH: usize = 32;

/// One policy, as it was written.
#[derive(Clone, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Rules {
    #[serde(default, deserialize_with = "acl")]
    pub acl: Option<Arc<Acl>>,
    #[serde(default, deserialize_with = "sequence")]
    pub sequence: Option<Arc<Sequence>>,
    #[serde(default, deserialize_with = "extends")]
    extends: Vec<String>,
}

fn acl<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Arc<Acl>>, D::Error> {
    given("acl", Option::deserialize(from)?)
}

fn sequence<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Arc<Sequence>>, D::Error> {
    given("sequence", Option::deserialize(from)?)
}

fn extends<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<String>, D::Error> {
    Option::deserialize(from)?.ok_or_else(|| no_value("extends"))
}

/// A key that is written must have a value: `acl:` alone does not mean "allow all".
fn given<T, E: de::Error>(key: &str, value: Option<T>) -> Result<Option<Arc<T>>, E> {
    value.map(Arc::new).ok_or_else(|| no_value(key)).map(Some)
}

fn no_value<E: de::Error>(key: &str) -> E {
    E::custom(format!("{key} has no value; give it one, or remove it"))
}

#[derive(Default)]
pub(super) struct File {
    unnamed: Rules,
    named: BTreeMap<String, Rules>,
}

impl File {
    /// The policy called `name`, with what it extends. Without a name: the file's only policy, or
    /// the only one that no other extends.
    ///
    /// Every policy of the file must be sound, since a mistake in one can change which is chosen.
    pub fn choose(mut self, name: Option<&str>) -> Result<Rules, PolicyError> {
        let name = match name {
            Some(name) => Ok(name.to_owned()),
            None if self.named.is_empty() => return Ok(self.unnamed),
            None => self.outermost(),
        };
        for name in self.names() {
            self.resolve(&name, 0)?;
        }
        self.resolve(&name?, 0)
    }

    fn outermost(&self) -> Result<String, PolicyError> {
        let mut names = self.named.keys().collect::<BTreeSet<_>>();
        for extended in self.named.values().flat_map(|rules| &rules.extends) {
            names.remove(extended);
        }
        match Vec::from_iter(names)[..] {
            [only] => Ok(only.clone()),
            _ => Err(PolicyError::WhichOne(self.names())),
        }
    }

    /// A policy's own keys hold, and then those of the last one that it extends.
    fn resolve(&mut self, name: &str, depth: usize) -> Result<Rules, PolicyError> {
        if depth > MAX_DEPTH {
            return Err(PolicyError::Circle(name.to_owned()));
        }
        let missing = || PolicyError::NoSuchName { name: name.to_owned(), known: self.names() };
        let mut rules = self.named.get(name).ok_or_else(missing)?.clone();
        while let Some(extended) = rules.extends.pop() {
            let extended = self.resolve(&extended, depth + 1)?;
            rules.acl = rules.acl.or(extended.acl);
            rules.sequence = rules.sequence.or(extended.sequence);
        }
        if rules.acl.is_none() && rules.sequence.is_none() {
            return Err(PolicyError::EmptyNamed(name.to_owned()));
        }
        self.named.insert(name.to_owned(), rules.clone());
        Ok(rules)
    }

    fn names(&self) -> Vec<String> {
        self.named.keys().cloned().collect()
    }
}

impl<'de> Deserialize<'de> for File {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<File, D::Error> {
        let mut file = File::default();
        (&mut file).deserialize(deserializer)?;
        Ok(file)
    }
}

impl<'de> DeserializeSeed<'de> for &mut File {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for &mut File {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a policy with the keys acl and sequence, or named policies")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<(), A::Error> {
        while list.next_element_seed(&mut *self)?.is_some() {}
        if self.named.is_empty() {
            return Err(de::Error::custom("each policy in a list needs a name"));
        }
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        while let Some(key) = map.next_key::<String>()? {
            let Rules { acl, sequence, .. } = &mut self.unnamed;
            match &*key {
                "acl" => *acl = given("acl", map.next_value()?)?,
                "sequence" => *sequence = given("sequence", map.next_value()?)?,
                name => {
                    let rules = map.next_value_seed(Named(name))?;
                    if self.named.insert(key.clone(), rules).is_some() {
                        return Err(de::Error::custom(format!("two policies are named {key:?}")));
                    }
                }
            }
            if !self.named.is_empty() && (acl.is_some() || sequence.is_some()) {
                return Err(de::Error::custom("beside named policies, every rule needs a name"));
            }
        }
        Ok(())
    }
}

/// What follows a key that is a policy's name, or else a mistake.
struct Named<'a>(&'a str);

impl<'de> DeserializeSeed<'de> for Named<'_> {
    type Value = Rules;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Rules, D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Named<'_> {
    type Value = Rules;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a named policy, since {:?} is neither acl nor sequence", self.0)
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Rules, A::Error> {
        Rules::deserialize(MapAccessDeserializer::new(map))
    }
}
