//! Where a message went.
//!
//! A failover cannot wait for a disk. So the record that precedes an offer has the paths that its receiver's
//! last message took, and only a path beyond those needs a record of its own.

use std::hash::BuildHasher;
use std::sync::{Arc, Mutex, MutexGuard};

use foldhash::quality::FixedState;
use tessa_endpoint::{IsdAs, SharedPath, Witness};
use tokio::sync::Notify;

/// Paths, and their networks. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Route {
    lists: Option<Arc<Lists>>,
    /// It was recorded ahead of the message, which may have taken fewer paths, or a further one.
    pub is_estimate: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Lists {
    paths: Vec<String>,
    networks: Vec<IsdAs>,
    /// Of the paths' hops, so that they are known again without being written out. They are not stored.
    hashes: Vec<u64>,
}

/// The paths of an offer, as the host takes them.
#[derive(Debug, Default)]
pub(crate) struct Trail {
    /// What the log had as the offer began.
    recorded: Route,
    paths: Mutex<Vec<SharedPath>>,
    strayed: Notify,
    withdrawn: Notify,
}

impl Route {
    pub fn new(paths: Vec<String>, networks: Vec<IsdAs>) -> Route {
        let is_some = !networks.is_empty();
        let lists = is_some.then(|| Arc::new(Lists { paths, networks, hashes: Vec::new() }));
        Route { lists, is_estimate: false }
    }

    /// Only the sender knows these.
    pub fn paths(&self) -> &[String] {
        self.lists.as_ref().map_or(&[], |it| &it.paths)
    }

    pub fn networks(&self) -> &[IsdAs] {
        self.lists.as_ref().map_or(&[], |it| &it.networks)
    }

    pub fn estimated(self, is_estimate: bool) -> Route {
        Route { is_estimate, ..self }
    }

    pub fn covers(&self, other: &Route) -> bool {
        other.paths().iter().all(|it| self.paths().contains(it))
            && other.networks().iter().all(|it| self.networks().contains(it))
    }

    /// Adds what it does not have yet.
    pub fn add(&mut self, other: &Route) {
        match (&mut self.lists, &other.lists) {
            (Some(own), Some(other)) if own != other => {
                let own = Arc::make_mut(own);
                add_new(&mut own.paths, other.paths.iter().cloned());
                add_new(&mut own.networks, other.networks.iter().copied());
                add_new(&mut own.hashes, other.hashes.iter().copied());
            }
            (Some(_), _) => {}
            (None, other) => self.lists.clone_from(other),
        }
    }

    fn hashes(&self) -> &[u64] {
        self.lists.as_ref().map_or(&[], |it| &it.hashes)
    }
}

impl Trail {
    pub fn after(recorded: Route) -> Trail {
        Trail { recorded, ..Trail::default() }
    }

    /// Where the offer has gone so far.
    pub fn route(&self) -> Route {
        let paths = self.paths();
        if paths.iter().map(hash).eq(self.recorded.hashes().iter().copied())
            && paths.len() == self.recorded.paths().len()
        {
            return self.recorded.clone().estimated(false);
        }
        let mut lists = Lists::default();
        add_new(&mut lists.paths, paths.iter().map(|path| path.to_string()));
        add_new(&mut lists.networks, paths.iter().flat_map(|it| it.hops()).map(|hop| hop.isd_as));
        add_new(&mut lists.hashes, paths.iter().map(hash));
        Route { lists: (!paths.is_empty()).then(|| Arc::new(lists)), is_estimate: false }
    }

    pub fn has_begun(&self) -> bool {
        !self.paths().is_empty()
    }

    /// Waits until it has taken a path that the log may lack.
    pub async fn strayed(&self) {
        self.strayed.notified().await;
    }

    /// Its try has no more use for the offer, which must take no further path.
    pub fn withdraw(&self) {
        self.withdrawn.notify_one();
    }

    pub async fn withdrawn(&self) {
        self.withdrawn.notified().await;
    }

    fn paths(&self) -> MutexGuard<'_, Vec<SharedPath>> {
        self.paths.lock().expect("nothing panics while it holds the trail")
    }
}

impl Witness for Trail {
    fn before(&self, path: &SharedPath) {
        let mut paths = self.paths();
        paths.push(path.clone());
        // The first stray's record replaces the estimate, so every path after it needs one too.
        if paths.iter().any(|path| !self.recorded.hashes().contains(&hash(path))) {
            self.strayed.notify_one();
        }
    }
}

fn hash(path: &SharedPath) -> u64 {
    FixedState::default().hash_one(path.hops())
}

fn add_new<T: PartialEq>(list: &mut Vec<T>, items: impl Iterator<Item = T>) {
    for item in items {
        if !list.contains(&item) {
            list.push(item);
        }
    }
}
