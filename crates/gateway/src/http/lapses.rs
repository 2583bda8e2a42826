//! The alarm for names that have lapsed. A gateway raises none for a domain that it has no dealings with.

use std::collections::BTreeMap;
use std::sync::{Arc, RwLock, RwLockReadGuard};
use std::time::Duration;

use tessa_endpoint::{Deadline, Name, Resolver, Unresolved};
use tessa_ops::Snapshot;

/// A name is in use for so long after a payment, or up to twice that.
const IN_USE_FOR: Duration = Duration::from_secs(1800);
/// Past it, all are learnt anew.
const MAX_NAMES: usize = 16_384;

/// The names that a gateway pays or is paid by, and until when each is in use. Clones share it.
#[derive(Clone, Default)]
pub(super) struct NamesInUse(Arc<RwLock<BTreeMap<Name, Deadline>>>);

impl NamesInUse {
    pub fn note(&self, name: &Name) {
        if self.read().get(name).is_some_and(|until| until.left() > IN_USE_FOR) {
            return;
        }
        let mut all = self.0.write().expect("nothing panics while it holds them");
        if all.len() >= MAX_NAMES {
            all.clear();
        }
        all.insert(name.clone(), Deadline::after(2 * IN_USE_FOR));
    }

    pub fn report(&self, resolver: &Resolver, snapshot: &mut Snapshot) {
        let all = self.read().clone();
        let mut in_use = all.iter().filter(|(_, until)| !until.has_passed()).map(|(name, _)| name);
        if let Some(name) = in_use.find(|it| resolver.resolve_now(it) == Err(Unresolved::NotHeard))
        {
            let why = Unresolved::NotHeard;
            snapshot.alarm(format!("payments to names such as {name} are refused: {why}"));
        }
    }

    fn read(&self) -> RwLockReadGuard<'_, BTreeMap<Name, Deadline>> {
        self.0.read().expect("nothing panics while it holds them")
    }
}
