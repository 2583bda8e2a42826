//! The sequence: a regular expression over a path's hops.
//!
//! It is compiled to a position automaton: one state per predicate, each with the set of states
//! that may follow it. Matching takes one pass, however the operators are nested.

use std::str::FromStr;

use serde::Deserialize;

use super::PolicyError;
use super::predicate::Predicate;
use crate::PathHop;

/// One bit per predicate.
pub(crate) type States = u128;

const MAX_DEPTH: usize = 32;

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
#[serde(try_from = "String")]
pub(super) struct Sequence {
    text: String,
    states: Vec<(Predicate, States)>,
    whole: Part,
}

/// A subexpression: where a match of it may start and end, and whether it may be empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Part {
    first: States,
    last: States,
    optional: bool,
}

impl Sequence {
    pub fn text(&self) -> &str {
        &self.text
    }

    pub fn matches(&self, hops: &[PathHop]) -> bool {
        self.follow(hops).1
    }

    /// The predicates that may come after these hops, and whether they are a whole match.
    pub fn follow(&self, hops: &[PathHop]) -> (States, bool) {
        let start = (self.start(), self.whole.optional);
        hops.iter().fold(start, |(expected, _), hop| self.after(self.among(expected, hop)))
    }

    /// The predicates that may come first.
    pub fn start(&self) -> States {
        self.whole.first
    }

    /// Those that match `hop`, wherever they stand.
    pub fn matching(&self, hop: &PathHop) -> States {
        self.among(States::MAX >> (States::BITS as usize - self.states.len()), hop)
    }

    /// Those of `candidates` that match `hop`.
    pub fn among(&self, candidates: States, hop: &PathHop) -> States {
        let matching = each(candidates).filter(|&at| self.states[at].0.matches_hop(hop));
        matching.fold(0, |states, at| states | 1 << at)
    }

    /// What may follow a hop that has `matched` these predicates, and whether the path may end there.
    pub fn after(&self, matched: States) -> (States, bool) {
        let next = each(matched).fold(0, |next, at| next | self.states[at].1);
        (next, matched & self.whole.last != 0)
    }

    /// What matches the same paths, read from their other end. Its text stays.
    pub fn reversed(self) -> Sequence {
        let mut states = Vec::from_iter(self.predicates().map(|it| (it.reversed(), 0)));
        for (from, (_, followers)) in self.states.iter().enumerate() {
            each(*followers).for_each(|to| states[to].1 |= 1 << from);
        }
        let whole = Part { first: self.whole.last, last: self.whole.first, ..self.whole };
        Sequence { text: self.text, states, whole }
    }

    pub fn predicates(&self) -> impl Iterator<Item = Predicate> {
        self.states.iter().map(|(predicate, _)| *predicate)
    }
}

/// The places of the predicates in a set.
fn each(mut states: States) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = states.trailing_zeros() as usize;
        states &= states.checked_sub(1)?;
        Some(lowest)
    })
}

impl FromStr for Sequence {
    type Err = PolicyError;
    fn from_str(text: &str) -> Result<Sequence, PolicyError> {
        let mut parser = Parser { text, rest: text, states: Vec::new() };
        parser.peek().ok_or(PolicyError::BlankSequence)?;
        let whole = parser.concatenation(0)?;
        match parser.peek() {
            Some(_) => Err(PolicyError::Parenthesis(parser.column())),
            None => Ok(Sequence { text: text.trim().to_owned(), states: parser.states, whole }),
        }
    }
}

impl TryFrom<String> for Sequence {
    type Error = PolicyError;
    fn try_from(text: String) -> Result<Sequence, PolicyError> {
        text.parse()
    }
}

/// From loosest to tightest: concatenation, `|`, then `?`, `+` and `*`.
struct Parser<'a> {
    text: &'a str,
    rest: &'a str,
    states: Vec<(Predicate, States)>,
}

impl Parser<'_> {
    fn concatenation(&mut self, depth: usize) -> Result<Part, PolicyError> {
        let mut left = self.alternatives(depth)?;
        while self.peek().is_some_and(|next| next != ')') {
            let right = self.alternatives(depth)?;
            self.connect(left.last, right.first);
            left = Part {
                first: left.first | if left.optional { right.first } else { 0 },
                last: right.last | if right.optional { left.last } else { 0 },
                optional: left.optional && right.optional,
            };
        }
        Ok(left)
    }

    fn alternatives(&mut self, depth: usize) -> Result<Part, PolicyError> {
        let mut any = self.repetition(depth)?;
        while self.eat("|").is_some() {
            let other = self.repetition(depth)?;
            any.first |= other.first;
            any.last |= other.last;
            any.optional |= other.optional;
        }
        Ok(any)
    }

    fn repetition(&mut self, depth: usize) -> Result<Part, PolicyError> {
        let mut part = self.atom(depth)?;
        while let Some(operator) = self.eat("?+*") {
            part.optional |= operator != '+';
            if operator != '?' {
                self.connect(part.last, part.first);
            }
        }
        Ok(part)
    }

    fn atom(&mut self, depth: usize) -> Result<Part, PolicyError> {
        if self.eat("(").is_some() {
            if depth == MAX_DEPTH {
                let what = "the sequence's nesting";
                return Err(PolicyError::TooLarge { what, limit: MAX_DEPTH });
            }
            let opened = self.column() - 1;
            let part = self.concatenation(depth + 1)?;
            return self.eat(")").map(|_| part).ok_or(PolicyError::Parenthesis(opened));
        }
        let end = self.rest.find(|c: char| c.is_whitespace() || "?+*|()".contains(c));
        let (word, rest) = self.rest.split_at(end.unwrap_or(self.rest.len()));
        if word.is_empty() {
            let found = self.peek().map_or("its end".to_owned(), |next| format!("\"{next}\""));
            return Err(PolicyError::Sequence { found, column: self.column() });
        }
        let limit = States::BITS as usize;
        if self.states.len() == limit {
            return Err(PolicyError::TooLarge { what: "the sequence's number of hops", limit });
        }
        let state = 1 << self.states.len();
        self.states.push((word.parse()?, 0));
        self.rest = rest;
        Ok(Part { first: state, last: state, optional: false })
    }

    fn connect(&mut self, from: States, to: States) {
        for (index, (_, followers)) in self.states.iter_mut().enumerate() {
            if from >> index & 1 == 1 {
                *followers |= to;
            }
        }
    }

    fn peek(&mut self) -> Option<char> {
        self.rest = self.rest.trim_start();
        self.rest.chars().next()
    }

    fn eat(&mut self, any_of: &str) -> Option<char> {
        let next = self.peek().filter(|next| any_of.contains(*next))?;
        self.rest = &self.rest[next.len_utf8()..];
        Some(next)
    }

    fn column(&self) -> usize {
        self.text[..self.text.len() - self.rest.len()].chars().count() + 1
    }
}
