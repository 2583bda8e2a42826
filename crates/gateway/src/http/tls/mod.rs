//! TLS towards applications: for the clients that pay, and to the server that receives.

mod authorities;
mod client;
mod expiry;
mod files;
mod server;
mod signed;

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

pub use self::client::ClientTls;
pub(super) use self::client::Session;
use self::expiry::Expiry;
pub use self::files::{Identity, TlsError};
pub(super) use self::server::Caller;
pub use self::server::ServerTls;

/// For how long a check of a peer's certificate holds. A busy connection could outlast its expiry.
const CHECK_HOLDS: Duration = Duration::from_secs(60);

/// Settings, and the end of the certificate that they show.
type Reading<T> = Result<(T, Option<Expiry>), TlsError>;

/// Settings that come from files, and can be read again.
struct Reloadable<T> {
    read: Box<dyn Fn() -> Reading<T> + Send + Sync>,
    state: Mutex<State<T>>,
}

struct State<T> {
    current: Arc<Edition<T>>,
    expiry: Option<Expiry>,
    /// Why the last reading was not taken.
    refused: Option<TlsError>,
}

/// What one reading gave. Connections keep the one that they began with.
struct Edition<T> {
    settings: T,
    is_replaced: AtomicBool,
}

impl<T> State<T> {
    fn new((settings, expiry): (T, Option<Expiry>)) -> State<T> {
        let current = Arc::new(Edition { settings, is_replaced: AtomicBool::new(false) });
        State { current, expiry, refused: None }
    }
}

impl<T> Reloadable<T> {
    fn new(
        read: impl Fn() -> Reading<T> + Send + Sync + 'static,
    ) -> Result<Reloadable<T>, TlsError> {
        let state = Mutex::new(State::new(read()?));
        Ok(Reloadable { read: Box::new(read), state })
    }

    fn current(&self) -> Arc<Edition<T>> {
        Arc::clone(&self.state().current)
    }

    fn reload(&self) {
        let read = (self.read)();
        let mut state = self.state();
        match read {
            Ok(reading) => {
                state.current.is_replaced.store(true, Relaxed);
                *state = State::new(reading);
                tracing::info!("reloaded the TLS files");
            }
            Err(error) => {
                tracing::error!(%error, "keeping the old TLS files");
                state.refused = Some(error);
            }
        }
    }

    fn trouble(&self) -> Vec<String> {
        let State { refused, expiry, .. } = &*self.state();
        let refused = (refused.iter())
            .map(|why| format!("the last reload was refused, and the old TLS files stay: {why}"));
        refused.chain(expiry.as_ref().and_then(|it| it.alarm(SystemTime::now()))).collect()
    }

    fn state(&self) -> MutexGuard<'_, State<T>> {
        self.state.lock().expect("nothing panics while it holds the settings")
    }
}

fn explain(error: io::Error) -> io::Error {
    match error.get_ref().and_then(|it| it.downcast_ref()).and_then(in_words) {
        Some(why) => io::Error::new(error.kind(), why),
        None => error,
    }
}

/// What is wrong with a certificate, where the library gives only a code or bytes.
fn in_words(error: &rustls::Error) -> Option<&'static str> {
    use rustls::CertificateError::*;
    let rustls::Error::InvalidCertificate(error) = error else { return None };
    Some(match error {
        // `openssl req -x509` and `openssl x509 -req` make the first two unless told otherwise.
        Other(why) => match why.0.downcast_ref()? {
            webpki::Error::CaUsedAsEndEntity => {
                "it shows an authority's certificate as its own; make one with basicConstraints=CA:FALSE"
            }
            webpki::Error::UnsupportedCertVersion => {
                "the certificate is of version 1; make one of version 3, by giving it an extension such as basicConstraints=CA:FALSE"
            }
            webpki::Error::UnsupportedCriticalExtension => {
                return in_words(&UnhandledCriticalExtension.into());
            }
            _ => return None,
        },
        UnhandledCriticalExtension => {
            "a certificate has a critical extension that is not understood, such as certificatePolicies; do not mark it critical"
        }
        UnsupportedSignatureAlgorithmContext { .. } => {
            "a certificate is signed in a way that is not accepted; use SHA-256, SHA-384 or SHA-512, and with RSA-PSS a salt as long as that digest"
        }
        UnsupportedSignatureAlgorithmForPublicKeyContext { .. } => {
            "a certificate's key is of a kind that is not accepted; use RSA of 2,048 to 8,192 bits, P-256, P-384, P-521 or Ed25519"
        }
        _ => return None,
    })
}
