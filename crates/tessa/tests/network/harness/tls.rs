//! Certificate authorities, and clients and applications that speak TLS.

use std::io::{self, BufReader, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, CertifiedIssuer, DnType,
    IsCa, KeyIdMethod, KeyPair, RevokedCertParams, date_time_ymd,
};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{
    ClientConfig, ClientConnection, RootCertStore, ServerConfig, ServerConnection, StreamOwned,
};

use super::http::{Http, new_key};

pub struct Authority(CertifiedIssuer<'static, KeyPair>);

/// One connection to a gateway.
pub struct Client(BufReader<StreamOwned<ClientConnection, TcpStream>>, Option<String>);

/// An application that wants a certificate, and acknowledges everything.
pub struct Application {
    pub url: String,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    config: Option<Arc<ServerConfig>>,
    hangs_up: bool,
    bodies: Vec<Vec<u8>>,
    sockets: Vec<TcpStream>,
}

impl Authority {
    pub fn new(name: &str) -> Authority {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.distinguished_name.push(DnType::CommonName, name);
        Authority(CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap())
    }

    pub fn pem(&self) -> String {
        self.0.pem()
    }

    /// A certificate for 127.0.0.1, and then its key.
    pub fn issue(&self, serial: u64) -> String {
        self.issue_for(serial, -1..365)
    }

    /// The same, valid for these `days` from now.
    pub fn issue_for(&self, serial: u64, days: Range<i64>) -> String {
        let now = UNIX_EPOCH.elapsed().unwrap().as_secs();
        let time = |day: i64| {
            date_time_ymd(1970, 1, 1) + Duration::from_secs(now.saturating_add_signed(day * 86_400))
        };
        let mut params = CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
        (params.not_before, params.not_after) = (time(days.start), time(days.end));
        params.serial_number = Some(serial.into());
        let key = KeyPair::generate().unwrap();
        params.signed_by(&key, &self.0).unwrap().pem() + &key.serialize_pem()
    }

    /// A revocation list.
    pub fn revoke(&self, serial: u64) -> String {
        let list = CertificateRevocationListParams {
            this_update: date_time_ymd(2020, 1, 1),
            next_update: date_time_ymd(2200, 1, 1),
            crl_number: 1.into(),
            issuing_distribution_point: None,
            revoked_certs: vec![RevokedCertParams {
                serial_number: serial.into(),
                revocation_time: date_time_ymd(2020, 1, 1),
                reason_code: None,
                invalidity_date: None,
            }],
            key_identifier_method: KeyIdMethod::Sha256,
        };
        list.signed_by(&self.0).unwrap().pem().unwrap()
    }

    fn roots(&self) -> RootCertStore {
        let mut roots = RootCertStore::empty();
        roots.add(self.0.der().clone()).unwrap();
        roots
    }
}

fn parts(identity: &str) -> (Vec<CertificateDer<'static>>, PrivateKeyDer<'static>) {
    let pem = identity.as_bytes();
    (vec![PemObject::from_pem_slice(pem).unwrap()], PemObject::from_pem_slice(pem).unwrap())
}

impl Client {
    pub fn new(gateway: SocketAddr, trusted: &Authority, identity: Option<&str>) -> Client {
        let builder = ClientConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(trusted.roots());
        let config = match identity.map(parts) {
            Some((chain, key)) => builder.with_client_auth_cert(chain, key).unwrap(),
            None => builder.with_no_client_auth(),
        };
        let tls = ClientConnection::new(Arc::new(config), gateway.ip().into()).unwrap();
        Client(BufReader::new(StreamOwned::new(tls, TcpStream::connect(gateway).unwrap())), None)
    }

    /// The status of a payment's reply, or of the refusal to name the log.
    pub fn pay(&mut self, host: &str, query: &str, body: &[u8]) -> io::Result<u16> {
        if self.1.is_none() {
            let reply = self.ask(&format!("GET /v1/log HTTP/1.1\r\nHost: {host}"), b"")?;
            let Some(log) = reply.log_header() else { return Ok(reply.status()) };
            self.1 = Some(log);
        }
        let (log, key, len) = (self.1.as_ref().unwrap(), new_key(), body.len());
        let head = format!(
            "POST /v1/messages?{query} HTTP/1.1\r\nHost: {host}\r\n{log}\r\n{key}\r\nContent-Length: {len}"
        );
        Ok(self.ask(&head, body)?.status())
    }

    pub fn health(&mut self) -> io::Result<String> {
        Ok(String::from_utf8(self.ask("GET /health HTTP/1.1", b"")?.body).unwrap())
    }

    fn ask(&mut self, head: &str, body: &[u8]) -> io::Result<Http> {
        self.0.get_mut().write_all(&[head.as_bytes(), b"\r\n\r\n", body].concat())?;
        Http::read(&mut self.0)
    }
}

impl Application {
    pub fn start(identity: &str, trusted: &Authority) -> Application {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("https://{}/in", listener.local_addr().unwrap());
        let application = Application { url, state: Arc::default() };
        application.restart(identity, trusted, false);
        let state = Arc::clone(&application.state);
        thread::spawn(move || {
            for socket in listener.incoming().flatten() {
                let state = Arc::clone(&state);
                thread::spawn(move || serve(socket, &state));
            }
        });
        application
    }

    /// With `hangs_up` it ends each connection after its handshake, with no alert.
    pub fn restart(&self, identity: &str, trusted: &Authority, hangs_up: bool) {
        let verifier = WebPkiClientVerifier::builder_with_provider(
            trusted.roots().into(),
            default_provider().into(),
        )
        .build()
        .unwrap();
        let (chain, key) = parts(identity);
        let builder = ServerConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_client_cert_verifier(verifier);
        let mut state = self.state.lock().unwrap();
        state.config = Some(Arc::new(builder.with_single_cert(chain, key).unwrap()));
        state.hangs_up = hangs_up;
        state.sockets.drain(..).for_each(|it| drop(it.shutdown(std::net::Shutdown::Both)));
    }

    pub fn bodies(&self) -> Vec<Vec<u8>> {
        self.state.lock().unwrap().bodies.clone()
    }
}

fn serve(mut socket: TcpStream, state: &Mutex<State>) -> io::Result<()> {
    let (mut tls, hangs_up) = {
        let mut state = state.lock().unwrap();
        state.sockets.push(socket.try_clone()?);
        (ServerConnection::new(state.config.clone().unwrap()).unwrap(), state.hangs_up)
    };
    if hangs_up {
        // The end follows its part of the handshake at once, so that no test depends on a thread's speed.
        while !tls.wants_write() && tls.read_tls(&mut socket)? > 0 {
            tls.process_new_packets().unwrap();
        }
        socket2::SockRef::from(&socket).set_tcp_cork(true)?;
        tls.write_tls(&mut socket)?;
        return socket.shutdown(std::net::Shutdown::Write);
    }
    let mut stream = BufReader::new(StreamOwned::new(tls, socket));
    loop {
        let request = Http::read(&mut stream)?;
        state.lock().unwrap().bodies.push(request.body);
        stream.get_mut().write_all(b"HTTP/1.1 204 X\r\n\r\n")?;
    }
}
