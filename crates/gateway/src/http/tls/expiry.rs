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
    /// The life of the chain's first. A peer may do without the others.
    own_life: [SystemTime; 2],
    at: SystemTime,
    notice: Duration,
}

impl Expiry {
    /// A certificate that cannot be parsed is left for the peers to judge.
    pub fn of(file: &Path, chain: &[CertificateDer]) -> Option<Expiry> {
        let lives = chain.iter().filter_map(|der| life_of(der));
        let own_life = lives.clone().next()?;
        let [from, at] = lives.min_by_key(|[_, at]| *at)?;
        let life = at.duration_since(from).unwrap_or_default();
        Some(Expiry {
            file: file.to_owned(),
            own_life,
            at,
            notice: LONGEST_NOTICE.min(life / NOTICES_PER_LIFE),
        })
    }

    /// Why a peer may refuse it now, if so.
    pub fn why_unfit(&self, now: SystemTime) -> Option<String> {
        let [from, to] = self.own_life.map(humantime::format_rfc3339_seconds);
        (now < self.own_life[0] || self.own_life[1] < now + MARGIN).then(|| {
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

/// From when and until when a certificate is valid.
pub(super) fn life_of(der: &[u8]) -> Option<[SystemTime; 2]> {
    let life = Certificate::from_der(der).ok()?.tbs_certificate.validity;
    Some([life.not_before, life.not_after].map(|it| it.to_system_time()))
}
