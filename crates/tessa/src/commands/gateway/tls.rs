//! The gateway's options for TLS.

use std::path::PathBuf;

use tessa_gateway::{Application, BadSite, Identity, ServerTls, Site, TlsError};

#[derive(clap::Args)]
#[command(next_help_heading = "TLS (files in PEM, which SIGHUP reads again)")]
pub struct TlsArgs {
    /// Speak HTTPS to clients, with this certificate and its chain.
    #[arg(long, value_name = "FILE")]
    tls_cert: Option<PathBuf>,
    /// That certificate's key [default: in the same file].
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// Serve only clients with a certificate from these authorities. The file may hold their revocation lists too.
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_client_ca: Option<PathBuf>,
    /// The authorities of an https:// application's certificate [default: those that this machine trusts].
    #[arg(long, value_name = "FILE", requires = "delivery")]
    deliver_ca: Option<PathBuf>,
    /// Show this certificate to the application.
    #[arg(long, value_name = "FILE", requires = "delivery")]
    deliver_cert: Option<PathBuf>,
    /// That certificate's key [default: in the same file].
    #[arg(long, value_name = "FILE", requires = "deliver_cert")]
    deliver_key: Option<PathBuf>,
}

impl TlsArgs {
    pub fn checks_clients(&self) -> bool {
        self.tls_client_ca.is_some()
    }

    pub fn server(&self) -> Result<Option<ServerTls>, TlsError> {
        let identity = identity(&self.tls_cert, &self.tls_key);
        identity.map(|it| ServerTls::new(it, self.tls_client_ca.clone())).transpose()
    }

    pub fn application(&self, url: &str) -> Result<Application, BadSite> {
        let identity = identity(&self.deliver_cert, &self.deliver_key);
        Site::new(url, self.deliver_ca.clone(), identity).map(Application::from)
    }
}

pub fn identity(certificate: &Option<PathBuf>, key: &Option<PathBuf>) -> Option<Identity> {
    let certificate = certificate.clone()?;
    Some(Identity { key: key.clone().unwrap_or_else(|| certificate.clone()), certificate })
}
