//! `tessa traceroute`: asks each router of one path to name itself.

use std::io::Write;
use std::process::ExitCode;

use tessa_endpoint::Answer;

use super::ping::{Target, describe};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
}

/// Exits with 1 if there is no path, or a router did not answer.
pub fn run(Args { target }: Args) -> anyhow::Result<ExitCode> {
    let Some(mut pinger) = target.open()? else { return Ok(ExitCode::FAILURE) };
    let (mut asked, mut all_answered) = (0, true);
    while let Some(answer) = pinger.trace(asked, target.timeout)? {
        asked += 1;
        all_answered &= matches!(answer, Answer::Interface(..));
        writeln!(tessa_ops::stdout(), "{asked:>3}  {}", describe(answer))?;
    }
    Ok(if all_answered { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
