//! SCION's gRPC services for stock endpoints: segment lookup and trust material.
//!
//! Each connection joins the replica as a host, so it passes the same admission and gets the same
//! verified, filtered sets as our own hosts.

mod call;
mod material;
mod segments;
mod unsent;

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::mpsc;

use self::call::{Call, Code, Status};
use self::unsent::Unsent;
use crate::backlog::Backlog;
use crate::handle::Handle;

/// Calls that one connection may have open. HTTP/2 makes the client hold back further ones.
const MAX_CALLS: u32 = 256;

/// How long a client may take over its handshake, or over sending one request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// Serves one HTTP/2 connection until it ends, and calls `heard` for each request.
pub(crate) async fn serve(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    from: IpAddr,
    handle: Handle,
    backlog: Arc<Backlog>,
    heard: impl Fn(),
) {
    let handshake = h2::server::Builder::new()
        .max_concurrent_streams(MAX_CALLS)
        .max_header_list_size(call::MAX_HEADER_BYTES as u32)
        .handshake(stream);
    let Ok(Ok(mut connection)) = tokio::time::timeout(REQUEST_TIMEOUT, handshake).await else {
        return;
    };
    let (lookups, queue) = mpsc::channel(MAX_CALLS as usize);
    let unsent = Unsent::new(backlog.clone());
    let accept = async {
        while let Some(Ok((request, responder))) = connection.accept().await {
            heard();
            let call = Call::new(request, responder, unsent.clone());
            tokio::spawn(route(call, lookups.clone(), handle.clone()));
        }
    };
    tokio::select! {
        () = accept => {}
        () = segments::serve(queue, from, &handle, backlog) => {}
    }
}

async fn route(mut call: Call, lookups: mpsc::Sender<segments::Asked>, handle: Handle) {
    let outcome = match call.path() {
        "/proto.control_plane.v1.SegmentLookupService/Segments" => match call.read().await {
            Ok(request) => return drop(lookups.send((request, call)).await),
            Err(status) => Err(status),
        },
        "/proto.control_plane.v1.TrustMaterialService/Chains" => {
            material::answer(&mut call, &handle, material::chains).await
        }
        "/proto.control_plane.v1.TrustMaterialService/TRC" => {
            material::answer(&mut call, &handle, material::trc).await
        }
        _ => Err(Status::new(Code::Unimplemented, "only Segments, Chains and TRC are served")),
    };
    match outcome {
        Ok(message) => call.succeed(message, false),
        Err(status) => call.fail(&status),
    }
}
