//! The operator's side of `PUT /v1/messages/KEY`, `PUT /v1/resend/KEY` and `GET /v1/group`.

use std::io;
use std::time::Duration;

use http_body_util::{BodyExt, Limited};
use hyper::header::AUTHORIZATION;
use hyper::http::request::Builder;
use hyper::{Request, StatusCode};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::Value;
use tessa_endpoint::IsdAs;
use tokio::time::timeout;

use super::server::TESSA_LOG;
use super::site::{AnyError, Site};

/// A gateway answers after one sync, or says that it cannot.
const PATIENCE: Duration = Duration::from_secs(15);
/// Far more than an outcome takes.
const MAX_REPLY_BYTES: usize = 1 << 20;

/// Has the gateway `at` a site record the `outcome` of an unknown key, which it has
/// received `from` a member or else sent. A `deadline` names the try. Returns its reply.
pub async fn settle_key(
    at: &Site,
    token: Option<&str>,
    from: Option<IsdAs>,
    key: &str,
    outcome: &str,
    deadline: Option<&str>,
) -> io::Result<Value> {
    let [key, outcome] = [key, outcome].map(|it| utf8_percent_encode(it, NON_ALPHANUMERIC));
    let from = from.map(|member| format!("&from={member}")).unwrap_or_default();
    let deadline = deadline.map(|it| utf8_percent_encode(it, NON_ALPHANUMERIC));
    let deadline = deadline.map(|it| format!("&deadline={it}")).unwrap_or_default();
    put(at, token, format!("/v1/messages/{key}?outcome={outcome}{from}{deadline}")).await
}

/// Has it send a stored message that it holds since its log was copied, once the receiver's ledger has said that it
/// lacks the key, or without asking if that `is_forced`. Returns its reply.
pub async fn resend_held(
    at: &Site,
    token: Option<&str>,
    key: &str,
    is_forced: bool,
) -> io::Result<Value> {
    let key = utf8_percent_encode(key, NON_ALPHANUMERIC);
    put(at, token, format!("/v1/resend/{key}?force={is_forced}")).await
}

/// Its group's seats, as the leader sees them. Failing that, its own `/status`, which says why it has none.
pub async fn group_status(at: &Site, token: Option<&str>) -> io::Result<Value> {
    let own = ask(at, token, Request::get("/status")).await?;
    match ask(at, token, Request::get("/v1/group")).await {
        Err(_) if own.get("seat").is_some() => Ok(own),
        group => group,
    }
}

async fn put(at: &Site, token: Option<&str>, target: String) -> io::Result<Value> {
    let log = ask(at, token, Request::get("/v1/log")).await?;
    let request = Request::put(target).header(TESSA_LOG, log["log"].as_str().unwrap_or_default());
    ask(at, token, request).await
}

async fn ask(at: &Site, token: Option<&str>, mut request: Builder) -> io::Result<Value> {
    if let Some(token) = token {
        request = request.header(AUTHORIZATION, format!("Bearer {token}"));
    }
    let exchange = async {
        let (head, body) = at.send(request).await?.into_parts();
        let body = Limited::new(body, MAX_REPLY_BYTES).collect().await?.to_bytes();
        match (head.status, serde_json::from_slice::<Value>(&body)) {
            (StatusCode::OK, Ok(reply)) => Ok(reply),
            (status, Ok(reply)) => Err(reply["reason"].as_str().unwrap_or(status.as_str()).into()),
            (status, Err(_)) => {
                Err(format!("it answers {status}, and not as a gateway does").into())
            }
        }
    };
    timeout(PATIENCE, exchange).await?.map_err(io::Error::other::<AnyError>)
}
