//! One gRPC client against our replica and against SCION's control service, in turn.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::{BufMut, Bytes};
use h2::client::SendRequest;
use prost::Message;
use tessa_proto::proto::control_plane::v1::{SegmentsRequest, SegmentsResponse};
use tokio::net::TcpStream;
use tokio::task::JoinSet;

use crate::stock::Stock;
use crate::{Lab, cpu_seconds, quantile, skewed};

const METHOD: &str = "http://replica/proto.control_plane.v1.SegmentLookupService/Segments";

#[derive(clap::Args)]
pub struct Args {
    /// A folder with SCION's `control`, which is then measured with the same segments.
    #[arg(long)]
    stock: Option<PathBuf>,
    #[arg(long, default_value_t = 4)]
    connections: u64,
    /// Calls that each connection keeps open.
    #[arg(long, default_value_t = 16)]
    depth: u64,
    #[arg(long, default_value_t = 3)]
    rounds: u32,
    #[arg(long, default_value_t = 3)]
    seconds: u64,
}

/// A request, and the segments that answer it: their type and their bytes, in order.
type Case = (SegmentsRequest, Vec<(i32, Bytes)>);

pub fn run(lab: &Lab, args: &Args) -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(compare(lab, args))
}

async fn compare(lab: &Lab, args: &Args) -> Result<()> {
    let cores = lab.networks(true);
    let member = lab.member(cores[0])?;
    let (me, ours) = (cores[0], member.topology.replicas[0].addr);
    let below = lab.networks(false).into_iter().filter(|leaf| leaf.isd() == me.isd());
    let (client, mut cases) = (connect(ours).await?, Vec::new());
    for dst in below.chain(cores[1..].iter().copied()) {
        let request = SegmentsRequest { src_isd_as: me.0, dst_isd_as: dst.0 };
        cases.push((request, call(&client, request).await?));
    }
    cases.retain(|(_, segments)| !segments.is_empty());
    fastrand::Rng::with_seed(1).shuffle(&mut cases);
    let segments = || cases.iter().flat_map(|(_, segments)| segments);
    println!("{} requests at {me}, {} segments", cases.len(), segments().count());

    let stock =
        args.stock.as_ref().map(|bin| Stock::start(bin, &member, segments())).transpose()?;
    let mut servers = vec![("tessa", ours, lab.replica_pids(me)?)];
    servers.extend(stock.as_ref().map(|stock| ("scion", stock.addr, vec![stock.pid()])));
    let cases: Arc<[Case]> = cases.into();
    for _ in 0..args.rounds {
        for (name, addr, pids) in &servers {
            let before = cpu_seconds(pids)?;
            let mut millis = load(*addr, &cases, args).await?;
            let (answers, cpu) = (millis.len() as f64, cpu_seconds(pids)? - before);
            let (rate, p99) = (answers / args.seconds as f64, quantile(&mut millis, 0.99));
            println!(
                "{name}: {rate:7.0} answers/s, {:7.0} per core, p99 {p99:.1} ms",
                answers / cpu
            );
        }
    }
    Ok(())
}

/// Calls for a while, checks every answer, and returns how long each took.
async fn load(server: SocketAddr, cases: &Arc<[Case]>, args: &Args) -> Result<Vec<f64>> {
    let (until, mut callers) = (Instant::now() + Duration::from_secs(args.seconds), JoinSet::new());
    for connection in 0..args.connections {
        let client = connect(server).await?;
        for lane in 0..args.depth {
            let (client, cases) = (client.clone(), Arc::clone(cases));
            callers.spawn(async move {
                let (mut rng, mut millis) =
                    (fastrand::Rng::with_seed(connection << 32 | lane), Vec::new());
                while Instant::now() < until {
                    let ((request, expected), began) = (skewed(&cases, &mut rng), Instant::now());
                    ensure!(
                        call(&client, *request).await? == *expected,
                        "{request:?} got other segments"
                    );
                    millis.push(began.elapsed().as_secs_f64() * 1e3);
                }
                Ok(millis)
            });
        }
    }
    Ok(callers.join_all().await.into_iter().collect::<Result<Vec<_>>>()?.concat())
}

async fn connect(server: SocketAddr) -> Result<SendRequest<Bytes>> {
    let stream = TcpStream::connect(server).await?;
    stream.set_nodelay(true)?;
    let mut builder = h2::client::Builder::new();
    builder.initial_window_size(4 << 20).initial_connection_window_size(16 << 20);
    let (client, connection) = builder.handshake(stream).await?;
    tokio::spawn(connection);
    Ok(client)
}

async fn call(client: &SendRequest<Bytes>, request: SegmentsRequest) -> Result<Vec<(i32, Bytes)>> {
    let head = http::Request::post(METHOD)
        .header("content-type", "application/grpc")
        .header("te", "trailers");
    let (response, mut stream) =
        client.clone().ready().await?.send_request(head.body(())?, false)?;
    let mut framed = vec![0];
    framed.put_u32(request.encoded_len() as u32);
    request.encode(&mut framed)?;
    stream.send_data(framed.into(), true)?;
    let (head, mut body) = response.await?.into_parts();
    let mut bytes = Vec::new();
    while let Some(chunk) = body.data().await.transpose()? {
        body.flow_control().release_capacity(chunk.len())?;
        bytes.extend_from_slice(&chunk);
    }
    let trailers = body.trailers().await?.unwrap_or(head.headers);
    ensure!(trailers.get("grpc-status").is_some_and(|status| status == "0"), "{trailers:?}");
    let by_type = SegmentsResponse::decode(Bytes::from(bytes).slice(5..))?.segments.into_iter();
    let mut segments: Vec<_> = by_type
        .flat_map(|(kind, list)| list.segments.into_iter().map(move |s| (kind, s)))
        .collect();
    segments.sort();
    Ok(segments)
}
