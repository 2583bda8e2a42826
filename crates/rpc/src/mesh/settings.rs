//! QUIC's parameters.

use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::hmac;
use quinn_proto::congestion::CubicConfig;
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, ConnectionIdGenerator, Endpoint, EndpointConfig,
    RandomConnectionIdGenerator, ServerConfig, TransportConfig, VarInt,
};
use tessa_trust::Signer;
use tessa_wire::ScionAddr;

use crate::tls;

/// Longer than the gap between a replica's own comparisons, so that it is rarely needed.
const KEEP_ALIVE: Duration = Duration::from_secs(27);
const IDLE_TIMEOUT_MS: u32 = 60_000;
/// The round trip that QUIC assumes until it has measured one.
pub const INITIAL_RTT: Duration = Duration::from_millis(100);
/// What is kept of a waiting call's repeated packets.
const WAITING_CALL_BYTES: u64 = 8 << 10;
/// What a peer may have in flight towards us, and we towards it.
const WINDOW_BYTES: u32 = 2 << 20;
/// A cold start moves its first replies in one round trip, not five.
const INITIAL_WINDOW_BYTES: u64 = 128 << 10;

/// An endpoint whose resets are recognised by the peers of its earlier life, so that they learn of
/// a restart from their first packet.
pub fn endpoint(local: ScionAddr, secret: &[u8]) -> Endpoint {
    let reset_key = tls::derive(secret, format!("stateless reset {local}").as_bytes());
    let mut config = EndpointConfig::new(Arc::new(hmac::Key::new(hmac::HMAC_SHA256, &reset_key)));
    config
        .cid_generator(|| -> Box<dyn ConnectionIdGenerator> {
            Box::new(RandomConnectionIdGenerator::new(8))
        })
        .min_reset_interval(Duration::from_micros(500));
    Endpoint::new(Arc::new(config), None, false, None)
}

pub fn identity(signer: &Signer) -> Result<(ClientConfig, ServerConfig), rustls::Error> {
    let (client, server) = tls::between_members(signer)?;
    let no_suite = |error| rustls::Error::General(format!("{error}"));
    let mut client =
        ClientConfig::new(Arc::new(QuicClientConfig::try_from(client).map_err(no_suite)?));
    let mut server =
        ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(server).map_err(no_suite)?));
    client.transport_config(transport(Some(KEEP_ALIVE)));
    server
        .transport_config(transport(None))
        .migration(false)
        .incoming_buffer_size(WAITING_CALL_BYTES);
    Ok((client, server))
}

fn transport(keep_alive: Option<Duration>) -> Arc<TransportConfig> {
    let mut congestion = CubicConfig::default();
    congestion.initial_window(INITIAL_WINDOW_BYTES);
    // A replica sends once per wake-up anyway, and a delayed acknowledgement costs another.
    let mut at_once = AckFrequencyConfig::default();
    at_once.ack_eliciting_threshold(VarInt::from_u32(0));
    let mut config = TransportConfig::default();
    config
        .ack_frequency_config(Some(at_once))
        .max_concurrent_bidi_streams(VarInt::from_u32(0))
        .max_concurrent_uni_streams(VarInt::from_u32(1))
        .stream_receive_window(VarInt::from_u32(WINDOW_BYTES))
        .send_window(WINDOW_BYTES.into())
        .datagram_receive_buffer_size(None)
        .mtu_discovery_config(None)
        .initial_rtt(INITIAL_RTT)
        // Packets overtake each other whenever the path changes.
        .packet_threshold(16)
        .max_idle_timeout(Some(VarInt::from_u32(IDLE_TIMEOUT_MS).into()))
        .keep_alive_interval(keep_alive)
        .congestion_controller_factory(Arc::new(congestion));
    Arc::new(config)
}
