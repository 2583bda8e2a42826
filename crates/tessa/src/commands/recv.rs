//! `tessa recv`: messages as lines, and as files.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use tessa_clock::Clock;
use tessa_endpoint::{EndpointOptions, IsdAs};

use super::host::{HostArgs, block_on};

/// How long to stay after the last message, in case its acknowledgement is lost.
const LINGER: Duration = Duration::from_millis(700);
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
        let mut file_number = 0;
        for _ in 0..args.count.unwrap_or(u64::MAX) {
            let pending = endpoint.recv_pending().await?;
            let (from, body) = (pending.message.from, &pending.message.body);
            let shown = match &args.out {
                Some(folder) => save(folder, &mut file_number, body)
                    .with_context(|| format!("cannot save a message in {}", folder.display()))?
                    .display()
                    .to_string(),
                None => preview(body),
            };
            writeln!(io::stdout(), "{from} {} bytes {shown}", body.len())?;
            pending.acknowledge();
        }
        tokio::time::sleep(LINGER).await;
        Ok(ExitCode::SUCCESS)
    })
}

/// The start of a message, quoted and escaped, so that it cannot break the line or the terminal.
fn preview(body: &[u8]) -> String {
    let (shown, rest) = body.split_at(body.len().min(PREVIEW_BYTES));
    format!("{:?}{}", String::from_utf8_lossy(shown), if rest.is_empty() { "" } else { "…" })
}

/// Writes `body` to a file that appears whole, and replaces none.
///
/// Its name is the time in nanoseconds. A count would have to be kept somewhere, and would start
/// again once the folder was emptied or restored.
fn save(folder: &Path, number: &mut u64, body: &[u8]) -> io::Result<PathBuf> {
    let draft = folder.join(format!(".draft-{}", std::process::id()));
    let saved = publish(&draft, folder, number, body);
    let removed = fs::remove_file(&draft);
    let path = saved?;
    removed?;
    File::open(folder)?.sync_all()?;
    Ok(path)
}

fn publish(draft: &Path, folder: &Path, number: &mut u64, body: &[u8]) -> io::Result<PathBuf> {
    // A draft left by a crash may still be linked to a saved message, and must not be written to.
    let _ = fs::remove_file(draft);
    let mut file = File::create_new(draft)?;
    file.write_all(body)?;
    file.sync_all()?;
    loop {
        *number = (*number + 1).max(Clock::system().now().wall.0);
        let path = folder.join(number.to_string());
        match fs::hard_link(draft, &path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            linked => return linked.map(|()| path),
        }
    }
}
