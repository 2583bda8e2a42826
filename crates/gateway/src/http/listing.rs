//! `GET /v1/messages`: pages through the sent keys that are open.
//!
//! The sending sides keep their keys in no order, and a look at all of them holds payments up. So the first page
//! takes their names once, and later pages go on in that list, or in a newer one.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use hyper::StatusCode;
use serde::Serialize;
use tokio::task::coop::consume_budget;
use tokio::task::spawn_blocking;

use super::reply::{Refusal, Reply, Told, json};
use super::server::Call;
use crate::log::LogId;
use crate::settle::{Key, NoOutcome, State};

/// The most messages in a reply, which then has about half a megabyte.
const MAX_MESSAGES: usize = 1000;
/// The most keys that are looked at for one: about 50 ms of work.
const MAX_KEYS: usize = 20_000;

/// Keys in order, each with its client.
type Names = Arc<Vec<(Arc<str>, Option<Arc<str>>)>>;

/// The keys that were open at the latest first page.
#[derive(Default)]
pub(super) struct Listing {
    names: Mutex<Names>,
    /// One list is made at a time, so that no older one replaces a newer.
    making: tokio::sync::Mutex<()>,
}

#[derive(Serialize)]
struct Page<'a> {
    log: LogId,
    messages: Vec<Told<'a>>,
    /// The `after` of the next page, if there is one.
    next: Option<&'a str>,
}

impl Listing {
    fn names(&self) -> MutexGuard<'_, Names> {
        self.names.lock().expect("nothing panics while it holds the names")
    }
}

pub(super) async fn get(call: &Call<'_>) -> Result<Reply, Refusal> {
    let (query, gateway) = (call.query(&["after", "stored"])?, call.gateway);
    let (listing, after) = (&gateway.listing, query.after.as_deref().unwrap_or_default());
    let mut names = Arc::clone(&listing.names());
    if after.is_empty() || names.is_empty() {
        let (_making, its) = (listing.making.lock().await, Arc::clone(gateway));
        let sorted = spawn_blocking(move || {
            let mut names = its.senders.open_names();
            names.sort_unstable();
            names.dedup_by(|one, other| one.0 == other.0);
            names
        });
        names = Arc::new(sorted.await.map_err(|_| Refusal::no_room("the gateway is stopping"))?);
        *listing.names() = Arc::clone(&names);
    }
    let rest = &names[names.partition_point(|(name, _)| **name <= *after)..];
    let seen = rest.iter().filter(|(_, owner)| call.client.sees(owner.as_ref()));
    let mut rest = Vec::from_iter(seen.take(MAX_KEYS + 1)).into_iter();
    let (mut found, mut last) = (Vec::new(), None);
    for (name, _) in rest.by_ref().take(MAX_KEYS) {
        match gateway.read(&Key { member: None, name: Arc::clone(name) }, Duration::ZERO).await {
            Ok(record) => found.extend(Some(record).filter(|it| {
                let is_wanted = query.only_stored.is_none_or(|only| only == it.kept().is_some());
                it.state == State::Bound && is_wanted && call.client.sees(it.client.as_ref())
            })),
            Err(NoOutcome::NoRecord) => {}
            Err(why) => return Err(why.into()),
        }
        last = Some(&**name);
        if found.len() == MAX_MESSAGES {
            break;
        }
        consume_budget().await;
    }
    let (log, next) = (gateway.log().run_id(), rest.next().and(last));
    if next.is_none() {
        *listing.names() = Names::default();
    }
    let messages = found.iter().map(|it| Told::of(it, log)).collect();
    Ok(json(StatusCode::OK, &Page { log, messages, next }))
}
