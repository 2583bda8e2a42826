//! TLS for the clients that pay.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::SingleCertAndKey;
use tessa_clock::Deadline;
use tessa_ops::Snapshot;
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use super::authorities::Authorities;
use super::{CHECK_HOLDS, Edition, Identity, Reloadable, TlsError, explain};
use crate::http::seldom::Seldom;

/// What a gateway shows its clients, and asks of them.
pub struct ServerTls {
    files: Reloadable<Settings>,
    failed_handshakes: AtomicU64,
    warnings: Seldom,
}

struct Settings {
    acceptor: TlsAcceptor,
    verifier: Arc<dyn ClientCertVerifier>,
    authorities: Option<Authorities>,
}

/// A client that has shown a certificate.
pub(in crate::http) struct Caller<'a> {
    tls: &'a ServerTls,
    /// Its own is the first.
    chain: Vec<CertificateDer<'static>>,
    /// The DNS names in that, in lower case.
    pub names: Vec<String>,
    /// The files by which it was last checked, and until when that holds.
    checked: Mutex<Option<(Arc<Edition<Settings>>, Deadline)>>,
}

impl ServerTls {
    /// With `client_ca`, each client must show a certificate from an authority in that file, which no
    /// list in that file revokes.
    pub fn new(identity: Identity, client_ca: Option<PathBuf>) -> Result<ServerTls, TlsError> {
        let files = Reloadable::new(move || {
            let (own, expiry) = identity.read()?;
            Ok((Settings::read(own, client_ca.as_deref())?, expiry))
        })?;
        Ok(ServerTls { files, failed_handshakes: 0.into(), warnings: Seldom::default() })
    }

    pub(in crate::http) fn reload(&self) {
        self.files.reload();
    }

    pub(in crate::http) async fn accept<'a>(
        &self,
        socket: &'a mut TcpStream,
    ) -> io::Result<(TlsStream<&'a mut TcpStream>, Option<Caller<'_>>)> {
        let client = socket.peer_addr()?;
        let accepting = self.files.current().settings.acceptor.accept(socket);
        let stream = accepting.await.map_err(explain).inspect_err(|error| {
            // Other kinds are those of a probe that only connects.
            if error.kind() == io::ErrorKind::InvalidData {
                self.failed_handshakes.fetch_add(1, Relaxed);
                if self.warnings.allows(SystemTime::now()) {
                    tracing::warn!(%client, %error, "a client's TLS handshake failed");
                }
            }
        })?;
        let chain = stream.get_ref().1.peer_certificates().filter(|it| !it.is_empty());
        let caller = chain.map(|chain| Caller {
            tls: self,
            chain: chain.to_vec(),
            names: (webpki::EndEntityCert::try_from(&chain[0]).iter())
                .flat_map(|it| it.valid_dns_names().map(str::to_ascii_lowercase))
                .collect(),
            // A handshake looks at no revocation list, and one that resumes a session at nothing.
            checked: Mutex::default(),
        });
        Ok((stream, caller))
    }

    pub(in crate::http) fn report(&self, snapshot: &mut Snapshot) {
        let failed = self.failed_handshakes.load(Relaxed);
        snapshot.counter("tessa_gateway_failed_handshakes_total", &[], failed);
        self.files.trouble().into_iter().for_each(|text| snapshot.alarm(text));
    }
}

impl Settings {
    fn read(own: Arc<SingleCertAndKey>, client_ca: Option<&Path>) -> Result<Settings, TlsError> {
        let authorities = client_ca.map(Authorities::read).transpose()?;
        let verifier = match client_ca.zip(authorities.as_ref()) {
            Some((file, Authorities { roots, .. })) => WebPkiClientVerifier::builder_with_provider(
                roots.clone(),
                default_provider().into(),
            )
            .build()
            .map_err(|error| TlsError::of(file, error))?,
            None => WebPkiClientVerifier::no_client_auth(),
        };
        let config = (ServerConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("the provider has both versions")
            .with_client_cert_verifier(Arc::clone(&verifier)))
        .with_cert_resolver(own);
        Ok(Settings { acceptor: Arc::new(config).into(), verifier, authorities })
    }
}

impl Caller<'_> {
    /// Fails once its certificate has expired, or a reload has ended the trust in it.
    pub fn check(&self) -> Result<(), rustls::Error> {
        let mut checked = self.checked.lock().expect("nothing panics while it holds the check");
        let holds = |(files, until): &(Arc<Edition<Settings>>, Deadline)| {
            !files.is_replaced.load(Relaxed) && !until.has_passed()
        };
        if !checked.as_ref().is_some_and(holds) {
            let files = self.tls.files.current();
            let Settings { verifier, authorities, .. } = &files.settings;
            verifier.verify_client_cert(&self.chain[0], &self.chain[1..], UnixTime::now())?;
            authorities.iter().try_for_each(|it| it.check(&self.chain))?;
            *checked = Some((files, Deadline::after(CHECK_HOLDS)));
        }
        Ok(())
    }
}
