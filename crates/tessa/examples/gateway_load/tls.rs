//! Mutual TLS on both sides, with one certificate for everybody.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use hyper_util::rt::TokioIo;
use rustls::pki_types::PrivateKeyDer;
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// By default, none.
#[derive(Clone, Default)]
pub struct Tls(Option<(TlsConnector, TlsAcceptor)>);

impl Tls {
    /// Writes the certificate, which is its own authority, to `file` with its key.
    pub fn mutual(file: &Path) -> Result<Tls> {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let own = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()])?;
        fs::write(file, own.cert.pem() + &own.signing_key.serialize_pem())?;
        let key = PrivateKeyDer::Pkcs8(own.signing_key.serialize_der().into());
        let (chain, mut roots) = (vec![own.cert.der().clone()], RootCertStore::empty());
        roots.add(chain[0].clone())?;
        let clients =
            WebPkiClientVerifier::builder_with_provider(roots.clone().into(), provider.clone());
        let server = ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(clients.build()?)
            .with_single_cert(chain.clone(), key.clone_key())?;
        let client = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
        Ok(Tls(Some((Arc::new(client).into(), Arc::new(server).into()))))
    }

    pub async fn connect(&self, socket: TcpStream) -> Result<TokioIo<Box<dyn Stream>>> {
        Ok(TokioIo::new(match &self.0 {
            Some((tls, _)) => Box::new(tls.connect(socket.peer_addr()?.ip().into(), socket).await?),
            None => Box::new(socket),
        }))
    }

    pub async fn accept(&self, socket: TcpStream) -> Result<TokioIo<Box<dyn Stream>>> {
        socket.set_nodelay(true)?;
        Ok(TokioIo::new(match &self.0 {
            Some((_, tls)) => Box::new(tls.accept(socket).await?),
            None => Box::new(socket),
        }))
    }
}
