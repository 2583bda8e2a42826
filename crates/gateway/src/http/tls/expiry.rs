//! The alarm for the end of an own certificate. Only peers check it, so it would else first show as failed payments.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rustls::pki_types::CertificateDer;
use x509_cert::Certificate;
use x509_cert::der::Decode;

/// Time enough to get one from a bank's authority.
const LONGEST_NOTICE: Duration = Duration::from_secs(14 * 24 * 3600);
/// A short-lived one has a tenth of its life. Automatic renewal leaves a third, as a rule.
const NOTICES_PER_LIFE: u32 = 10;

/// A peer's clock may be 2 s ahead, and it judges a certificate only at the end of the handshake.
const MARGIN: Duration = Duration::from_secs(3);

/// That of the first certificate of a chain to end.
#[derive(Clone)]
pub(super) struct Expiry {
    file: PathBuf,
    /// When the last of the chain begins.
    begins: SystemTime,
    at: SystemTime,
    notice: Duration,
}

impl Expiry {
    /// A certificate that cannot be parsed is left for the peers to judge.
    pub fn of(file: &Path, chain: &[CertificateDer]) -> Option<Expiry> {
        let parsed = chain.iter().flat_map(|der| Certificate::from_der(der));
        let lives = parsed.map(|it| it.tbs_certificate.validity);
        let begins = lives.clone().map(|it| it.not_before.to_system_time()).max()?;
        let [at, from] =
            lives.map(|it| [it.not_after, it.not_before].map(|it| it.to_system_time())).min()?;
        let life = at.duration_since(from).unwrap_or_default();
        Some(Expiry {
            file: file.to_owned(),
            begins,
            at,
            notice: LONGEST_NOTICE.min(life / NOTICES_PER_LIFE),
        })
    }

    /// Why a peer may refuse it now, if so.
    pub fn why_unfit(&self, now: SystemTime) -> Option<String> {
        let [from, to] = [self.begins, self.at].map(humantime::format_rfc3339_seconds);
        (now < self.begins || self.at < now + MARGIN).then(|| {
            format!("a certificate in {} is valid only from {from} to {to}", self.file.display())
        })
    }

    pub fn alarm(&self, now: SystemTime) -> Option<String> {
        let (file, at) = (self.file.display(), humantime::format_rfc3339_seconds(self.at));
        let ends = if self.at < now { "expired" } else { "expires" };
        (self.at <= now + self.notice)
            .then(|| format!("a certificate in {file} {ends} at {at}; replace it, and send SIGHUP"))
    }
}
