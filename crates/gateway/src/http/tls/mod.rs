//! TLS towards applications: for the clients that pay, and to the server that receives.

mod client;
mod files;
mod server;

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

pub use self::client::ClientTls;
pub(super) use self::client::Session;
pub use self::files::{Identity, TlsError};
pub(super) use self::server::Caller;
pub use self::server::ServerTls;

/// Settings that come from files, and can be read again.
struct Reloadable<T> {
    read: Box<dyn Fn() -> Result<T, TlsError> + Send + Sync>,
    state: Mutex<State<T>>,
}

struct State<T> {
    current: Arc<Edition<T>>,
    /// Why the last reading was not taken.
    refused: Option<TlsError>,
}

/// What one reading gave. Connections keep the one that they began with.
struct Edition<T> {
    settings: T,
    is_replaced: AtomicBool,
}

impl<T> Edition<T> {
    fn new(settings: T) -> Arc<Edition<T>> {
        Arc::new(Edition { settings, is_replaced: AtomicBool::new(false) })
    }
}

impl<T> Reloadable<T> {
    fn new(
        read: impl Fn() -> Result<T, TlsError> + Send + Sync + 'static,
    ) -> Result<Reloadable<T>, TlsError> {
        let state = Mutex::new(State { current: Edition::new(read()?), refused: None });
        Ok(Reloadable { read: Box::new(read), state })
    }

    fn current(&self) -> Arc<Edition<T>> {
        Arc::clone(&self.state().current)
    }

    fn reload(&self) {
        let read = (self.read)();
        let mut state = self.state();
        match read {
            Ok(settings) => {
                state.current.is_replaced.store(true, Relaxed);
                *state = State { current: Edition::new(settings), refused: None };
                tracing::info!("reloaded the TLS files");
            }
            Err(error) => {
                tracing::error!(%error, "keeping the old TLS files");
                state.refused = Some(error);
            }
        }
    }

    fn trouble(&self) -> Option<String> {
        (self.state().refused.as_ref())
            .map(|why| format!("the last reload was refused, and the old TLS files stay: {why}"))
    }

    fn state(&self) -> MutexGuard<'_, State<T>> {
        self.state.lock().expect("nothing panics while it holds the settings")
    }
}

/// Puts the commonest mistake in words: `openssl req -x509` makes such a certificate unless told otherwise.
fn explain(error: io::Error) -> io::Error {
    use rustls::{CertificateError::Other, Error::InvalidCertificate};
    match error.get_ref().and_then(|it| it.downcast_ref()) {
        Some(InvalidCertificate(Other(why)))
            if why.0.downcast_ref() == Some(&webpki::Error::CaUsedAsEndEntity) =>
        {
            let why = "it shows an authority's certificate as its own; make one with basicConstraints=CA:FALSE";
            io::Error::new(error.kind(), why)
        }
        _ => error,
    }
}
