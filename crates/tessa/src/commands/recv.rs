//! `tessa recv`: messages as lines, and as files.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use base64::prelude::{BASE64_STANDARD, Engine};
use tessa_endpoint::{Endpoint, EndpointOptions, IsdAs, Message, Pending};
use tessa_gateway::cutoff;
use tessa_ops::{Output, note};

use super::host::{HostArgs, block_on};
use super::inbox::{Inbox, Unsaved};
use super::interrupt::Interrupt;

/// How much of a message its line shows, if the rest is discarded.
const PREVIEW_BYTES: usize = 60;
/// Ends a line that its reader did not take in time.
const CUT_SHORT: &str = " (cut short, and not received)\n";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    host: HostArgs,
    /// Exit after this many messages.
    #[arg(long, value_name = "N")]
    count: Option<u64>,
    /// Save each message there in a file named by the time, on disk before it is acknowledged [default: print
    /// all of it in its line].
    #[arg(long, value_name = "FOLDER")]
    out: Option<PathBuf>,
    /// Acknowledge each message, but print only its first 60 bytes, and keep nothing else.
    #[arg(long, conflicts_with = "out")]
    discard: bool,
    /// Admit only these members; 0 is a wildcard [default: all].
    #[arg(long, value_name = "ISD-AS", num_args = 1..)]
    allow: Vec<IsdAs>,
}

enum Keeping {
    Files(Inbox),
    /// With what a line has of a message's body.
    Lines(fn(&[u8]) -> String),
}

pub fn run(args: Args) -> Result<ExitCode> {
    let open = |folder: PathBuf| {
        Inbox::open(&folder).with_context(|| format!("cannot save files in {}", folder.display()))
    };
    let keeping = match args.out {
        Some(folder) => Keeping::Files(open(folder)?),
        None => Keeping::Lines(if args.discard { preview } else { whole }),
    };
    tessa_ops::init_logs();
    let output = Output::start();
    let waiting = output.clone();
    let interrupt = Interrupt::catch(2, move || waiting.give_up())?;
    let result = block_on(async {
        let options = EndpointOptions { allow: args.allow, ..Default::default() };
        let endpoint = args.host.endpoint(options).await?;
        writeln!(tessa_ops::stdout(), "{}", endpoint.address())?;
        let result = receive(&endpoint, keeping, &output, args.count, interrupt).await;
        endpoint.close().await;
        result
    });
    output.finish();
    result
}

async fn receive(
    endpoint: &Endpoint,
    mut keeping: Keeping,
    output: &Output,
    count: Option<u64>,
    mut interrupt: Interrupt,
) -> Result<ExitCode> {
    let (mut received, mut is_cut) = (0, false);
    while Some(received) != count {
        let pending = match interrupt.unless_caught(endpoint.recv()).await {
            Ok(pending) => pending?,
            Err(code) => return Ok(code.into()),
        };
        received += u64::from(match &mut keeping {
            Keeping::Files(inbox) => save(inbox, output, pending),
            Keeping::Lines(shown) => show(pending, *shown, &mut is_cut)?,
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

/// Returns whether the message is acknowledged. Its whole line is what hands it over, so no part is written late.
/// `is_cut` says that the last line has no end.
fn show(pending: Pending, shown: fn(&[u8]) -> String, is_cut: &mut bool) -> io::Result<bool> {
    let before = if *is_cut { CUT_SHORT } else { "" };
    let text = format!("{before}{}\n", line(&pending.message, &shown(&pending.message.body)));
    let mut rest = text.as_bytes();
    while !rest.is_empty() {
        let write = |out: BorrowedFd| tessa_ops::write_blocking(out, rest);
        match cutoff::before(pending.permit().hand_over_by, io::stdout(), write) {
            Ok(len) => {
                *is_cut = rest[..len].last().map_or(*is_cut, |&last| last != b'\n');
                rest = &rest[len..];
            }
            Err(error) => {
                pending.decline();
                return if error.kind() == ErrorKind::TimedOut { Ok(false) } else { Err(error) };
            }
        }
    }
    sync_output()?;
    pending.acknowledge();
    Ok(true)
}

/// Puts the lines on disk, if they go to a file.
fn sync_output() -> io::Result<()> {
    let out = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    if out.metadata()?.is_file() { out.sync_data() } else { Ok(()) }
}

fn line(message: &Message, shown: &str) -> String {
    format!("{} {} bytes {shown}", message.from, message.body.len())
}

/// All of a message: printable text as a JSON string, and anything else in base64. Neither can break the line or the terminal.
fn whole(body: &[u8]) -> String {
    let quoted = str::from_utf8(body).ok().map(|text| format!("{text:?}"));
    // Rust escapes what is not printable in a form that JSON lacks.
    (quoted.filter(|it| serde_json::from_str::<String>(it).is_ok()))
        .unwrap_or_else(|| format!("base64:{}", BASE64_STANDARD.encode(body)))
}

/// The start of a message, quoted and escaped, so that it cannot break the line or the terminal.
fn preview(body: &[u8]) -> String {
    let (shown, rest) = body.split_at(body.len().min(PREVIEW_BYTES));
    format!("{:?}{}", String::from_utf8_lossy(shown), if rest.is_empty() { "" } else { "…" })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_has_all_of_a_message_and_no_control_character() {
        assert_eq!(whole("<a b=\"é\">it's\\\r\n".as_bytes()), r#""<a b=\"é\">it's\\\r\n""#);
        assert_eq!(whole(b"\xff"), "base64:/w==");
        assert_eq!(whole(b"\x1b[2J"), "base64:G1sySg==");
        assert_eq!(whole(b"\0"), "base64:AA==");
    }
}
