//! Times one sender: its round trip, its rate, and a 16 MiB message.
//!
//! ```sh
//! cargo run --release -p tessa-endpoint --example speed -- FROM_NETDIR TO_NETDIR [BYTES AT_ONCE]
//! ```

#![allow(clippy::print_stdout)]

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tessa_endpoint::{Address, Endpoint, EndpointOptions, Host, MAX_MESSAGE, SendError};
use tokio::task::JoinSet;

/// The length of the messages, and how many are under way at once.
const CASES: [(usize, usize); 5] =
    [(256, 1), (256, 64), (256, 4096), (2425, 4096), (MAX_MESSAGE, 1)];

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<_> = std::env::args().collect();
    let (from, to, cases) = match &args[..] {
        [_, from, to] => (from, to, CASES.to_vec()),
        [_, from, to, len, at_once] => (from, to, vec![(len.parse()?, at_once.parse()?)]),
        _ => return Err("usage: speed FROM_NETDIR TO_NETDIR [BYTES AT_ONCE]".into()),
    };
    let began = Instant::now();
    let host = Host::open(from)?;
    let sender = Arc::new(host.endpoint(EndpointOptions::default()).await?);
    let receiver = Host::open(to)?.endpoint(EndpointOptions::default()).await?;
    let to = receiver.address();
    let mut noise = vec![0; MAX_MESSAGE];
    fastrand::fill(&mut noise);
    let noise = Bytes::from(noise);
    let expected = noise.clone();
    // The receiving application has a thread of its own, as it would in a process of its own.
    let runtime = tokio::runtime::Builder::new_current_thread().build()?;
    std::thread::spawn(move || {
        runtime.block_on(async move {
            while let Ok(pending) = receiver.recv().await {
                assert!(expected.starts_with(&pending.message.body), "a message was damaged");
                pending.acknowledge();
            }
        })
    });
    sender.send(to, "").await?;
    println!("open, look up, shake hands and send: {:.1?}", began.elapsed());

    for (len, at_once) in cases {
        let (mut senders, began) = (JoinSet::new(), Instant::now());
        for _ in 0..at_once {
            senders.spawn(repeat(Arc::clone(&sender), to, noise.slice(..len), began));
        }
        let times = senders.join_all().await.into_iter().collect::<Result<Vec<_>, _>>()?;
        let mut times = times.concat();
        let rate = times.len() as f64 / began.elapsed().as_secs_f64();
        times.sort();
        let [p50, p99, max] = [50, 99, 100].map(|share| times[(times.len() - 1) * share / 100]);
        println!(
            "{len:>8} bytes, {at_once:>4} at once: {rate:>9.1}/s; \
             acknowledged in {p50:.2?} (p99 {p99:.2?}, max {max:.2?})"
        );
    }
    println!("{:?}", host.stats().await?);
    Ok(())
}

/// Sends `body` again and again for three seconds. Returns how long each send took.
async fn repeat(
    sender: Arc<Endpoint>,
    to: Address,
    body: Bytes,
    began: Instant,
) -> Result<Vec<Duration>, SendError> {
    let mut times = Vec::new();
    while times.is_empty() || began.elapsed() < Duration::from_secs(3) {
        let sent = Instant::now();
        sender.send(to, body.clone()).await?;
        times.push(sent.elapsed());
    }
    Ok(times)
}
