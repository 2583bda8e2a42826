//! Whether several URLs decide in one table, as `--one-ledger` says.
//!
//! Two tables would each book a key. **So a URL gets no message until it knows a key that each of the others has
//! decided.** It is asked with a void of no try, which changes no outcome.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard, OnceLock};

use bytes::Bytes;
use hyper::header::HeaderValue;
use hyper::{HeaderMap, Method};
use tessa_clock::Wall;
use tokio::time::timeout;

use super::application::{Failure, Times};
use super::handover::{DEADLINE, FROM};
use super::label::KEY;
use super::meaning::meaning;
use super::{Application, Front};
use crate::settle::receiver::Answer;
use crate::settle::{State, deadline_text};

/// What one URL has shown of its ledger's table.
#[derive(Default)]
pub(super) struct Table {
    /// The headers of a void that asks for the first key which it has decided.
    sample: OnceLock<HeaderMap>,
    /// A bit for each URL whose sample it knows.
    knows: AtomicU32,
    /// Why it is taken for another table, while it is.
    trouble: Mutex<Option<String>>,
}

impl Table {
    /// It has given a verdict to a request with these `headers`.
    pub fn note_verdict(&self, headers: impl FnOnce() -> HeaderMap) {
        self.sample.get_or_init(|| {
            let (given, no_try) = (headers(), deadline_text(Wall(0)));
            let no_try = HeaderValue::try_from(no_try).expect("a time is plain text");
            let kept =
                [FROM, KEY].into_iter().filter_map(|it| Some((it.clone(), given.get(it)?.clone())));
            kept.chain([(DEADLINE, no_try)]).collect()
        });
    }

    pub fn trouble(&self) -> Option<String> {
        self.own_trouble().clone()
    }

    fn knows(&self, other: usize) -> bool {
        self.knows.load(Relaxed) & 1 << other != 0
    }

    fn own_trouble(&self) -> MutexGuard<'_, Option<String>> {
        self.trouble.lock().expect("nothing panics while it holds the trouble")
    }
}

/// The numbers of the other URLs that are not known to share the table of the one at `at`.
pub(super) fn strangers(front: &Front, at: usize) -> impl Iterator<Item = usize> {
    let own = &front.options.applications[at].1.table;
    let others = front.applications().enumerate().filter(move |it| it.0 != at);
    others.filter(move |(other, it)| !own.knows(*other) && !it.table.knows(at)).map(|it| it.0)
}

/// Whether either of these URLs has shown that the tables are not one.
pub(super) fn are_apart(front: &Front, one: usize, other: usize) -> bool {
    [one, other].iter().any(|&at| front.options.applications[at].1.table.own_trouble().is_some())
}

/// Says why the URL at `at` may get no message, if so.
pub(super) async fn check(
    front: &Front,
    at: usize,
    thread: usize,
    times: &Times,
) -> Result<(), String> {
    let own = &front.options.applications[at].1;
    for other in strangers(front, at) {
        let Application { table, site, .. } = &front.options.applications[other].1;
        let Some(sample) = table.sample.get() else { continue };
        let asking = Box::pin(is_decided(own, sample.clone(), thread, times));
        let late = |_| "the application did not answer a void in time";
        if !timeout(times.begin_by.left(), asking).await.map_err(late)?? {
            let why = format!(
                "its ledger lacks a key that {}{} has decided, so --one-ledger is not true; \
                 give them one table, or a gateway each",
                site.server,
                site.path.path()
            );
            return Err(own.table.own_trouble().insert(why).clone());
        }
        own.table.knows.fetch_or(1 << other, Relaxed);
        *own.table.own_trouble() = None;
    }
    Ok(())
}

async fn is_decided(
    application: &Application,
    void: HeaderMap,
    thread: usize,
    times: &Times,
) -> Result<bool, String> {
    let asked = application.ask(thread, Method::DELETE, void, Bytes::new(), times).await;
    let reply = asked.map_err(|(Failure::Unseen(why) | Failure::Unanswered(why))| why)?;
    match meaning(reply.status, &reply.headers, true) {
        Answer::Decided(state, _) => Ok(state != State::Void),
        Answer::NotTaken(_, why) | Answer::Unanswered(why) | Answer::Taken(why) => Err(why),
    }
}
