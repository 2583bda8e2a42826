//! Where a message went.
//!
//! A failover cannot wait for a disk. So a record that is written while a message is offered may lack a path, and says
//! so. It never has one that was not taken. A path that the receiver's last message took is recorded with the outcome,
//! and any other at once.

use std::hash::BuildHasher;
use std::sync::{Arc, Mutex, MutexGuard};

use foldhash::quality::FixedState;
use tessa_endpoint::{IsdAs, SharedPath, Witness};
use tokio::sync::Notify;

/// Paths, and their networks. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Route {
    lists: Option<Arc<Lists>>,
    /// The message may have taken further paths.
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
    /// The paths that need no record of their own.
    expected: Route,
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
    pub fn expecting(expected: Route) -> Trail {
        Trail { expected, ..Trail::default() }
    }

    /// Where the offer has gone so far.
    pub fn route(&self) -> Route {
        let paths = self.paths();
        if paths.iter().map(hash).eq(self.expected.hashes().iter().copied())
            && paths.len() == self.expected.paths().len()
        {
            return self.expected.clone().estimated(false);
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

    /// Waits until it has taken a path that was not expected.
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
        // Once it has strayed, each further path is recorded.
        if paths.iter().any(|path| !self.expected.hashes().contains(&hash(path))) {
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
