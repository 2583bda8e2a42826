//! Keeps requests from the application while it is down, or has asked for time.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::pin::pin;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use hyper::header::{CONNECTION, RETRY_AFTER};
use hyper::{HeaderMap, Request};
use tessa_endpoint::{DEFAULT_TIMEOUT, Deadline, IsdAs};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout, timeout_at};

use super::Site;
use super::outage::{Outage, Pass, Status, Streak, Turn};
use crate::settle::Key;

/// From one probe to the next, while the application is down.
const PROBE_PAUSE: Duration = Duration::from_millis(500);
/// The longest wait for a probe, after which the sender may try another instance: the bound on a failover.
const MAX_WAIT: Duration = Duration::from_secs(1);
/// A longer `Retry-After` counts as this.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(3600);
/// So many are remembered: two full outboxes.
const MAX_PUT_OFF: usize = 1_000_000;

#[derive(Default)]
pub(super) struct Holds {
    state: Mutex<State>,
    hasher: RandomState,
    probe_is_due: Notify,
    probed: Notify,
}

#[derive(Default)]
struct State {
    outage: Outage,
    streak: Streak,
    /// By the hash of a key, and of whether the request voids it.
    put_off: HashMap<u64, Deadline>,
}

/// What a request has come to.
pub(super) enum Came<'a> {
    Decided,
    /// The application did not see it, or wants it later.
    NotTaken,
    /// Its server takes no message at that URL, for this reason.
    Refused(&'a str),
    /// The application may have acted.
    Undecided(Status, &'a str),
}

impl Holds {
    /// Lets a message of `member` through, or says why not by `begin_by`.
    pub async fn pass(&self, member: IsdAs, begin_by: Deadline) -> Result<Pass, String> {
        let came = Deadline::now();
        loop {
            let probed = pin!(self.probed.notified());
            let turn = self.state().outage.turn(member, came, Deadline::now());
            match turn {
                Turn::Go(pass) => return Ok(pass),
                Turn::Held(why) => return Err(why),
                Turn::AwaitProbe => {}
            }
            let limit = came + ((begin_by - came) / 2).min(MAX_WAIT);
            timeout_at(Instant::from_std(limit.instant()), probed).await.map_err(|_| {
                "the application has left a message undecided, and has not answered OPTIONS since"
            })?;
        }
    }

    /// Only a request that no ledger would settle has a `pass`.
    pub fn note(&self, pass: Option<Pass>, came: Came) {
        let State { outage, streak, .. } = &mut *self.state();
        match came {
            Came::Decided => streak.end(),
            Came::NotTaken => {}
            Came::Refused(why) => streak.add(why, true),
            Came::Undecided(status, why) => {
                streak.add(why, pass.is_some() && status.is_some_and(|it| !it.is_server_error()));
            }
        }
        let Some(pass) = pass else { return };
        match came {
            Came::Decided => outage.decided(pass, Deadline::now()),
            Came::NotTaken | Came::Refused(_) => outage.not_taken(pass),
            Came::Undecided(status, _) => outage.lost(pass, status, Deadline::now()),
        }
        if outage.wants_probe() {
            self.probe_is_due.notify_one();
        }
    }

    /// Probes the application at `site` whenever that is due.
    pub async fn watch(&self, site: &Site) -> ! {
        loop {
            let is_down = self.state().outage.is_down();
            match is_down {
                true => drop(timeout(PROBE_PAUSE, self.probe_is_due.notified()).await),
                false => self.probe_is_due.notified().await,
            }
            let (began, request) = (Deadline::now(), Request::options(site.path.clone()));
            let reply = timeout(DEFAULT_TIMEOUT, site.send(request.header(CONNECTION, "close")));
            let got = reply.await.ok().and_then(Result::ok).map(|reply| reply.status());
            let State { outage, streak, .. } = &mut *self.state();
            outage.probed(began, got);
            if is_down && !outage.is_down() {
                streak.end();
            }
            self.probed.notify_waiters();
        }
    }

    /// Obeys the `Retry-After` among the `headers` of a reply to a request that will be made again.
    pub fn put_off(&self, key: &Key, is_void: bool, headers: &HeaderMap) {
        let Some(wait) = retry_after(headers, SystemTime::now()) else { return };
        let put_off = &mut self.state().put_off;
        if put_off.len() < MAX_PUT_OFF {
            put_off.insert(self.hasher.hash_one((key, is_void)), Deadline::after(wait));
        }
    }

    pub fn is_put_off(&self, key: &Key, is_void: bool) -> bool {
        let put_off = &self.state().put_off;
        !put_off.is_empty()
            && put_off.get(&self.hasher.hash_one((key, is_void))).is_some_and(|it| !it.has_passed())
    }

    pub fn tidy(&self) {
        let now = Deadline::now();
        self.state().put_off.retain(|_, until| now < *until);
    }

    /// The operator has changed something, so what the application has shown may be out of date.
    pub fn forget(&self) {
        self.state().outage = Outage::default();
        self.probed.notify_waiters();
    }

    pub fn trouble(&self) -> Vec<String> {
        let state = self.state();
        state.outage.trouble().into_iter().chain(state.streak.trouble()).collect()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it holds them")
    }
}

/// It gives seconds, or a date (RFC 9110, section 10.2.3).
fn retry_after(headers: &HeaderMap, now: SystemTime) -> Option<Duration> {
    let text = headers.get(RETRY_AFTER)?.to_str().ok()?;
    let by_date = || httpdate::parse_http_date(text).ok()?.duration_since(now).ok();
    Some(text.parse().ok().map(Duration::from_secs).or_else(by_date)?.min(MAX_RETRY_AFTER))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retry_after_is_read_in_both_forms_and_bounded() {
        for (text, seconds) in [
            ("3", Some(3)),
            ("18446744073709551615", Some(3600)),
            ("Thu, 01 Jan 1970 00:02:00 GMT", Some(60)),
            ("Thu, 01 Jan 1970 00:00:30 GMT", None),
            ("-1", None),
            ("soon", None),
        ] {
            let headers = HeaderMap::from_iter([(RETRY_AFTER, text.parse().unwrap())]);
            let wait = retry_after(&headers, SystemTime::UNIX_EPOCH + Duration::from_secs(60));
            assert_eq!(wait, seconds.map(Duration::from_secs), "{text}");
        }
    }
}
