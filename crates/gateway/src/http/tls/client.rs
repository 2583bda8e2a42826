//! TLS to the server that receives.
//!
//! In TLS 1.3 a client's handshake ends before the server has judged its certificate (RFC 8446,
//! section 4.4.2.4). A payment that was written into such a connection would look unanswered, and wait for the
//! operator. So a server's alert counts as proof that it read nothing. Some servers only hang up, so until one
//! has answered, each new connection first waits for that.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::ServerName;
use rustls::sign::SingleCertAndKey;
use rustls::{AlertDescription, ClientConfig, ClientConnection};
use tessa_clock::Deadline;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::authorities::Authorities;
use super::{CHECK_HOLDS, Edition, Expiry, Identity, Reloadable, TlsError, explain};

/// How long a server has to hang up, besides as long as its handshake took: a few of a busy machine's time slices.
const JUDGING: Duration = Duration::from_millis(50);

/// What a client shows one server, and asks of it.
pub struct ClientTls {
    server: ServerName<'static>,
    files: Reloadable<Settings>,
}

struct Settings {
    connector: TlsConnector,
    authorities: Authorities,
    expiry: Option<Expiry>,
    /// Whether the server answered on the last new connection that has shown either way.
    is_welcome: AtomicBool,
}

/// The encryption of one connection, apart from its socket.
pub(in crate::http) struct Session {
    tls: ClientConnection,
    files: Arc<Edition<Settings>>,
    checked_until: Deadline,
    was_answered: bool,
    was_refused: bool,
}

impl ClientTls {
    /// The `server` is a URL's host. Its certificate must be from an authority in the file `ca`, or
    /// without that from one which this machine trusts.
    pub(in crate::http) fn new(
        server: &str,
        ca: Option<PathBuf>,
        identity: Option<Identity>,
    ) -> Result<ClientTls, TlsError> {
        let server = ServerName::try_from(server.trim_matches(['[', ']']).to_owned())
            .map_err(|_| TlsError(format!("no certificate can have the name {server}")))?;
        let files = Reloadable::new(move || {
            let (own, expiry) = identity.as_ref().map(Identity::read).transpose()?.unzip();
            let expiry = expiry.flatten();
            Ok((Settings::read(ca.as_deref(), own, expiry.clone())?, expiry))
        })?;
        Ok(ClientTls { server, files })
    }

    pub(in crate::http) fn reload(&self) {
        self.files.reload();
    }

    pub(in crate::http) fn trouble(&self) -> Vec<String> {
        self.files.trouble()
    }

    pub(in crate::http) async fn connect(
        &self,
        socket: TcpStream,
    ) -> io::Result<TlsStream<TcpStream>> {
        self.files.current().settings.connect(&self.server, socket).await
    }

    /// Makes a connection fit for payments.
    pub(in crate::http) async fn begin(&self, socket: &mut TcpStream) -> io::Result<Session> {
        let (files, began) = (self.files.current(), Instant::now());
        let mut stream = files.settings.connect(&self.server, socket).await?;
        if !files.settings.is_welcome.load(Relaxed)
            && let Ok(read) = timeout(JUDGING + began.elapsed(), stream.read(&mut [0])).await
        {
            let alert = read.err().filter(|error| error.kind() == ErrorKind::InvalidData);
            let why = "it hangs up after the TLS handshake, as if it wanted another certificate";
            return Err(alert.unwrap_or_else(|| io::Error::other(why)));
        }
        let (tls, checked_until) = (stream.into_inner().1, Deadline::after(CHECK_HOLDS));
        Ok(Session { tls, files, checked_until, was_answered: false, was_refused: false })
    }
}

impl Settings {
    fn read(
        ca: Option<&Path>,
        own: Option<Arc<SingleCertAndKey>>,
        expiry: Option<Expiry>,
    ) -> Result<Settings, TlsError> {
        let authorities = ca.map_or_else(|| Ok(Authorities::of_system()), Authorities::read)?;
        let source = ca.unwrap_or(Path::new("this machine's certificate authorities"));
        let verifier = WebPkiServerVerifier::builder_with_provider(
            authorities.roots.clone(),
            default_provider().into(),
        )
        .build()
        .map_err(|error| TlsError::of(source, error))?;
        let builder = ClientConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("the provider has both versions")
            .with_webpki_verifier(verifier);
        let mut config = match own {
            Some(own) => builder.with_client_cert_resolver(own),
            None => builder.with_no_client_auth(),
        };
        // A handshake that resumes a session checks no certificate, at either end.
        config.resumption = Resumption::disabled();
        let connector = Arc::new(config).into();
        Ok(Settings { connector, authorities, expiry, is_welcome: false.into() })
    }

    async fn connect<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        server: &ServerName<'static>,
        socket: S,
    ) -> io::Result<TlsStream<S>> {
        // Some servers refuse a certificate with a 400 to each request, which would pass for a verdict.
        if let Some(why) = self.expiry.as_ref().and_then(|it| it.why_unfit(SystemTime::now())) {
            return Err(io::Error::other(why));
        }
        let stream = self.connector.connect(server.clone(), socket).await.map_err(explain)?;
        let shown = stream.get_ref().1.peer_certificates().unwrap_or_default();
        self.authorities.check(shown).map_err(io::Error::other)?;
        Ok(stream)
    }
}

impl Session {
    /// Whether the files have been read again since it began, or its certificates must be checked again.
    pub fn is_outdated(&self) -> bool {
        self.files.is_replaced.load(Relaxed) || self.checked_until.has_passed()
    }

    /// Encrypts a part of `slices` for the next [`flush`](Self::flush), and says how much.
    pub fn write(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        self.tls.writer().write_vectored(slices)
    }

    pub fn is_flushed(&self) -> bool {
        !self.tls.wants_write()
    }

    /// Makes one write.
    pub fn flush(&mut self, socket: &mut dyn Write) -> io::Result<usize> {
        self.tls.write_tls(socket)
    }

    /// Reads from a `socket` that does not block.
    pub fn read(&mut self, socket: &mut dyn Read, into: &mut [u8]) -> io::Result<usize> {
        let read = self.decrypt(socket, into);
        let is_waiting = read.as_ref().is_err_and(|error| error.kind() == ErrorKind::WouldBlock);
        if !self.was_answered && !is_waiting {
            self.was_answered = read.as_ref().is_ok_and(|&len| len > 0);
            self.files.settings.is_welcome.store(self.was_answered, Relaxed);
        }
        read
    }

    /// Whether the server has failed the handshake, and so has read nothing. This may discard a reply.
    pub fn was_refused(&mut self, socket: &mut dyn Read) -> bool {
        // A write may have met the reset before a read met the alert.
        let _ = self.read(socket, &mut [0]);
        self.was_refused
    }

    fn decrypt(&mut self, socket: &mut dyn Read, into: &mut [u8]) -> io::Result<usize> {
        loop {
            match self.tls.reader().read(into) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                read => return read,
            }
            self.tls.read_tls(socket)?;
            if let Err(error) = self.tls.process_new_packets() {
                self.was_refused = !self.was_answered && refuses_certificate(&error);
                return Err(io::Error::new(ErrorKind::InvalidData, error));
            }
        }
    }
}

/// Only a handshake has these alerts, since the library offers no later authentication.
fn refuses_certificate(error: &rustls::Error) -> bool {
    use AlertDescription::*;
    matches!(
        error,
        rustls::Error::AlertReceived(
            AccessDenied
                | BadCertificate
                | CertificateExpired
                | CertificateRequired
                | CertificateRevoked
                | CertificateUnknown
                | DecryptError
                | HandshakeFailure
                | UnknownCA
                | UnsupportedCertificate
        )
    )
}
