//! Who may use a gateway.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::RwLock;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_rs::digest::{Digest, SHA256, digest};
use hyper::header::{AUTHORIZATION, HOST, ORIGIN};
use hyper::http::uri::Authority;
use hyper::{HeaderMap, StatusCode};

use super::reply::Refusal;
use super::tls::Caller;

/// As many characters as 96 random bits take in base64.
const MIN_TOKEN_CHARS: usize = 16;

/// The secrets that clients may show as `Authorization: Bearer …`. Only their digests are kept.
pub(super) struct Tokens(Vec<Digest>);

/// A file of [`Tokens`], which can be read again.
pub struct TokenFile {
    path: PathBuf,
    /// With why the last reading was not taken.
    state: RwLock<(Tokens, Option<String>)>,
}

impl TokenFile {
    /// Fails with the file's name, and what is wrong with it.
    pub fn read(path: PathBuf) -> Result<TokenFile, String> {
        Ok(TokenFile { state: RwLock::new((Tokens::read(&path)?, None)), path })
    }

    pub(super) fn reload(&self) {
        let read = Tokens::read(&self.path);
        let state = &mut *self.state.write().expect("nothing panics while it holds the tokens");
        match read {
            Ok(tokens) => {
                *state = (tokens, None);
                tracing::info!("reloaded the tokens");
            }
            Err(error) => {
                tracing::error!(error, "keeping the old tokens");
                state.1 = Some(error);
            }
        }
    }

    pub(super) fn with<T>(&self, look: impl FnOnce(&Tokens) -> T) -> T {
        look(&self.state.read().expect("nothing panics while it holds the tokens").0)
    }

    pub(super) fn trouble(&self) -> Option<String> {
        let state = self.state.read().expect("nothing panics while it holds the tokens");
        Some(format!("the last reload was refused, and the old tokens stay: {}", state.1.as_ref()?))
    }
}

impl Tokens {
    fn read(path: &Path) -> Result<Tokens, String> {
        let text = tessa_config::read_text(path).map_err(|error| error.to_string())?;
        Tokens::new(&text).map_err(|why| format!("{}: {why}", path.display()))
    }

    /// Takes one from each line. Blanks around it do not count.
    pub fn new(text: &str) -> Result<Tokens, String> {
        let lines = || text.lines().map(str::trim).filter(|it| !it.is_empty());
        let is_token = |it: &str| {
            it.len() >= MIN_TOKEN_CHARS && it.bytes().all(|byte| byte.is_ascii_graphic())
        };
        if lines().next().is_none() || !lines().all(is_token) {
            return Err(format!(
                "a token is a line of {MIN_TOKEN_CHARS} or more ASCII characters with no blank; \
                 make one with `head -c 24 /dev/urandom | base64`"
            ));
        }
        Ok(Tokens(lines().map(|it| digest(&SHA256, it.as_bytes())).collect()))
    }

    fn is_shown_in(&self, headers: &HeaderMap) -> bool {
        let shown = headers.get(AUTHORIZATION).and_then(|it| it.to_str().ok()?.split_once(' '));
        shown.is_some_and(|(scheme, text)| {
            let shown = digest(&SHA256, text.trim().as_bytes());
            scheme.eq_ignore_ascii_case("bearer")
                && self
                    .0
                    .iter()
                    .any(|it| verify_slices_are_equal(shown.as_ref(), it.as_ref()).is_ok())
        })
    }
}

/// Refuses web pages, clients without the token, and those whose certificate no longer holds.
///
/// A browser adds `Origin` to every POST (the Fetch standard, "append a request Origin header"),
/// and a page cannot remove it. `Host` gives away a page whose own name was pointed at loopback.
pub(super) fn admit(
    headers: &HeaderMap,
    token: Option<&Tokens>,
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
