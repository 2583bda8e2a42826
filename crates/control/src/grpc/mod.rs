//! SCION's gRPC services for stock endpoints: segment lookup and trust material.
//!
//! Each connection joins the replica as a host, so it passes the same admission and gets the same
//! verified, filtered sets as our own hosts.

mod call;
mod material;
mod segments;
mod tables;
mod unsent;

use std::future::poll_fn;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use h2::server::Connection;
use tokio::io::{AsyncRead, AsyncWrite, copy, sink};
use tokio::sync::mpsc;
use tokio::time::timeout;

use self::call::{Call, Code, Status};
use self::tables::Tables;
use self::unsent::Unsent;
use crate::backlog::Backlog;
use crate::handle::Handle;

/// Calls that one connection may have open. HTTP/2 makes the client hold back further ones.
const MAX_CALLS: u32 = 256;

/// How long a client may take over its handshake, or over sending one request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// How long a client has to close a connection that we have ended.
const LINGER: Duration = Duration::from_secs(1);

/// Serves one HTTP/2 connection until it ends, and calls `heard` for each request.
pub(crate) async fn serve(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    from: IpAddr,
    handle: Handle,
    backlog: Arc<Backlog>,
    heard: impl Fn(),
) {
    let (lookups, queue) = mpsc::channel(MAX_CALLS as usize);
    let Some(connection) = greet(&mut stream).await else { return };
    let on_call = |call| {
        heard();
        tokio::spawn(route(call, lookups.clone(), handle.clone()));
    };
    tokio::select! {
        () = accept(connection, backlog.clone(), on_call) => {}
        () = segments::serve(queue, from, &handle, backlog) => return,
    }
    // To close with bytes unread would reset the connection, and destroy the last replies.
    let _ = timeout(LINGER, copy(&mut stream, &mut sink())).await;
}

async fn greet<S: AsyncRead + AsyncWrite + Unpin>(stream: S) -> Option<Connection<S, Bytes>> {
    let handshake = h2::server::Builder::new()
        .max_concurrent_streams(MAX_CALLS)
        .max_header_list_size(call::MAX_HEADER_BYTES as u32)
        .handshake(stream);
    timeout(REQUEST_TIMEOUT, handshake).await.ok()?.ok()
}

async fn accept(
    mut connection: Connection<impl AsyncRead + AsyncWrite + Unpin, Bytes>,
    backlog: Arc<Backlog>,
    on_call: impl Fn(Call),
) {
    let (unsent, mut tables) = (Unsent::new(backlog.clone()), Tables::new(backlog));
    loop {
        tokio::select! {
            accepted = connection.accept() => {
                let Some(Ok((request, responder))) = accepted else { return };
                on_call(Call::new(request, responder, unsent.clone()));
                tables.make_room_for(unsent.open_calls());
            }
            () = tables.are_wanted_back() => break,
        }
    }
    // The GOAWAY waits until no call is open. After it, h2 takes the frames of a call that has
    // crossed it for an error, which would end them all.
    while let Some(Ok((request, responder))) = poll_fn(|cx| {
        let accepted = connection.poll_accept(cx);
        if accepted.is_ready() || connection.has_streams() {
            return accepted;
        }
        connection.abrupt_shutdown(h2::Reason::NO_ERROR);
        connection.poll_accept(cx)
    })
    .await
    {
        Call::new(request, responder, unsent.clone()).fail(&segments::busy(segments::RETRY_MS));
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

#[cfg(test)]
mod tests {
    use h2::client::SendRequest;
    use http::Request;
    use tokio::task::JoinHandle;
    use tokio::time::sleep;

    use super::*;
    use crate::backlog::Total;

    const REPLY: Bytes = Bytes::from_static(&[1; 300]);

    /// A client that has made so many calls at once, and taken their replies or not.
    struct Client {
        calls: SendRequest<Bytes>,
        replies: Vec<h2::RecvStream>,
        backlog: Arc<Backlog>,
        server: JoinHandle<()>,
    }

    impl Client {
        async fn new(total: &Arc<Total>, count: u32, window: u32) -> Client {
            let ((near, far), backlog) = (tokio::io::duplex(1 << 16), Backlog::within(total));
            let served = backlog.clone();
            let server = tokio::spawn(async move {
                let reply = |call: Call| async { call.succeed(REPLY, false) };
                accept(greet(far).await.unwrap(), served, |it| drop(tokio::spawn(reply(it)))).await;
            });
            let handshake = h2::client::Builder::new()
                .initial_connection_window_size(1 << 20)
                .initial_window_size(window)
                .handshake(near);
            let (mut calls, connection) = handshake.await.unwrap();
            tokio::spawn(connection);
            let head = || Request::post("http://replica/").body(()).unwrap();
            let mut replies = Vec::new();
            for (reply, _) in
                Vec::from_iter((0..count).map(|_| calls.send_request(head(), true).unwrap()))
            {
                replies.push(reply.await.unwrap().into_body());
            }
            Client { calls, replies, backlog, server }
        }
    }

    /// STO-80.
    #[tokio::test]
    async fn clients_that_made_many_calls_are_asked_to_go_only_when_memory_is_short() {
        let total = Arc::default();
        let modest = Client::new(&total, 8, 300).await;
        let busy = Client::new(&total, MAX_CALLS, 300).await;
        let mut deaf = Client::new(&total, MAX_CALLS, 0).await;
        let behind = |client: &Client| client.backlog.behind().map(|it| it.0 >> 10);
        sleep(Duration::from_secs(1)).await;
        assert!(!busy.server.is_finished());
        assert_eq!([&modest, &busy, &deaf].map(behind), [None, None, Some(0)]);

        let _others = Backlog::within(&total).charge((64 << 20) - (256 << 10));
        let left = timeout(Duration::from_secs(20), busy.server).await;
        assert!(left.is_ok(), "its calls do not count");
        for mut reply in busy.replies {
            assert_eq!(reply.data().await.unwrap().unwrap(), REPLY);
        }
        sleep(Duration::from_secs(1)).await;
        // One that cannot finish its calls is now closed like any other that is behind.
        assert_eq!([&modest, &deaf].map(behind), [None, Some(496)]);
        // STO-83: it gets no GOAWAY while they are open.
        drop(deaf.replies.pop());
        let mut calls = deaf.calls.ready().await.unwrap();
        let head = Request::post("http://replica/").body(()).unwrap();
        let late = calls.send_request(head, true).unwrap().0.await.unwrap();
        assert_eq!(late.headers()["grpc-status"], "8");
        assert!(modest.calls.ready().await.is_ok() && !modest.server.is_finished());
    }
}
