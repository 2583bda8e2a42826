//! Certificates, keys and revocation lists, from PEM files.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::RootCertStore;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, PrivateKeyDer};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use webpki::{BorrowedCertRevocationList, CertRevocationList, EndEntityCert};

use super::expiry::Expiry;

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
    pub(super) fn read(&self) -> Result<(Arc<SingleCertAndKey>, Option<Expiry>), TlsError> {
        let chain = certificates(&self.certificate)?;
        let key = sections::<PrivateKeyDer>(&self.key)?.pop().ok_or_else(|| {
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
                Err(TlsError::of(&self.certificate, error))
            }
            Err(error) => Err(TlsError::of(&self.key, error)),
        }
    }
}

impl Authorities {
    pub fn read(file: &Path) -> Result<Authorities, TlsError> {
        let (revoked, mut lists) = (sections::<CertificateRevocationListDer>(file)?, Vec::new());
        for list in &revoked {
            let list = BorrowedCertRevocationList::from_der(list);
            let list = CertRevocationList::from(list.map_err(|error| {
                TlsError::of(file, format!("a revocation list cannot be used: {error}"))
            })?);
            // The library would look only at the first.
            if lists.iter().any(|other: &CertRevocationList| other.issuer() == list.issuer()) {
                return Err(TlsError::of(
                    file,
                    "it holds two revocation lists of one authority; keep only the newer",
                ));
            }
            lists.push(list);
        }
        // Nor does it ask whether an authority that it is given has been revoked by another.
        let is_revoked = |certificate: EndEntityCert| {
            let mut lists = lists.iter().filter(|list| list.issuer() == certificate.issuer());
            lists.any(|list| !matches!(list.find_serial(certificate.serial()), Ok(None)))
        };
        let mut roots = RootCertStore::empty();
        for certificate in certificates(file)? {
            if !EndEntityCert::try_from(&certificate).is_ok_and(is_revoked) {
                roots.add(certificate).map_err(|error| TlsError::of(file, error))?;
            }
        }
        Ok(Authorities { roots: Arc::new(roots), revoked })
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
    // After `cat`, a section may follow the last one's end, or a byte-order mark, on its line.
    let text = text.replace("-----BEGIN ", "\n-----BEGIN ");
    let found: Result<_, _> = T::pem_slice_iter(text.as_bytes()).collect();
    found.map_err(|_| TlsError::of(file, "a section of its PEM is cut short, damaged or encrypted"))
}
