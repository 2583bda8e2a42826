//! A rule that is shared, and compared by its digest.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Deref;
use std::sync::Arc;

use aws_lc_rs::digest::{SHA256, digest};

/// Routes are found by their policies, so a comparison must not cost more for a longer one. A peer chooses its
/// policy, and two that were taken for equal would share their paths. So the digest is SHA-256.
pub(super) struct Digested<T>(Arc<([u8; 32], T)>);

/// All that a value's [`Hash`] writes, which differs for any two values.
struct Written(Vec<u8>);

impl Hasher for Written {
    fn write(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    fn finish(&self) -> u64 {
        unreachable!("only its bytes are read")
    }
}

impl<T: Hash> Digested<T> {
    pub fn new(rule: T) -> Digested<T> {
        let mut written = Written(Vec::new());
        rule.hash(&mut written);
        let sum = digest(&SHA256, &written.0).as_ref().try_into().expect("it has 32 bytes");
        Digested(Arc::new((sum, rule)))
    }
}

impl<T> Deref for Digested<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.1
    }
}

impl<T> Clone for Digested<T> {
    fn clone(&self) -> Self {
        Digested(Arc::clone(&self.0))
    }
}

impl<T: fmt::Debug> fmt::Debug for Digested<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.1.fmt(f)
    }
}

impl<T> PartialEq for Digested<T> {
    fn eq(&self, other: &Self) -> bool {
        self.0.0 == other.0.0
    }
}

impl<T> Eq for Digested<T> {}

impl<T> PartialOrd for Digested<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> Ord for Digested<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.0.0.cmp(&other.0.0)
    }
}

impl<T> Hash for Digested<T> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.0.hash(state);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use crate::{PeerPolicy, Policy};

    #[test]
    fn policies_are_equal_only_if_all_their_rules_are() {
        let long = |last: &str| {
            let entries = (10..430).map(|asn| format!("- 1-{asn}"));
            Policy::new(&Vec::from_iter(entries.chain([last.into(), "+".into()])), None).unwrap()
        };
        let all = || {
            let stated = PeerPolicy::parse(long("- 2-1#1,2").statement().unwrap().as_bytes());
            let acls = ["- 2", "- 3", "- 2-1#1,2", "- 2-1#2,1"].map(long);
            let sequences = ["1 0*", "0* 1"].map(|it| Policy::new::<&str>(&[], Some(it)).unwrap());
            Vec::from_iter(
                acls.into_iter().chain(sequences).chain([long("- 2").and(&stated.unwrap())]),
            )
        };
        assert_eq!(all(), all());
        assert_eq!(BTreeSet::from_iter(all().into_iter().chain(all())).len(), all().len());
    }
}
