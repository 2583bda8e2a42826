//! Tells an application's rejection from a refusal at its door.
//!
//! A server before the application answers 4xx if it does not admit the gateway, or knows no such path. Nothing
//! shows whose reply that is. But a verdict depends on the message. So a 4xx that names its cause is taken at its word,
//! and any other is a verdict only if a GET, which has no message, is answered otherwise. Either way nothing was done,
//! so in doubt the message is "not taken".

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
    /// The last that a message and a GET both got, and when a GET first fared otherwise. Messages that set off
    /// before then may have met the server before it was mended.
    page: Option<(Page, Option<Deadline>)>,
    /// Why the last reply did not count. No mere connection shows whether that has ended.
    trouble: Option<String>,
}

/// What replies are compared by. Their text may have a time, or a request's id or method.
#[derive(PartialEq)]
struct Page {
    status: StatusCode,
    kind: Option<HeaderValue>,
    /// Only that of a 400, which many applications give to a GET too.
    bytes: Option<usize>,
}

/// Only these two speak of a request's content (RFC 9110, sections 15.5.10 and 15.5.21).
pub(super) fn may_give(status: StatusCode) -> bool {
    status.is_client_error()
        && !matches!(status, StatusCode::CONFLICT | StatusCode::UNPROCESSABLE_ENTITY)
}

/// What a reply says that it refuses, if all messages have that in common. A GET proves nothing against it: that has
/// another method, and may reach another server once this one has hung up.
fn named_cause(status: StatusCode, said: Option<&courier::Answer>) -> Option<&'static str> {
    // nginx sends its statuses 495 to 497 as a 400 with these titles.
    const TITLES: [&[u8]; 3] =
        [b"The SSL certificate error", b"No required SSL certificate", b"The plain HTTP request"];
    match (status, said) {
        (StatusCode::METHOD_NOT_ALLOWED, _) => Some("any POST to that URL"),
        (
            StatusCode::PROXY_AUTHENTICATION_REQUIRED
            | StatusCode::MISDIRECTED_REQUEST
            | StatusCode::UPGRADE_REQUIRED,
            _,
        ) => Some("the connection"),
        (_, Some(courier::Answer::Given { body, .. })) => {
            let title = body.strip_prefix(b"<html>\r\n<head><title>400 ")?;
            TITLES.iter().any(|it| title.starts_with(it)).then_some("the connection")
        }
        _ => None,
    }
}

impl Known {
    /// Whether the `page` for a message that `began` then may be a refusal, now that a GET has had the `other`.
    fn is_refusal(&mut self, page: Page, other: &Page, began: Deadline) -> bool {
        if page == *other {
            self.page = Some((page, None));
            return true;
        }
        let known = self.page.as_mut().filter(|(it, _)| *it == page);
        known.is_some_and(|(_, mended)| began <= *mended.get_or_insert_with(Deadline::now))
    }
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
        let bytes = bytes.filter(|_| reply.status == StatusCode::BAD_REQUEST);
        Page { status: reply.status, kind: reply.headers.get(CONTENT_TYPE).cloned(), bytes }
    }
}

impl Application {
    /// Checks that a `reply`, whose body has `said` that, is about the message that `began` with this `permit`.
    pub(super) async fn check_rejection(
        &self,
        thread: usize,
        reply: Answer,
        said: Option<&courier::Answer>,
        began: Deadline,
        permit: Permit,
    ) -> Result<(), String> {
        let (page, status) = (Page::of(&reply, said), reply.status);
        // First, since the application may serve one connection at a time.
        let _ = timeout(KEEP_IDLE, self.finish(thread, reply)).await;
        let doubt = match named_cause(status, said) {
            Some(cause) => Some(format!("which refuses {cause}")),
            None => match self.get(thread, permit).await {
                Ok(other) => (self.door.known().is_refusal(page, &other, began))
                    .then(|| "just as it did a GET with no message".to_owned()),
                Err(Failure::Unseen(why) | Failure::Unanswered(why)) => {
                    Some(format!("and then a GET with no message failed: {why}"))
                }
            },
        };
        let trouble = doubt.map(|it| format!("the application's server answered {status}, {it}"));
        self.door.known().trouble.clone_from(&trouble);
        trouble.map_or(Ok(()), Err)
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
