//! SCION's path policy: an access list and a sequence, both of which a path must satisfy.
//!
//! A policy fails closed. One that cannot be read whole is refused, never partly applied.

mod acl;
mod digested;
mod file;
mod inclusion;
mod peer;
mod predicate;
mod progress;
mod sequence;
#[cfg(test)]
mod tests;
mod trap;

use std::sync::Arc;

use tessa_wire::{IfId, IsdAs};

use self::acl::Acl;
pub(crate) use self::acl::Direction;
use self::digested::Digested;
use self::file::File;
pub use self::peer::PeerPolicy;
pub(crate) use self::progress::Progress;
use self::sequence::Sequence;
pub use self::trap::YamlTrap;
use crate::PathHop;

/// The longest policy text that is read.
const MAX_TEXT_BYTES: usize = 1 << 20;

/// Which paths a sender may use. The default allows all. Cheap to clone and to compare.
///
/// ```
/// # use tessa_path::Policy;
/// let policy = Policy::parse("acl: ['- 3', '+']\nsequence: '1-ff00:0:110 0*'")?;
/// # Ok::<(), tessa_path::PolicyError>(())
/// ```
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Policy {
    acl: Option<Digested<Acl>>,
    sequence: Option<Digested<Sequence>>,
    /// The destination's own rules, reversed, which a path must satisfy too.
    peer: Option<Arc<Policy>>,
}

/// Why a policy forbids a path.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    /// The first access list entry that matches one of its interfaces is a denial.
    #[error("acl entry \"{entry}\" denies {isd_as}#{interface}")]
    Denied {
        /// The entry as it was written.
        entry: String,
        /// The network that it matched.
        isd_as: IsdAs,
        /// The interface that it matched.
        interface: IfId,
    },
    /// The access list denies every interface of the source or the destination.
    #[error("acl entry \"{entry}\" denies {isd_as}")]
    EndDenied {
        /// The entry as it was written.
        entry: String,
        /// The source or the destination.
        isd_as: IsdAs,
    },
    /// Its hops do not match the sequence.
    #[error("the hops do not match the sequence \"{0}\"")]
    Sequence(String),
    /// The policy that the peer has stated forbids it.
    #[error("in the peer's policy, {0}")]
    ByPeer(Box<Rejection>),
}

/// Why a policy was refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PolicyError {
    /// The text is not a policy in YAML or JSON. The message names the line.
    #[error("{0}")]
    Syntax(String),
    /// The text sets no rule, as when a file was cut short.
    #[error("the policy has neither acl nor sequence; to allow every path, write acl: [\"+\"]")]
    Empty,
    /// One of the named policies sets no rule and extends none.
    #[error("the policy {0:?} has neither acl nor sequence")]
    EmptyNamed(String),
    /// The text has something that YAML would skip.
    #[error("line {}: {}", .0.line, .0)]
    Trap(YamlTrap),
    /// The text has named policies, and none of them is the obvious one.
    #[error("the file has the policies {0:?}; choose one, as in FILE#NAME")]
    WhichOne(Vec<String>),
    /// The policy that was chosen, or one that it extends, is not in the text.
    #[error("no policy is named {name:?}; the file has {known:?}")]
    NoSuchName {
        /// The name that was asked for.
        name: String,
        /// The names there are.
        known: Vec<String>,
    },
    /// Policies extend each other without end.
    #[error("the policy {0:?} extends itself, or lies more than 32 deep")]
    Circle(String),
    /// A policy's own rule would lift what one that it extends forbids.
    #[error("the {key} of the policy {name:?} replaces that of {dropped:?}, and {loss}")]
    Lifts {
        /// The policy that extends the other.
        name: String,
        /// `acl` or `sequence`.
        key: &'static str,
        /// The policy whose rule would not apply.
        dropped: String,
        /// What would be allowed, and how to avoid that.
        loss: String,
    },
    /// A policy extends two that both have a rule, and the later would lift what the earlier forbids.
    #[error(
        "the policy {name:?} gets its {key} from both {dropped:?} and {kept:?}, and only one can apply: {loss}"
    )]
    Rivals {
        /// The policy that extends both.
        name: String,
        /// `acl` or `sequence`.
        key: &'static str,
        /// The policy whose rule would not apply.
        dropped: String,
        /// The policy whose rule would.
        kept: String,
        /// What would be allowed, and how to avoid that.
        loss: String,
    },
    /// The text, the access list or the sequence is over its limit.
    #[error("{what} is over the limit of {limit}")]
    TooLarge {
        /// What was counted.
        what: &'static str,
        /// The most that is allowed.
        limit: usize,
    },
    /// An access list entry does not start with `+` or `-`.
    #[error("acl entry {0:?} must be a quoted \"+\" or \"-\" and a predicate, as in \"- 3\"")]
    Action(String),
    /// A hop predicate is malformed.
    #[error("{0:?} is not a hop predicate such as 1, 1-ff00:0:110 or 1-ff00:0:110#2,5")]
    Predicate(String),
    /// An access list entry names an interface of no particular network.
    #[error("acl entry {0:?} names an interface, so it must name an AS too")]
    InterfaceWithoutAs(String),
    /// The access list does not say what happens to hops that no entry matches.
    #[error("the acl has no default; end it with \"+\" or \"-\"")]
    NoDefault,
    /// An access list entry follows one that matches everything.
    #[error("acl entry {0:?} follows the default and would never apply; move the default last")]
    AfterDefault(String),
    /// Earlier entries allow all that a denial matches.
    #[error(
        "acl entry {denial:?} follows {permission:?} and would never apply; move it before that"
    )]
    Shadowed {
        /// The denial, as it was written.
        denial: String,
        /// An earlier entry that decides in its place.
        permission: String,
    },
    /// The sequence has no hop.
    #[error("the sequence is blank; to allow any hops, write 0*")]
    BlankSequence,
    /// The sequence is malformed.
    #[error("the sequence has {found} at character {column}, where a hop or \"(\" belongs")]
    Sequence {
        /// What stands there.
        found: String,
        /// Where, counted from 1.
        column: usize,
    },
    /// The sequence's parentheses do not pair up.
    #[error("the sequence has an unmatched parenthesis at character {0}")]
    Parenthesis(usize),
}

impl Policy {
    /// Builds a policy from access list entries (none: no access list) and a sequence.
    pub fn new<S: AsRef<str>>(acl: &[S], sequence: Option<&str>) -> Result<Policy, PolicyError> {
        let entries = acl.iter().map(|entry| entry.as_ref().parse());
        let entries = entries.collect::<Result<Vec<_>, _>>()?;
        let acl = (!entries.is_empty()).then(|| Acl::try_from(entries)).transpose()?;
        let sequence = sequence.map(str::parse).transpose()?;
        Ok(Policy {
            acl: acl.map(Digested::new),
            sequence: sequence.map(Digested::new),
            peer: None,
        })
    }

    /// Reads a policy file's text, in YAML or JSON. Of named policies, it takes the only one that
    /// no other extends.
    pub fn parse(text: &str) -> Result<Policy, PolicyError> {
        Policy::parse_named(text, None)
    }

    /// As [`Policy::parse`], but takes the policy called `name` if one is given.
    pub fn parse_named(text: &str, name: Option<&str>) -> Result<Policy, PolicyError> {
        if text.len() > MAX_TEXT_BYTES {
            return Err(PolicyError::TooLarge { what: "the size in bytes", limit: MAX_TEXT_BYTES });
        }
        let text = text.trim_start_matches('\u{feff}');
        YamlTrap::refuse(text).map_err(PolicyError::Trap)?;
        let file: Option<File> =
            serde_saphyr::from_str(text).map_err(|error| PolicyError::Syntax(error.to_string()))?;
        let policy = file.unwrap_or_default().choose(name)?;
        if policy == Policy::default() { Err(PolicyError::Empty) } else { Ok(policy) }
    }

    /// Whether a path with these hops is allowed, and if not, why.
    pub fn check(&self, hops: &[PathHop]) -> Result<(), Rejection> {
        self.check_both(|policy| policy.check_own(hops))
    }

    fn check_own(&self, hops: &[PathHop]) -> Result<(), Rejection> {
        for hop in hops {
            for (interface, direction) in
                [(hop.ingress, Direction::In), (hop.egress, Direction::Out)]
            {
                if let Some(entry) = self.own_denial(hop.isd_as, interface, direction) {
                    let entry = entry.to_owned();
                    return Err(Rejection::Denied { entry, isd_as: hop.isd_as, interface });
                }
            }
        }
        match &self.sequence {
            Some(sequence) if !sequence.matches(hops) => {
                Err(Rejection::Sequence(sequence.text().to_owned()))
            }
            _ => Ok(()),
        }
    }

    /// Fails if an access list rules out every path between two networks, whatever lies between.
    pub fn check_ends(&self, src: IsdAs, dst: IsdAs) -> Result<(), Rejection> {
        self.check_both(|policy| {
            let Some(acl) = policy.acl.as_ref().filter(|_| src != dst) else { return Ok(()) };
            [src, dst].into_iter().try_for_each(|isd_as| match acl.denial_of_network(isd_as) {
                Some(entry) => Err(Rejection::EndDenied { entry: entry.to_owned(), isd_as }),
                None => Ok(()),
            })
        })
    }

    /// The members and domains that it names, with 0 as a wildcard.
    pub fn networks(&self) -> impl Iterator<Item = IsdAs> {
        let listed = self.acl.iter().flat_map(|it| it.predicates());
        listed.chain(self.sequence.iter().flat_map(|it| it.predicates())).map(|it| it.network)
    }

    /// Whether an access list forbids all of a network's interfaces.
    pub fn forbids(&self, network: IsdAs) -> bool {
        self.both().flat_map(|it| &it.acl).any(|acl| acl.denial_of_network(network).is_some())
    }

    /// The access list entry that forbids crossing this interface in this direction.
    pub(crate) fn denial(&self, isd_as: IsdAs, id: IfId, direction: Direction) -> Option<&str> {
        self.both().find_map(|policy| policy.own_denial(isd_as, id, direction))
    }

    fn own_denial(&self, isd_as: IsdAs, id: IfId, direction: Direction) -> Option<&str> {
        self.acl.as_ref().filter(|_| id != 0)?.denial(isd_as, id, direction)
    }

    /// The part of [`Policy::check`] that needs the whole path.
    pub(crate) fn sequence_matches(&self, hops: &[PathHop]) -> bool {
        self.both().flat_map(|it| &it.sequence).all(|sequence| sequence.matches(hops))
    }

    /// Its own rules, and the peer's.
    fn both(&self) -> impl Iterator<Item = &Policy> {
        std::iter::once(self).chain(self.peer.as_deref())
    }

    fn check_both(
        &self,
        check: impl Fn(&Policy) -> Result<(), Rejection>,
    ) -> Result<(), Rejection> {
        check(self)?;
        self.peer.as_deref().map_or(Ok(()), check).map_err(|why| Rejection::ByPeer(why.into()))
    }
}
