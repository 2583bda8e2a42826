//! Tells an application's rejection from a refusal at its door.
//!
//! A server before the application answers 4xx if it does not admit the gateway, or knows no such path. No status or
//! page shows whose reply that is. But a verdict depends on the message, so a 4xx is one only if a GET, which has no
//! message, is answered otherwise. Either way nothing was done, so in doubt the message is "not taken".

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::{HeaderMap, Method, StatusCode};
use tessa_endpoint::{DEFAULT_TIMEOUT, Deadline, Permit, courier};
use tokio::time::timeout;

use super::Application;
use super::application::{Answer, Failure, KEEP_IDLE, Times};

/// What is known of the refusals there.
#[derive(Default)]
pub(super) struct Door(Mutex<Known>);

#[derive(Default)]
struct Known {
    /// The last that a message and a GET both got. The next GET may come after the server is mended, or reach another.
    page: Option<Page>,
    /// Why the last reply did not count. No mere connection shows whether that has ended.
    trouble: Option<String>,
}

/// What replies are compared by. Their text may have a time, or a request's id.
#[derive(PartialEq)]
struct Page {
    status: StatusCode,
    kind: Option<HeaderValue>,
    /// `None` if the body could not be read.
    bytes: Option<usize>,
}

/// Only these two speak of a request's content (RFC 9110, sections 15.5.10 and 15.5.21).
pub(super) fn may_give(status: StatusCode) -> bool {
    status.is_client_error()
        && !matches!(status, StatusCode::CONFLICT | StatusCode::UNPROCESSABLE_ENTITY)
}

impl Door {
    /// A reply has come that was no such refusal.
    pub fn note_passed(&self) {
        self.known().trouble = None;
    }

    pub fn trouble(&self) -> Option<String> {
        self.known().trouble.clone()
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.0.lock().expect("nothing panics while it holds the door")
    }
}

impl Page {
    fn of(reply: &Answer, said: Option<&courier::Answer>) -> Page {
        let bytes = said.map_or(Some(0), |said| match said {
            courier::Answer::Given { body, .. } => Some(body.len()),
            courier::Answer::Missing(..) => None,
        });
        Page { status: reply.status, kind: reply.headers.get(CONTENT_TYPE).cloned(), bytes }
    }
}

impl Application {
    /// Checks that a `reply`, whose body has `said` that, is about the message with this `permit`.
    pub(super) async fn check_rejection(
        &self,
        thread: usize,
        reply: Answer,
        said: Option<&courier::Answer>,
        permit: Permit,
    ) -> Result<(), String> {
        let (page, status) = (Page::of(&reply, said), reply.status);
        // First, since the application may serve one connection at a time.
        let _ = timeout(KEEP_IDLE, self.finish(thread, reply)).await;
        let is_known = self.door.known().page.as_ref() == Some(&page);
        let is_for_all = match is_known {
            true => Ok(true),
            false => self.get(thread, permit).await.map(|other| other == page),
        };
        let mut known = self.door.known();
        let doubt = match is_for_all {
            Ok(false) => None,
            Ok(true) => {
                known.page = Some(page);
                Some("just as it does a GET with no message".to_owned())
            }
            Err(Failure::Unseen(why) | Failure::Unanswered(why)) => {
                Some(format!("and then a GET with no message failed: {why}"))
            }
        };
        known.trouble = doubt.map(|it| format!("the application's server answered {status}, {it}"));
        known.trouble.clone().map_or(Ok(()), Err)
    }

    async fn get(&self, thread: usize, mut permit: Permit) -> Result<Page, Failure> {
        // It hands nothing over, so it may follow an answer that came late.
        let begin_by = Deadline::after(DEFAULT_TIMEOUT).max(permit.answer_by);
        permit.hand_over_by = begin_by;
        let times = Times { permit, begin_by, late: Duration::ZERO };
        let mut reply =
            self.ask(thread, Method::GET, HeaderMap::new(), Bytes::new(), &times).await?;
        let said = reply.read(KEEP_IDLE).await;
        let page = Page::of(&reply, said.as_ref());
        let _ = timeout(KEEP_IDLE, self.finish(thread, reply)).await;
        Ok(page)
    }
}
