//! `tessa recv`: messages as lines, and as files.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Instant;

use anyhow::{Context, Result};
use tessa_clock::Clock;
use tessa_endpoint::{Endpoint, EndpointOptions, IsdAs, Message};

use super::host::{HostArgs, block_on};

/// How much of a message its line shows.
const PREVIEW_BYTES: usize = 60;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    host: HostArgs,
    /// Exit after this many messages.
    #[arg(long, value_name = "N")]
    count: Option<u64>,
    /// Save each message there in a file named by the time, on disk before it is acknowledged.
    #[arg(long, value_name = "FOLDER")]
    out: Option<PathBuf>,
    /// Admit only these members; 0 is a wildcard [default: all].
    #[arg(long, value_name = "ISD-AS", num_args = 1..)]
    allow: Vec<IsdAs>,
}

pub fn run(args: Args) -> Result<ExitCode> {
    if let Some(folder) = &args.out {
        fs::create_dir_all(folder)
            .with_context(|| format!("cannot create {}", folder.display()))?;
    }
    block_on(async {
        let options = EndpointOptions { allow: args.allow, ..Default::default() };
        let endpoint = args.host.endpoint(options).await?;
        writeln!(io::stdout(), "{}", endpoint.address())?;
        let result = receive(&endpoint, args.out.as_deref(), args.count).await;
        endpoint.close().await;
        result.map(|()| ExitCode::SUCCESS)
    })
}

async fn receive(endpoint: &Endpoint, out: Option<&Path>, count: Option<u64>) -> Result<()> {
    let (mut received, mut file_number) = (0, 0);
    while Some(received) != count {
        let pending = endpoint.recv_pending().await?;
        let message = &pending.message;
        let shown = match out {
            Some(folder) => save(folder, &mut file_number, message)
                .with_context(|| format!("cannot save a message in {}", folder.display()))?
                .map(|path| path.display().to_string()),
            None => Some(preview(&message.body)),
        };
        let Some(shown) = shown else {
            pending.decline();
            continue;
        };
        let printed =
            writeln!(io::stdout(), "{} {} bytes {shown}", message.from, message.body.len());
        // A saved message has been delivered, whatever becomes of its line.
        if out.is_none() {
            printed?;
        }
        pending.acknowledge();
        received += 1;
    }
    Ok(())
}

/// The start of a message, quoted and escaped, so that it cannot break the line or the terminal.
fn preview(body: &[u8]) -> String {
    let (shown, rest) = body.split_at(body.len().min(PREVIEW_BYTES));
    format!("{:?}{}", String::from_utf8_lossy(shown), if rest.is_empty() { "" } else { "…" })
}

/// Writes a message to a file that appears whole, and replaces none. If the disk is so slow that
/// its sender has given it up meanwhile, no file appears.
///
/// Its name is the time in nanoseconds. A count would have to be kept somewhere, and would start
/// again once the folder was emptied or restored.
fn save(folder: &Path, number: &mut u64, message: &Message) -> io::Result<Option<PathBuf>> {
    let draft = folder.join(format!(".draft-{}", std::process::id()));
    let saved = publish(&draft, folder, number, message);
    let removed = fs::remove_file(&draft);
    let path = saved?;
    removed?;
    File::open(folder)?.sync_all()?;
    Ok(path)
}

fn publish(
    draft: &Path,
    folder: &Path,
    number: &mut u64,
    message: &Message,
) -> io::Result<Option<PathBuf>> {
    // A draft left by a crash may still be linked to a saved message, and must not be written to.
    let _ = fs::remove_file(draft);
    let mut file = File::create_new(draft)?;
    file.write_all(&message.body)?;
    file.sync_all()?;
    while Instant::now() <= message.limit {
        *number = (*number + 1).max(Clock::system().now().wall.0);
        let path = folder.join(number.to_string());
        match fs::hard_link(draft, &path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            linked => return linked.map(|()| Some(path)),
        }
    }
    Ok(None)
}
