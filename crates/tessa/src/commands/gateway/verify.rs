//! `tessa gateway verify`: checks a receipt, with no network.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use tessa_endpoint::MAX_MESSAGE;
use tessa_gateway::receipt;
use tessa_trust::Trc;
use tessa_trust::folder::read_trc;

#[derive(clap::Args)]
pub struct Verify {
    /// A TRC that you trust, or a folder of *.trc. Give all of both members' domains.
    #[arg(long, value_name = "PATH", required = true)]
    trc: Vec<PathBuf>,
    /// Also check that this is the message's body.
    #[arg(long, value_name = "FILE")]
    body: Option<PathBuf>,
    /// And that this was its Content-Type.
    #[arg(long = "type", value_name = "TYPE", requires = "body")]
    kind: Option<String>,
    /// Also check that this is the body of its answer.
    #[arg(long, value_name = "FILE")]
    answer: Option<PathBuf>,
    /// What GET /v1/receipts/KEY gave.
    receipt: PathBuf,
}

pub fn run(Verify { trc, body, kind, answer, receipt: path }: Verify) -> Result<ExitCode> {
    let trcs = trc.iter().map(|it| trcs_at(it)).collect::<Result<Vec<_>>>()?.concat();
    let [body, answer] = [body, answer].map(|it| it.map(|it| read(&it, MAX_MESSAGE)).transpose());
    let (body, answer) = (body?, answer?);
    let checked = receipt::verify(&read(&path, receipt::MAX_BYTES)?, &trcs).and_then(|proof| {
        body.iter().try_for_each(|it| proof.statement.check_message(it, kind.as_deref()))?;
        answer.iter().try_for_each(|it| proof.statement.check_answer(it))?;
        Ok(proof)
    });
    match checked {
        Ok(proof) => {
            writeln!(tessa_ops::stdout(), "{}", serde_json::to_string(&proof)?)?;
            Ok(ExitCode::SUCCESS)
        }
        Err(why) => {
            tessa_ops::note!("tessa: {}: {why}", path.display());
            Ok(ExitCode::FAILURE)
        }
    }
}

fn trcs_at(path: &Path) -> Result<Vec<Trc>> {
    if !path.is_dir() {
        return Ok(vec![read_trc(path)?]);
    }
    let mut trcs = Vec::new();
    for entry in fs::read_dir(path).with_context(|| path.display().to_string())? {
        let file = entry?.path();
        if file.extension().is_some_and(|it| it == "trc") {
            trcs.push(read_trc(&file)?);
        }
    }
    ensure!(!trcs.is_empty(), "{} has no *.trc; a member has its own in certs/", path.display());
    Ok(trcs)
}

fn read(path: &Path, most: usize) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    (File::open(path).and_then(|it| it.take(most as u64 + 1).read_to_end(&mut bytes)))
        .with_context(|| path.display().to_string())?;
    ensure!(bytes.len() <= most, "{} is over the limit of {most} bytes", path.display());
    Ok(bytes)
}
