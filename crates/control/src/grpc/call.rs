//! One unary gRPC call on an HTTP/2 stream.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use h2::RecvStream;
use h2::server::SendResponse;
use http::header::CONTENT_TYPE;
use http::{HeaderMap, HeaderName, HeaderValue, Request, Response};
use prost::Message;
use tokio::time::timeout;

use super::REQUEST_TIMEOUT;
use super::unsent::Unsent;

/// Requests are a few numbers each.
const MAX_REQUEST_BYTES: usize = 4 << 10;
pub(super) const MAX_HEADER_BYTES: usize = 8 << 10;

/// A request that is not whole by then counts towards its client's backlog, with the most that it may hold.
const PROMPT: Duration = Duration::from_millis(100);

/// A byte that says whether the message is compressed, and four of length.
const PREFIX_BYTES: usize = 5;

const STATUS: HeaderName = HeaderName::from_static("grpc-status");
const FRESH: HeaderName = HeaderName::from_static("tessa-fresh");
const PARTIAL: HeaderName = HeaderName::from_static("tessa-partial");

pub(super) struct Call {
    request: Request<RecvStream>,
    responder: SendResponse<Bytes>,
    unsent: Arc<Unsent>,
}

/// Why a call fails.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Status {
    pub code: Code,
    /// Printable ASCII without `%`, so that it needs no escaping.
    pub message: String,
    pub retry_ms: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Code {
    InvalidArgument = 3,
    DeadlineExceeded = 4,
    NotFound = 5,
    ResourceExhausted = 8,
    Unimplemented = 12,
    Unavailable = 14,
}

impl Status {
    pub fn new(code: Code, message: impl Into<String>) -> Status {
        Status { code, message: message.into(), retry_ms: None }
    }
}

impl Call {
    pub fn new(
        request: Request<RecvStream>,
        responder: SendResponse<Bytes>,
        unsent: Arc<Unsent>,
    ) -> Call {
        Call { request, responder, unsent }
    }

    pub fn path(&self) -> &str {
        self.request.uri().path()
    }

    /// Whether the client asks to bypass caches.
    pub fn is_fresh(&self) -> bool {
        self.request.headers().get(FRESH).is_some_and(|value| value == "1")
    }

    /// The request's one message.
    pub async fn read<M: Message + Default>(&mut self) -> Result<M, Status> {
        let body = self.request.body_mut();
        let mut bytes = Vec::new();
        let mut whole = pin!(async move {
            while let Some(Ok(chunk)) = body.data().await {
                // This fails only if the stream is gone, and then so does the reply.
                let _ = body.flow_control().release_capacity(chunk.len());
                bytes.extend_from_slice(&chunk);
                if bytes.len() > MAX_REQUEST_BYTES {
                    return Err(Status::new(Code::InvalidArgument, "the request is over 4 KiB"));
                }
            }
            unframe(&bytes)
        });
        if let Ok(read) = timeout(PROMPT, &mut whole).await {
            return read;
        }
        let _unfinished = self.unsent.backlog.charge(MAX_HEADER_BYTES + MAX_REQUEST_BYTES);
        let late = |_| Status::new(Code::DeadlineExceeded, "the request did not arrive whole");
        timeout(REQUEST_TIMEOUT - PROMPT, whole).await.map_err(late)?
    }

    /// Replies with a message that [`frame`] made.
    pub fn succeed(mut self, message: Bytes, partial: bool) {
        let mut response = response();
        if partial {
            response.headers_mut().insert(PARTIAL, HeaderValue::from_static("1"));
        }
        let trailers = HeaderMap::from_iter([(STATUS, HeaderValue::from_static("0"))]);
        // Sending fails only if the client has given up on the call.
        if let Ok(mut stream) = self.responder.send_response(response, false) {
            let message = self.unsent.count(message);
            let _ = stream.send_data(message, false).and_then(|()| stream.send_trailers(trailers));
        }
    }

    pub fn fail(mut self, status: &Status) {
        let mut response = response();
        let headers = response.headers_mut();
        headers.insert(STATUS, HeaderValue::from(status.code as u16));
        if let Ok(message) = HeaderValue::from_str(&status.message) {
            headers.insert("grpc-message", message);
        }
        if let Some(retry_ms) = status.retry_ms {
            headers.insert("grpc-retry-pushback-ms", HeaderValue::from(retry_ms));
        }
        let _ = self.responder.send_response(response, true);
    }
}

/// A message as gRPC sends it.
pub(super) fn frame(message: &impl Message) -> Bytes {
    let length = message.encoded_len();
    let mut framed = BytesMut::with_capacity(PREFIX_BYTES + length);
    framed.put_u8(0);
    framed.put_u32(length as u32);
    message.encode_raw(&mut framed);
    framed.freeze()
}

fn unframe<M: Message + Default>(bytes: &[u8]) -> Result<M, Status> {
    let malformed = || Status::new(Code::InvalidArgument, "the request is not one gRPC message");
    let ([compressed, length @ ..], message) =
        bytes.split_first_chunk::<PREFIX_BYTES>().ok_or_else(malformed)?;
    if *compressed != 0 {
        return Err(Status::new(Code::Unimplemented, "compressed requests are not read"));
    }
    let whole = u32::from_be_bytes(*length) as usize == message.len();
    M::decode(message).ok().filter(|_| whole).ok_or_else(malformed)
}

fn response() -> Response<()> {
    let mut response = Response::new(());
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/grpc"));
    response
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use tessa_proto::proto::control_plane::v1::SegmentsRequest;

    use super::*;
    use crate::backlog::Backlog;

    /// STO-73.
    #[tokio::test]
    async fn a_request_counts_towards_the_backlog_while_it_is_half_sent() {
        let (near, far) = tokio::io::duplex(1 << 16);
        let (mut client, connection) = h2::client::handshake(near).await.unwrap();
        tokio::spawn(connection);
        let head = Request::post("http://replica/").body(()).unwrap();
        let (_response, mut body) = client.send_request(head, false).unwrap();
        let mut server = h2::server::handshake(far).await.unwrap();
        let (request, responder) = server.accept().await.unwrap().unwrap();
        tokio::spawn(async move { while server.accept().await.is_some() {} });

        let backlog = Arc::<Backlog>::default();
        let mut call = Call::new(request, responder, Unsent::new(backlog.clone()));
        let (sent, mut read) =
            (SegmentsRequest { src_isd_as: 1, dst_isd_as: 2 }, pin!(call.read()));
        assert!(timeout(3 * PROMPT, &mut read).await.is_err());
        assert_eq!(backlog.behind().map(|it| it.0), Some(12 << 10));
        body.send_data(frame(&sent), true).unwrap();
        assert_eq!((read.await, backlog.behind()), (Ok(sent), None));
    }

    proptest! {
        #[test]
        fn only_the_whole_message_is_read(src_isd_as: u64, dst_isd_as: u64, extra: Vec<u8>) {
            let request = SegmentsRequest { src_isd_as, dst_isd_as };
            let framed = frame(&request);
            let longer = [&framed[..], &extra].concat();
            for length in 0..=longer.len() {
                let read = unframe::<SegmentsRequest>(&longer[..length]).ok();
                prop_assert_eq!(read, (length == framed.len()).then_some(request));
            }
        }
    }
}
