//! An HTTP server, by its URL.

use std::path::PathBuf;

use bytes::Bytes;
use http_body_util::Empty;
use hyper::body::Incoming;
use hyper::client::conn::http1;
use hyper::header::{ACCEPT_ENCODING, HOST, HeaderName, HeaderValue};
use hyper::http::request::Builder;
use hyper::{Response, Uri};
use hyper_util::rt::TokioIo;
use tessa_endpoint::DEFAULT_TIMEOUT;

use super::Stream;
use super::tls::{ClientTls, Identity, TlsError};
use crate::reach::reach;

/// A reply with more is none.
const MAX_REPLY_HEADERS: usize = 1000;

pub(super) type AnyError = Box<dyn std::error::Error + Send + Sync>;

/// Where requests go, and with which TLS.
pub struct Site {
    /// As `HOST:PORT`.
    pub(super) server: String,
    host_header: HeaderValue,
    pub(super) path: Uri,
    pub(super) tls: Option<ClientTls>,
}

/// Why a server cannot be called.
#[derive(Debug, thiserror::Error)]
pub enum BadSite {
    /// Its URL is wrong.
    #[error("{0}; give one such as http://127.0.0.1:8080/payments")]
    Url(&'static str),
    /// Its URL asks for no TLS.
    #[error("certificates are given for it, but it does not start with https://")]
    Plain,
    /// A file is wrong.
    #[error(transparent)]
    Tls(#[from] TlsError),
}

impl Site {
    /// For `https`, the server's certificate must be from an authority in the file `ca`, or without that
    /// from one which this machine trusts. The `identity` is shown if it asks.
    pub fn new(
        url: &str,
        ca: Option<PathBuf>,
        identity: Option<Identity>,
    ) -> Result<Site, BadSite> {
        let bad = BadSite::Url;
        let url: Uri = url.parse().map_err(|_| bad("it is no URL"))?;
        let authority = url.authority().filter(|it| !it.host().is_empty());
        let (is_tls, usual_port, authority) = match (url.scheme_str(), authority) {
            (Some("http"), Some(authority)) => (false, 80, authority),
            (Some("https"), Some(authority)) => (true, 443, authority),
            _ => return Err(bad("it does not start with http:// or https://, and a host")),
        };
        let port = match authority.as_str().strip_prefix(authority.host()) {
            Some("") => usual_port,
            Some(_) => authority.port_u16().ok_or(bad("its port is no number up to 65535"))?,
            None => return Err(bad("it holds a user or a password")),
        };
        if !is_tls && (ca.is_some() || identity.is_some()) {
            return Err(BadSite::Plain);
        }
        let query = url.query().map_or(String::new(), |query| format!("?{query}"));
        Ok(Site {
            server: format!("{}:{port}", authority.host()),
            host_header: authority.as_str().parse().map_err(|_| bad("its host is no name"))?,
            path: format!("{}{query}", url.path()).parse().map_err(|_| bad("its path is bad"))?,
            tls: is_tls.then(|| ClientTls::new(authority.host(), ca, identity)).transpose()?,
        })
    }

    /// Those of every request to it. One that names no coding would accept any (RFC 9110, section 12.5.3).
    pub(super) fn headers(&self) -> [(HeaderName, HeaderValue); 2] {
        [(HOST, self.host_header.clone()), (ACCEPT_ENCODING, HeaderValue::from_static("identity"))]
    }

    /// Makes a `request` with no body, on a connection of its own.
    pub(super) async fn send(&self, request: Builder) -> Result<Response<Incoming>, AnyError> {
        let socket = reach(&self.server, DEFAULT_TIMEOUT).await?;
        // It is to end in order, and with no reset.
        socket2::SockRef::from(&socket).set_linger(None)?;
        let stream: Box<dyn Stream> = match &self.tls {
            Some(tls) => Box::new(tls.connect(socket).await?),
            None => Box::new(socket),
        };
        let (mut sender, connection) = client().handshake(TokioIo::new(stream)).await?;
        tokio::spawn(connection);
        let mut request = request.body(Empty::<Bytes>::new())?;
        request.headers_mut().extend(self.headers());
        Ok(sender.send_request(request).await?)
    }
}

/// Reads the heads that real servers write.
pub(super) fn client() -> http1::Builder {
    let mut builder = http1::Builder::new();
    builder
        .max_headers(MAX_REPLY_HEADERS)
        .title_case_headers(true)
        .allow_obsolete_multiline_headers_in_responses(true)
        .allow_spaces_after_header_name_in_responses(true);
    builder
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urls_are_read_or_refused_with_a_cause() {
        for (url, server, path) in [
            ("http://localhost", "localhost:80", "/"),
            ("http://[::1]:81?a=b", "[::1]:81", "/?a=b"),
            ("HTTP://127.0.0.1:8080/in/", "127.0.0.1:8080", "/in/"),
        ] {
            let site = Site::new(url, None, None).unwrap();
            assert_eq!((&*site.server, &*site.path.to_string()), (server, path));
        }
        for (url, words) in [
            ("http://localhost/", "does not start with https://"),
            ("https://localhost/", "no-such-ca.pem"),
            ("localhost:80", "http://"),
            ("http://me:secret@localhost/", "password"),
            ("http://localhost:99999/", "port"),
            ("a b", "no URL"),
        ] {
            let refused = Site::new(url, Some("no-such-ca.pem".into()), None);
            let error = refused.err().unwrap().to_string();
            assert!(error.contains(words), "{url}: {error}");
        }
    }
}
