//! A policy file: one policy, or SCION's named policies, of which one may extend others.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::hash::Hash;

use serde::Deserialize;
use serde::de::value::MapAccessDeserializer;
use serde::de::{self, DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};

use super::acl::Acl;
use super::digested::Digested;
use super::inclusion::{TooIntricate, excess};
use super::sequence::Sequence;
use super::{Policy, PolicyError};

/// How long a chain of `extends` may be. A circle is longer.
const MAX_DEPTH: usize = 32;

/// One policy, as it was written.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Rules {
    #[serde(default, deserialize_with = "acl")]
    acl: Option<Digested<Acl>>,
    #[serde(default, deserialize_with = "sequence")]
    sequence: Option<Digested<Sequence>>,
    #[serde(default, deserialize_with = "extends")]
    extends: Vec<String>,
}

/// One policy, with what it extends.
#[derive(Clone)]
struct Resolved<'a> {
    acl: Option<Written<'a, Digested<Acl>>>,
    sequence: Option<Written<'a, Digested<Sequence>>>,
}

/// A rule, and the policy in which it stands.
#[derive(Clone)]
struct Written<'a, T> {
    by: &'a str,
    rule: &'a T,
}

fn acl<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Digested<Acl>>, D::Error> {
    given("acl", Option::deserialize(from)?)
}

fn sequence<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Digested<Sequence>>, D::Error> {
    given("sequence", Option::deserialize(from)?)
}

fn extends<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<String>, D::Error> {
    Option::deserialize(from)?.ok_or_else(|| no_value("extends"))
}

/// A key that is written must have a value: `acl:` alone does not mean "allow all".
fn given<T: Hash, E: de::Error>(key: &str, value: Option<T>) -> Result<Option<Digested<T>>, E> {
    value.map(Digested::new).ok_or_else(|| no_value(key)).map(Some)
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
    pub fn choose(self, name: Option<&str>) -> Result<Policy, PolicyError> {
        let name = match name {
            Some(name) => Ok(name.to_owned()),
            None if self.named.is_empty() => {
                return Ok(Policy {
                    acl: self.unnamed.acl,
                    sequence: self.unnamed.sequence,
                    peer: None,
                });
            }
            None => self.outermost(),
        };
        let mut known = BTreeMap::new();
        for name in self.named.keys() {
            self.resolve(name, 0, &mut known)?;
        }
        let name = name?;
        let Resolved { acl, sequence } = self.resolve(&name, 0, &mut known)?;
        Ok(Policy {
            acl: acl.map(|it| it.rule.clone()),
            sequence: sequence.map(|it| it.rule.clone()),
            peer: None,
        })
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
    fn resolve<'a>(
        &'a self,
        name: &'a str,
        depth: usize,
        known: &mut BTreeMap<&'a str, Resolved<'a>>,
    ) -> Result<Resolved<'a>, PolicyError> {
        if let Some(resolved) = known.get(name) {
            return Ok(resolved.clone());
        }
        if depth > MAX_DEPTH {
            return Err(PolicyError::Circle(name.to_owned()));
        }
        let missing = || PolicyError::NoSuchName { name: name.to_owned(), known: self.names() };
        let rules = self.named.get(name).ok_or_else(missing)?;
        let (mut acls, mut sequences) = (Vec::new(), Vec::new());
        for extended in &rules.extends {
            let Resolved { acl, sequence } = self.resolve(extended, depth + 1, known)?;
            acls.extend(acl);
            sequences.extend(sequence);
        }
        let acl = inherit(name, rules.acl.as_ref(), acls)?;
        let sequence = inherit(name, rules.sequence.as_ref(), sequences)?;
        if acl.is_none() && sequence.is_none() {
            return Err(PolicyError::EmptyNamed(name.to_owned()));
        }
        Ok(known.entry(name).or_insert(Resolved { acl, sequence }).clone())
    }

    fn names(&self) -> Vec<String> {
        self.named.keys().cloned().collect()
    }
}

/// The policy's `own` rule, or else the last of those `offered` by the policies that it extends. That
/// one must forbid all that the others do.
fn inherit<'a, T: Rule>(
    name: &'a str,
    own: Option<&'a Digested<T>>,
    mut offered: Vec<Written<'a, Digested<T>>>,
) -> Result<Option<Written<'a, Digested<T>>>, PolicyError> {
    let kept = own.map(|rule| Written { by: name, rule }).or_else(|| offered.pop());
    let Some(kept) = kept else { return Ok(None) };
    let mut compared = BTreeSet::from([kept.by]);
    for dropped in offered.iter().filter(|it| compared.insert(it.by)) {
        let Some(loss) = kept.rule.loss(dropped.rule, dropped.by) else { continue };
        let [name, dropped, kept] = [name, dropped.by, kept.by].map(str::to_owned);
        return Err(match own {
            Some(_) => PolicyError::Lifts { name, key: T::KEY, dropped, loss },
            None => PolicyError::Rivals { name, key: T::KEY, dropped, kept, loss },
        });
    }
    Ok(Some(kept))
}

/// What a policy may have one of.
trait Rule {
    const KEY: &str;

    /// What this allows and `other`, the rule of the policy `by`, forbids. It ends with the cure.
    fn loss(&self, other: &Self, by: &str) -> Option<String>;
}

impl Rule for Acl {
    const KEY: &str = "acl";

    fn loss(&self, other: &Acl, by: &str) -> Option<String> {
        let [denial, permission] = self.lifts(other)?;
        Some(format!(
            "{permission:?} would lift {denial:?} of {by:?}; write one acl that has the denials of both"
        ))
    }
}

impl Rule for Sequence {
    const KEY: &str = "sequence";

    fn loss(&self, other: &Sequence, by: &str) -> Option<String> {
        Some(match excess(self, other).transpose()? {
            Ok(hops) => format!(
                "the hops {:?} would be allowed, which {:?} of {by:?} forbids; write one sequence \
                 that is as narrow as both",
                Vec::from_iter(hops.iter().map(ToString::to_string)).join(" "),
                other.text(),
            ),
            Err(TooIntricate) => format!(
                "the two are too intricate to compare; simplify them, or do not extend {by:?}"
            ),
        })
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
