//! `tessa recv`: messages as lines, and as files.

use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use tessa_endpoint::{Endpoint, EndpointOptions, IsdAs, Message, Pending};
use tessa_gateway::cutoff;
use tessa_ops::{Output, note};

use super::host::{HostArgs, block_on};
use super::inbox::{Inbox, Unsaved};
use super::interrupt::Interrupt;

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
    let open = |folder: PathBuf| {
        Inbox::open(&folder).with_context(|| format!("cannot save files in {}", folder.display()))
    };
    let inbox = args.out.map(open).transpose()?;
    tessa_ops::init_logs();
    let output = Output::start();
    let waiting = output.clone();
    let interrupt = Interrupt::catch(2, move || waiting.give_up())?;
    let result = block_on(async {
        let options = EndpointOptions { allow: args.allow, ..Default::default() };
        let endpoint = args.host.endpoint(options).await?;
        writeln!(tessa_ops::stdout(), "{}", endpoint.address())?;
        let result = receive(&endpoint, inbox, &output, args.count, interrupt).await;
        endpoint.close().await;
        result
    });
    output.finish();
    result
}

async fn receive(
    endpoint: &Endpoint,
    mut inbox: Option<Inbox>,
    output: &Output,
    count: Option<u64>,
    mut interrupt: Interrupt,
) -> Result<ExitCode> {
    let mut received = 0;
    while Some(received) != count {
        let pending = match interrupt.unless_caught(endpoint.recv()).await {
            Ok(pending) => pending?,
            Err(code) => return Ok(code.into()),
        };
        received += u64::from(match &mut inbox {
            Some(inbox) => save(inbox, output, pending),
            None => show(pending)?,
        });
    }
    Ok(ExitCode::SUCCESS)
}

/// Returns whether the message is acknowledged.
fn save(inbox: &mut Inbox, output: &Output, pending: Pending) -> bool {
    let (from, saved) = (pending.message.from, inbox.save(&pending));
    match &saved {
        Ok(path) => output.say(&line(&pending.acknowledge(), &path.display().to_string())),
        Err(Unsaved::Absent(error)) => {
            pending.decline();
            note!("declined a message from {from}, since it cannot be saved: {error}");
        }
        Err(Unsaved::Unsynced(path, error)) => {
            drop(pending);
            note!("{}, from {from}, may not be on disk: {error}", path.display());
        }
    }
    saved.is_ok()
}

/// Returns whether the message is acknowledged. Its line is what hands it over.
fn show(pending: Pending) -> io::Result<bool> {
    let line = line(&pending.message, &preview(&pending.message.body)) + "\n";
    let begun = cutoff::before(pending.permit().hand_over_by, io::stdout(), |out| {
        tessa_ops::write_blocking(out, line.as_bytes())
    });
    match begun {
        Ok(written) => {
            tessa_ops::stdout().write_all(&line.as_bytes()[written..])?;
            pending.acknowledge();
            Ok(true)
        }
        Err(error) => {
            pending.decline();
            if error.kind() == ErrorKind::TimedOut { Ok(false) } else { Err(error) }
        }
    }
}

fn line(message: &Message, shown: &str) -> String {
    format!("{} {} bytes {shown}", message.from, message.body.len())
}

/// The start of a message, quoted and escaped, so that it cannot break the line or the terminal.
fn preview(body: &[u8]) -> String {
    let (shown, rest) = body.split_at(body.len().min(PREVIEW_BYTES));
    format!("{:?}{}", String::from_utf8_lossy(shown), if rest.is_empty() { "" } else { "…" })
}
