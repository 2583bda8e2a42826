//! Whom one end trusts to name the other, and whom they have revoked.
//!
//! **A revocation list is enforced, or its file is refused.** The TLS library matches lists by names and scopes, and
//! admits what it cannot match, so it is given none. Here a list revokes each serial number that its own key has signed.

use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, SubjectPublicKeyInfoDer};
use rustls::{CertificateError, RootCertStore};
use webpki::{CertRevocationList, OwnedCertRevocationList};

use super::TlsError;
use super::expiry::life_of;
use super::files::PemFile;
use super::signed::{Certificate, Signed};

pub(super) struct Authorities {
    pub roots: Arc<RootCertStore>,
    lists: Vec<(SubjectPublicKeyInfoDer<'static>, CertRevocationList<'static>)>,
    /// When each standing certificate of a key ends, unless it is a root's. The library asks that of no anchor.
    ends: Vec<(SubjectPublicKeyInfoDer<'static>, Option<SystemTime>)>,
}

impl Authorities {
    pub fn read(path: &Path) -> Result<Authorities, TlsError> {
        let (file, refused) = (PemFile::read(path)?, |why: String| TlsError::of(path, why));
        let is_known = |label: &&str| {
            ["CERTIFICATE", "X509 CRL", "EC PARAMETERS"].contains(label)
                || label.ends_with("PRIVATE KEY")
        };
        if let Some(label) = file.labels().find(|it| !is_known(it)) {
            return Err(refused(format!(
                "it has a section {label:?}; an authority's is \"CERTIFICATE\", and a revocation list's \"X509 CRL\""
            )));
        }
        Authorities::new(&file.certificates()?, &file.sections()?).map_err(refused)
    }

    /// Those that this machine trusts.
    pub fn of_system() -> Authorities {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        Authorities { roots: Arc::new(roots), lists: Vec::new(), ends: Vec::new() }
    }

    /// Fails if any certificate that a peer shows is revoked, or is from an authority that has expired.
    pub fn check(&self, shown: &[CertificateDer]) -> Result<(), rustls::Error> {
        let now = SystemTime::now();
        let (ended, live): (Vec<_>, Vec<_>) =
            self.ends.iter().partition(|(_, end)| end.is_some_and(|end| end < now));
        for der in shown.iter().filter(|_| !self.lists.is_empty() || !ended.is_empty()) {
            let shown = Certificate::parse(der).ok_or(CertificateError::BadEncoding)?;
            let is_by = |(key, _): &&(_, _)| shown.signed.is_by(key) == Some(true);
            if self.revokes(&shown) {
                return Err(CertificateError::Revoked.into());
            } else if ended.iter().any(is_by) && !live.iter().any(is_by) {
                return Err(CertificateError::Expired.into());
            }
        }
        Ok(())
    }

    fn new(
        certificates: &[CertificateDer],
        lists: &[CertificateRevocationListDer],
    ) -> Result<Authorities, String> {
        let all: Option<Vec<_>> = certificates.iter().map(|it| Certificate::parse(it)).collect();
        let all = all.ok_or("one of its certificates is damaged")?;
        let mut found = Authorities {
            roots: RootCertStore::empty().into(),
            lists: Vec::new(),
            ends: Vec::new(),
        };
        for (number, der) in (1..).zip(lists) {
            let list = OwnedCertRevocationList::from_der(der)
                .map_err(|error| format!("its revocation list {number} cannot be used: {error}"))?;
            let signer = Signed::parse(der)
                .and_then(|list| all.iter().find(|it| list.is_by(&it.key) == Some(true)));
            let Some(Certificate { key, .. }) = signer else {
                return Err(format!(
                    "its revocation list {number} has no good signature by an authority in it; add that authority's certificate"
                ));
            };
            if found.lists.iter().any(|(other, _)| other == key) {
                return Err(
                    "it holds two revocation lists of one authority; keep only the newer".into()
                );
            }
            found.lists.push((key.clone(), list.into()));
        }
        let mut roots = RootCertStore::empty();
        for ((der, it), _) in
            certificates.iter().zip(&all).zip(found.standing(&all)).filter(|it| it.1)
        {
            let end = life_of(der).filter(|_| !it.is_root()).map(|[_, end]| end);
            found.ends.push((it.key.clone(), end));
            roots.add(der.clone()).map_err(|error| error.to_string())?;
        }
        Ok(Authorities { roots: roots.into(), ..found })
    }

    fn revokes(&self, certificate: &Certificate) -> bool {
        self.lists.iter().any(|(key, list)| {
            !matches!(list.find_serial(certificate.serial), Ok(None)) && certificate.may_be_by(key)
        })
    }

    /// For each of the file's certificates, whether it is neither revoked nor only below revoked ones.
    fn standing(&self, all: &[Certificate]) -> Vec<bool> {
        let is_revoked: Vec<_> = all.iter().map(|it| self.revokes(it)).collect();
        let is_doubted = spread(is_revoked.clone(), |above, it| {
            all[it].may_be_by(&all[above].key) && !all[it].is_root()
        });
        spread(is_doubted.iter().map(|it| !it).collect(), |above, it| {
            !is_revoked[it] && all[it].signed.is_by(&all[above].key) == Some(true)
        })
    }
}

/// Also marks each place to which a mark `passes` from another.
fn spread(mut marks: Vec<bool>, passes: impl Fn(usize, usize) -> bool) -> Vec<bool> {
    let mut fresh: Vec<_> = (0..marks.len()).filter(|&at| marks[at]).collect();
    while let Some(from) = fresh.pop() {
        for (to, mark) in marks.iter_mut().enumerate().filter(|(to, it)| !**it && passes(from, *to))
        {
            *mark = true;
            fresh.push(to);
        }
    }
    marks
}
