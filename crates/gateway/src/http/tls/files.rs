//! Certificates, keys and revocation lists, from PEM files.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::RootCertStore;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, PrivateKeyDer};
use rustls::sign::{CertifiedKey, SingleCertAndKey};

/// TLS files that cannot be used. It names the file.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct TlsError(pub(super) String);

/// The files with which one end proves who it is. They may be the same file.
#[derive(Clone, Debug)]
pub struct Identity {
    /// Its certificate, and after that any intermediate ones.
    pub certificate: PathBuf,
    /// Its private key.
    pub key: PathBuf,
}

/// Whom one end trusts to name the other.
pub(super) struct Authorities {
    pub roots: Arc<RootCertStore>,
    pub revoked: Vec<CertificateRevocationListDer<'static>>,
}

impl TlsError {
    pub(super) fn of(file: &Path, problem: impl Display) -> TlsError {
        TlsError(format!("{}: {problem}", file.display()))
    }
}

impl Identity {
    pub(super) fn read(&self) -> Result<Arc<SingleCertAndKey>, TlsError> {
        let chain = certificates(&self.certificate)?;
        let key = sections::<PrivateKeyDer>(&self.key)?.pop().ok_or_else(|| {
            TlsError::of(&self.key, "it holds no private key in PEM that needs no password")
        })?;
        match CertifiedKey::from_der(chain, key, &default_provider()) {
            Ok(key) => Ok(Arc::new(key.into())),
            Err(rustls::Error::InconsistentKeys(_)) => {
                let file = self.certificate.display();
                let why = format!("it is not the key of the first certificate in {file}");
                Err(TlsError::of(&self.key, why))
            }
            Err(error @ rustls::Error::InvalidCertificate(_)) => {
                Err(TlsError::of(&self.certificate, error))
            }
            Err(error) => Err(TlsError::of(&self.key, error)),
        }
    }
}

impl Authorities {
    pub fn read(file: &Path) -> Result<Authorities, TlsError> {
        let mut roots = RootCertStore::empty();
        for certificate in certificates(file)? {
            roots.add(certificate).map_err(|error| TlsError::of(file, error))?;
        }
        Ok(Authorities { roots: Arc::new(roots), revoked: sections(file)? })
    }

    /// Those that this machine trusts.
    pub fn of_system() -> Authorities {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        Authorities { roots: Arc::new(roots), revoked: Vec::new() }
    }
}

fn certificates(file: &Path) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    let found = Some(sections(file)?).filter(|it| !it.is_empty());
    found.ok_or_else(|| TlsError::of(file, "it holds no certificate in PEM"))
}

/// The sections of one kind. The library skips the others.
fn sections<T: PemObject>(file: &Path) -> Result<Vec<T>, TlsError> {
    let text = tessa_config::read_text(file).map_err(|error| TlsError(error.to_string()))?;
    let found: Result<_, _> = T::pem_slice_iter(text.as_bytes()).collect();
    found.map_err(|error| TlsError::of(file, error))
}
