//! TLS 1.3, with both ends authenticated, for members and for sibling replicas.

use std::sync::Arc;

use aws_lc_rs::hkdf;
use aws_lc_rs::signature::Ed25519KeyPair;
pub use rustls::Error;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{self, CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs as provider};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{
    AlertDescription, CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName,
    PeerIncompatible, ServerConfig, SignatureScheme,
};
use tessa_trust::Signer;
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// The name that a dialler asks for. It is never checked: keys name the ends.
pub const SERVER_NAME: &str = "tessa";

/// The protocols' names and versions.
const MEMBER_ALPN: &[u8] = b"tessa/2";
const SIBLING_ALPN: &[u8] = b"tessa-sibling/2";
/// How either end says that it speaks none of the other's (RFC 7301, 3.2).
pub(crate) const OTHER_VERSION: AlertDescription = AlertDescription::NoApplicationProtocol;

/// Whether a handshake failed because the two ends speak different versions.
pub fn is_other_version(error: &std::io::Error) -> bool {
    matches!(
        error.get_ref().and_then(|inner| inner.downcast_ref()),
        Some(Error::NoApplicationProtocol | Error::AlertReceived(OTHER_VERSION))
    )
}

/// TLS between one member's replicas. Each proves that it holds the key that all of them derive
/// from the member's internal secret, so they stay in touch when the member's chain has expired.
#[derive(Clone)]
pub struct SiblingTls {
    /// For the end that dials.
    pub connector: TlsConnector,
    /// For the other.
    pub acceptor: TlsAcceptor,
}

impl SiblingTls {
    /// Derives both configurations from the contents of `keys/internal.key`.
    pub fn new(secret: &[u8]) -> Result<SiblingTls, Error> {
        let unusable = || Error::General("no key can be derived from the internal secret".into());
        let pair = Ed25519KeyPair::from_seed_unchecked(&derive(secret, b"sibling key"));
        let pkcs8 = pair.map_err(|_| unusable())?.to_pkcs8v1().map_err(|_| unusable())?;
        let key = provider::sign::any_eddsa_type(&pkcs8.as_ref().into())?;
        let public = CertificateDer::from(key.public_key().ok_or_else(unusable)?.to_vec());
        let certified = Arc::new(CertifiedKey::new(vec![public.clone()], key));
        let (client, server) = configure(SIBLING_ALPN, certified, Some(public))?;
        Ok(SiblingTls { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
    }
}

/// TLS between members. A handshake proves only that the far end holds the key of the first
/// certificate that it shows; the caller judges the chain.
pub(crate) fn between_members(signer: &Signer) -> Result<(ClientConfig, ServerConfig), Error> {
    let key = provider::sign::any_ecdsa_type(&PrivateKeyDer::Pkcs8(signer.pkcs8().into()))?;
    let chain = [signer.chain().member(), signer.chain().ca()]
        .map(|link| link.raw().to_vec().into())
        .into();
    configure(MEMBER_ALPN, Arc::new(CertifiedKey::new(chain, key)), None)
}

/// A key for one `purpose`, from the member's internal secret.
pub(crate) fn derive(secret: &[u8], purpose: &[u8]) -> [u8; 32] {
    let mut key = [0; 32];
    hkdf::Salt::new(hkdf::HKDF_SHA256, b"tessa rpc 1")
        .extract(secret)
        .expand(&[purpose], hkdf::HKDF_SHA256)
        .and_then(|material| material.fill(&mut key))
        .expect("32 bytes are one SHA-256 block");
    key
}

fn configure(
    alpn: &[u8],
    own: Arc<CertifiedKey>,
    pinned: Option<CertificateDer<'static>>,
) -> Result<(ClientConfig, ServerConfig), Error> {
    // X25519 alone keeps the dialler's first flight to one packet. The suite matches its strength, and
    // processors have instructions for SHA-256, which makes the many derivations of keys cheap.
    let provider = Arc::new(CryptoProvider {
        kx_groups: vec![provider::kx_group::X25519],
        cipher_suites: vec![provider::cipher_suite::TLS13_AES_128_GCM_SHA256],
        ..provider::default_provider()
    });
    let raw_keys = pinned.is_some();
    let far_end =
        Arc::new(FarEnd { pinned, algorithms: provider.signature_verification_algorithms });
    let client = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(far_end.clone());
    let server = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(far_end);
    let (mut client, mut server) = if raw_keys {
        (
            client.with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                own.clone(),
            ))),
            server.with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(own))),
        )
    } else {
        let own = Arc::new(SingleCertAndKey::from(own));
        (client.with_client_cert_resolver(own.clone()), server.with_cert_resolver(own))
    };
    client.alpn_protocols = vec![alpn.to_vec()];
    client.resumption = Resumption::disabled();
    server.alpn_protocols = vec![alpn.to_vec()];
    server.send_tls13_tickets = 0;
    Ok((client, server))
}

/// Checks the far end's proof of its key, in either role.
#[derive(Debug)]
struct FarEnd {
    /// The one raw public key to accept. Without it, any certificate is let through.
    pinned: Option<CertificateDer<'static>>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl FarEnd {
    fn check_key(&self, shown: &CertificateDer<'_>) -> Result<(), Error> {
        match &self.pinned {
            Some(pinned) if pinned != shown => Err(CertificateError::UnknownIssuer.into()),
            _ => Ok(()),
        }
    }
}

/// The methods that rustls's two verifier traits have in common.
macro_rules! check_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            shown: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            if self.pinned.is_some() {
                let key = shown.as_ref().into();
                crypto::verify_tls13_signature_with_raw_key(
                    message,
                    &key,
                    signature,
                    &self.algorithms,
                )
            } else {
                crypto::verify_tls13_signature(message, shown, signature, &self.algorithms)
            }
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.algorithms.supported_schemes()
        }

        fn requires_raw_public_keys(&self) -> bool {
            self.pinned.is_some()
        }
    };
}

impl ServerCertVerifier for FarEnd {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(shown).map(|()| ServerCertVerified::assertion())
    }

    check_signatures!();
}

impl ClientCertVerifier for FarEnd {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        shown: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(shown).map(|()| ClientCertVerified::assertion())
    }

    check_signatures!();
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn handshake(dialler: &[u8], acceptor: &[u8]) -> (bool, bool) {
        let (near, far) = tokio::io::duplex(1 << 16);
        let (dialler, acceptor) =
            (SiblingTls::new(dialler).unwrap(), SiblingTls::new(acceptor).unwrap());
        let name = SERVER_NAME.try_into().unwrap();
        let (near, far) =
            tokio::join!(dialler.connector.connect(name, near), acceptor.acceptor.accept(far));
        (near.is_ok(), far.is_ok())
    }

    #[tokio::test]
    async fn both_siblings_can_tell_that_their_versions_differ() {
        let (near, far) = tokio::io::duplex(1 << 16);
        let tls = SiblingTls::new(&[1; 16]).unwrap();
        let mut old = ClientConfig::clone(tls.connector.config());
        old.alpn_protocols = vec![b"tessa-sibling/1".to_vec()];
        let dial = TlsConnector::from(Arc::new(old)).connect(SERVER_NAME.try_into().unwrap(), near);
        let (near, far) = tokio::join!(dial, tls.acceptor.accept(far));
        assert!(is_other_version(&near.unwrap_err()) && is_other_version(&far.unwrap_err()));
    }

    #[tokio::test]
    async fn siblings_need_the_same_secret() {
        assert_eq!(handshake(&[1; 16], &[1; 16]).await, (true, true));
        assert_eq!(handshake(&[1; 16], &[2; 16]).await, (false, false));
    }
}
