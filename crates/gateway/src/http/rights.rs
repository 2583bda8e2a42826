//! What a client may do.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use hyper::StatusCode;
use tessa_endpoint::{Address, IsdAs, Name};

use super::reply::Refusal;
use crate::settle::{NamePattern, NoOutcome, Record};

/// A program that has been admitted.
#[derive(Clone, Debug)]
pub(super) struct Client {
    /// `None` where the gateway does not tell its clients apart.
    pub name: Option<Arc<str>>,
    pub pays: Vec<Payee>,
    pub voids: bool,
    /// It sees all keys, and settles them.
    pub operates: bool,
    /// The keys that have no client count as its own.
    pub inherits: bool,
}

/// Some receivers.
#[derive(Clone, Debug)]
pub(super) enum Payee {
    Any,
    Named(NamePattern),
    /// Any address there. A zero is a wildcard.
    Within(IsdAs),
}

impl FromStr for Payee {
    type Err = String;

    fn from_str(text: &str) -> Result<Payee, String> {
        match text {
            "*" => Ok(Payee::Any),
            _ if text.contains('@') => text.parse().map(Payee::Named),
            _ => text.parse().map(Payee::Within).map_err(|_| {
                format!("{text:?} is no receiver; give SERVICE@BIC, a member's ISD-AS, or \"*\"")
            }),
        }
    }
}

impl fmt::Display for Payee {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Payee::Any => out.write_str("*"),
            Payee::Named(pattern) => pattern.fmt(out),
            Payee::Within(members) => members.fmt(out),
        }
    }
}

impl Client {
    pub fn with_all_rights() -> Client {
        Client { name: None, pays: vec![Payee::Any], voids: true, operates: true, inherits: true }
    }

    /// A request gives a `name`, or else addresses.
    pub fn check_pays(&self, name: Option<&Name>, to: &[Address]) -> Result<(), Refusal> {
        let covers = |payee: &Payee, to: Option<&Address>| match payee {
            Payee::Any => true,
            Payee::Named(pattern) => name.is_some_and(|it| pattern.matches(it)),
            Payee::Within(members) => to.is_some_and(|it| members.matches(it.isd_as)),
        };
        let is_allowed = |to| self.pays.iter().any(|payee| covers(payee, to));
        let may =
            if name.is_some() { is_allowed(None) } else { to.iter().map(Some).all(is_allowed) };
        self.require(may, "pay that receiver")
    }

    pub fn require(&self, may: bool, what: &str) -> Result<(), Refusal> {
        let name = self.name.as_deref().unwrap_or_default();
        let why = || format!("the client {name} may not {what}");
        may.then_some(()).ok_or_else(|| Refusal::new(StatusCode::FORBIDDEN, why()))
    }

    /// Whether a key of that `owner` is its own, to repeat and to follow.
    pub fn owns(&self, owner: Option<&Arc<str>>) -> bool {
        self.name.is_none() || owner.map_or(self.inherits, |it| Some(it) == self.name.as_ref())
    }

    pub fn sees(&self, owner: Option<&Arc<str>>) -> bool {
        self.operates || self.owns(owner)
    }

    pub fn check_sees(&self, record: &Record) -> Result<(), NoOutcome> {
        self.sees(record.client.as_ref()).then_some(()).ok_or(NoOutcome::NotOwn)
    }
}
