//! Who may use a gateway.

use std::net::IpAddr;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_rs::digest::{Digest, SHA256, digest};
use hyper::header::{AUTHORIZATION, HOST, ORIGIN};
use hyper::http::uri::Authority;
use hyper::{HeaderMap, StatusCode};

use super::reply::Refusal;
use super::tls::Caller;

/// As many characters as 96 random bits take in base64.
const MIN_TOKEN_CHARS: usize = 16;

/// The secret that clients show as `Authorization: Bearer …`. Only its digest is kept.
pub struct Token(Digest);

impl Token {
    /// Takes the text of a token file. Blanks and line ends around it do not count.
    pub fn new(text: &str) -> Result<Token, String> {
        let text = text.trim();
        if text.len() < MIN_TOKEN_CHARS || !text.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(format!(
                "a token is {MIN_TOKEN_CHARS} or more ASCII characters with no blank; \
                 make one with `head -c 24 /dev/urandom | base64`"
            ));
        }
        Ok(Token(digest(&SHA256, text.as_bytes())))
    }

    fn is_shown_in(&self, headers: &HeaderMap) -> bool {
        let shown = headers.get(AUTHORIZATION).and_then(|it| it.to_str().ok()?.split_once(' '));
        shown.is_some_and(|(scheme, text)| {
            let shown = digest(&SHA256, text.trim().as_bytes());
            scheme.eq_ignore_ascii_case("bearer")
                && verify_slices_are_equal(shown.as_ref(), self.0.as_ref()).is_ok()
        })
    }
}

/// Refuses web pages, clients without the token, and those whose certificate no longer holds.
///
/// A browser adds `Origin` to every POST (the Fetch standard, "append a request Origin header"),
/// and a page cannot remove it. `Host` gives away a page whose own name was pointed at loopback.
pub(super) fn admit(
    headers: &HeaderMap,
    token: Option<&Token>,
    caller: Option<&Caller>,
) -> Result<(), Refusal> {
    if headers.contains_key(ORIGIN) || headers.get("sec-fetch-site").is_some_and(|it| it != "none")
    {
        let why = "the request has an Origin or Sec-Fetch-Site header, so it is from a web page";
        return Err(Refusal::new(StatusCode::FORBIDDEN, why));
    }
    caller.map_or(Ok(()), Caller::check).map_err(|error| {
        let why = format!("this connection's certificate is no longer trusted: {error}");
        Refusal::new(StatusCode::FORBIDDEN, why)
    })?;
    match token {
        Some(token) if !token.is_shown_in(headers) => {
            let why = "the header Authorization must be \"Bearer\" and the gateway's token";
            Err(Refusal::new(StatusCode::UNAUTHORIZED, why))
        }
        None if caller.is_some() => Ok(()),
        None if !headers.get_all(HOST).iter().all(|host| is_loopback(host.as_bytes())) => {
            let why = "without a token or a certificate, the header Host must be localhost or a loopback address";
            Err(Refusal::new(StatusCode::FORBIDDEN, why))
        }
        _ => Ok(()),
    }
}

fn is_loopback(host: &[u8]) -> bool {
    Authority::try_from(host).is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name.eq_ignore_ascii_case("localhost")
            || name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    })
}
