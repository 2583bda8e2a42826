//! The pages that speak of this process alone: `/ready`, `/health`, `/metrics` and `/status`.

use hyper::http::request::Parts;
use hyper::{Method, StatusCode};
use tessa_ops::Page;

use super::Daemon;
use super::reply::{Refusal, Reply, typed};
use super::rights::Client;

const READY: &str = "/ready";

/// Whether the request is for one of them.
pub(super) fn has(head: &Parts) -> bool {
    let path = head.uri.path();
    (head.method == Method::GET || head.method == Method::HEAD)
        && (path == READY || Page::at(path).is_some())
}

pub(super) async fn get(daemon: &Daemon, client: &Client, head: &Parts) -> Result<Reply, Refusal> {
    let (is_ok, kind, text) = match Page::at(head.uri.path()) {
        Some(page) => {
            client.require(client.operates || matches!(page, Page::Health), "read that page")?;
            page.render(daemon.snapshot().await)
        }
        None => {
            let hindrance = daemon.hindrance();
            let text = format!("{}\n", hindrance.unwrap_or("ok"));
            (hindrance.is_none(), "text/plain; charset=utf-8", text)
        }
    };
    let status = if is_ok { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    Ok(typed(status, kind, text.into()))
}
