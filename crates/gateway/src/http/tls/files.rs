//! Certificates, keys and revocation lists, from PEM files.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::{CertifiedKey, SingleCertAndKey};

use super::expiry::Expiry;

const BEGIN: &str = "-----BEGIN ";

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

/// It is read once, so that all its parts are of one version.
pub(super) struct PemFile<'a> {
    path: &'a Path,
    text: String,
}

impl TlsError {
    pub(super) fn of(file: &Path, problem: impl Display) -> TlsError {
        TlsError(format!("{}: {problem}", file.display()))
    }
}

impl Identity {
    pub(super) fn read(&self) -> Result<(Arc<SingleCertAndKey>, Option<Expiry>), TlsError> {
        let chain = PemFile::read(&self.certificate)?.certificates()?;
        let key =
            PemFile::read(&self.key)?.sections::<PrivateKeyDer>()?.pop().ok_or_else(|| {
                TlsError::of(&self.key, "it holds no private key in PEM that needs no password")
            })?;
        let expiry = Expiry::of(&self.certificate, &chain);
        match CertifiedKey::from_der(chain, key, &default_provider()) {
            Ok(key) => Ok((Arc::new(key.into()), expiry)),
            Err(rustls::Error::InconsistentKeys(_)) => {
                let file = self.certificate.display();
                let why = format!("it is not the key of the first certificate in {file}");
                Err(TlsError::of(&self.key, why))
            }
            Err(error @ rustls::Error::InvalidCertificate(_)) => {
                let why = super::in_words(&error).map_or(error.to_string(), str::to_owned);
                Err(TlsError::of(&self.certificate, why))
            }
            Err(error) => Err(TlsError::of(&self.key, error)),
        }
    }
}

impl PemFile<'_> {
    pub fn read(path: &Path) -> Result<PemFile<'_>, TlsError> {
        let text = tessa_config::read_text(path).map_err(|error| TlsError(error.to_string()))?;
        // After `cat`, a section may follow the last one's end, or a byte-order mark, on its line.
        Ok(PemFile { path, text: text.replace(BEGIN, &format!("\n{BEGIN}")) })
    }

    pub fn labels(&self) -> impl Iterator<Item = &str> {
        self.text.split(BEGIN).skip(1).filter_map(|it| it.split(['-', '\r', '\n']).next())
    }

    pub fn certificates(&self) -> Result<Vec<CertificateDer<'static>>, TlsError> {
        let found = Some(self.sections()?).filter(|it| !it.is_empty());
        found.ok_or_else(|| TlsError::of(self.path, "it holds no certificate in PEM"))
    }

    /// The sections of one kind. The library skips the others, and one that has lost its first line.
    pub fn sections<T: PemObject>(&self) -> Result<Vec<T>, TlsError> {
        let found: Result<_, _> = T::pem_slice_iter(self.text.as_bytes()).collect();
        let is_whole = self.text.matches("-----END ").count() == self.labels().count();
        found.ok().filter(|_| is_whole).ok_or_else(|| {
            TlsError::of(self.path, "a section of its PEM is cut short, damaged or encrypted")
        })
    }
}
