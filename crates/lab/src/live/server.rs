//! The map's HTTP server.
//!
//! The page itself holds nothing of the lab. Every other request needs the token in its `Authorization` header. No
//! cookie stands in for that, so a request that another site has the browser make is refused, under whichever host name.

use std::convert::Infallible;
use std::net::TcpListener;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use aws_lc_rs::constant_time::verify_slices_are_equal;
use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode, header};
use hyper_util::rt::{TokioIo, TokioTimer};
use serde_json::to_string;

use super::Live;
use crate::page::{Outline, Page};

const MAX_BODY: usize = 4096;
const TEXT: &str = "text/plain; charset=utf-8";
const PAGE: Page<'_> = Page {
    title: "Tessa lab",
    style: include_str!("../../web/live.css"),
    body: include_str!("../../web/live.html"),
    scripts: &[include_str!("../../web/chart.js"), include_str!("../../web/live.js")],
};

pub(super) fn start(listener: TcpListener, live: Arc<Live>) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    listener.set_nonblocking(true)?;
    let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
    let accept = async move {
        loop {
            let Ok((stream, _)) = listener.accept().await else {
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            };
            let live = live.clone();
            let service = service_fn(move |request| respond(live.clone(), request));
            let stream = TokioIo::new(stream);
            tokio::spawn(
                http1::Builder::new().timer(TokioTimer::new()).serve_connection(stream, service),
            );
        }
    };
    thread::Builder::new().name("map".into()).spawn(move || runtime.block_on(accept))?;
    Ok(())
}

async fn respond(
    live: Arc<Live>,
    request: Request<Incoming>,
) -> Result<Response<Full<Bytes>>, Infallible> {
    let (status, kind, body) = answer(live, request).await;
    let response = Response::builder()
        .status(status)
        .header(header::CONTENT_TYPE, kind)
        .header(header::CACHE_CONTROL, "no-store")
        .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
        .header(header::CONTENT_SECURITY_POLICY, "frame-ancestors 'none'");
    Ok(response.body(body.into()).expect("the headers are valid"))
}

async fn answer(live: Arc<Live>, request: Request<Incoming>) -> (StatusCode, &'static str, String) {
    let (head, body) = request.into_parts();
    let shown = head.headers.get(header::AUTHORIZATION).map_or(&[][..], |it| it.as_bytes());
    let is_ours =
        verify_slices_are_equal(shown, format!("Bearer {}", live.token).as_bytes()).is_ok();
    let work: fn(&Live, &str) -> Result<String> = match (head.method.as_str(), head.uri.path()) {
        ("GET", "/") => return (StatusCode::OK, "text/html; charset=utf-8", PAGE.html()),
        _ if !is_ours => {
            let words = "Open the whole address that the lab has printed, with its part after #";
            return (StatusCode::FORBIDDEN, TEXT, words.to_owned());
        }
        ("GET", "/topology") => |live, _| Ok(to_string(&Outline::new(&live.lab.layout.topology))?),
        ("GET", "/state") => |live, _| Ok(to_string(&live.standing()?)?),
        ("POST", "/fault") => |live, event| Ok(to_string(&live.play(event)?)?),
        ("POST", "/flow") => {
            |live, ends| Ok(to_string(&live.follow(serde_json::from_str(ends)?)?)?)
        }
        _ => return (StatusCode::NOT_FOUND, TEXT, "There is no such page".to_owned()),
    };
    let Ok(body) = Limited::new(body, MAX_BODY).collect().await else {
        return (
            StatusCode::PAYLOAD_TOO_LARGE,
            TEXT,
            format!("A request has {MAX_BODY} bytes at most"),
        );
    };
    let work = move || work(&live, str::from_utf8(&body.to_bytes())?);
    match tokio::task::spawn_blocking(work).await.map_err(anyhow::Error::from).flatten() {
        Ok(json) => (StatusCode::OK, "application/json", json),
        Err(error) => (StatusCode::BAD_REQUEST, TEXT, format!("{error:#}")),
    }
}
