//! Who may use a gateway.

use std::net::IpAddr;
use std::sync::{Arc, LazyLock};

use hyper::header::{AUTHORIZATION, HOST, ORIGIN};
use hyper::http::uri::Authority;
use hyper::{HeaderMap, StatusCode};

use super::reply::Refusal;
use super::rights::Client;
use super::roster::Roster;
use super::tls::Caller;

static ANYBODY: LazyLock<Arc<Client>> = LazyLock::new(|| Arc::new(Client::with_all_rights()));

/// Refuses web pages, clients that are not on the roster, and those whose certificate no longer holds.
///
/// A browser adds `Origin` to every POST (the Fetch standard, "append a request Origin header"),
/// and a page cannot remove it. `Host` gives away a page whose own name was pointed at loopback.
pub(super) fn admit(
    headers: &HeaderMap,
    roster: Option<&Roster>,
    caller: Option<&Caller>,
) -> Result<Arc<Client>, Refusal> {
    if headers.contains_key(ORIGIN) || headers.get("sec-fetch-site").is_some_and(|it| it != "none")
    {
        let why = "the request has an Origin or Sec-Fetch-Site header, so it is from a web page";
        return Err(Refusal::new(StatusCode::FORBIDDEN, why));
    }
    caller.map_or(Ok(()), Caller::check).map_err(|error| {
        let why = format!("this connection's certificate is no longer trusted: {error}");
        Refusal::new(StatusCode::FORBIDDEN, why)
    })?;
    let Some(roster) = roster else {
        if caller.is_none() && !headers.get_all(HOST).iter().all(|it| is_loopback(it.as_bytes())) {
            let why = "without a token or a certificate, the header Host must be localhost or a loopback address";
            return Err(Refusal::new(StatusCode::FORBIDDEN, why));
        }
        return Ok(Arc::clone(&ANYBODY));
    };
    let shown = headers.get(AUTHORIZATION).and_then(|it| it.to_str().ok()?.split_once(' '));
    let token = shown.filter(|it| it.0.eq_ignore_ascii_case("bearer")).map(|it| it.1.trim());
    let mut fitting = roster.fitting(token, caller.map_or(&[], |it| &it.names));
    match (fitting.next(), fitting.next()) {
        (Some(client), None) => Ok(Arc::clone(client)),
        (None, _) => {
            let why = "the header Authorization must be \"Bearer\" and the gateway's token for this client, or its certificate must name it";
            Err(Refusal::new(StatusCode::UNAUTHORIZED, why))
        }
        _ => Err(Refusal::new(StatusCode::FORBIDDEN, "the token and certificate fit two clients")),
    }
}

fn is_loopback(host: &[u8]) -> bool {
    Authority::try_from(host).is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name.eq_ignore_ascii_case("localhost")
            || name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    })
}
