//! `tessa gateway receipts` and `tessa gateway verify`.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use tessa_endpoint::IsdAs;
use tessa_gateway::audit::AuditError;
use tessa_gateway::receipt::{Receipt, Verifier, Wanted, print_receipts};
use tessa_ops::note;
use tessa_trust::Trc;
use tessa_trust::folder::read_trc;

use super::operator::Logs;

#[derive(clap::Args)]
pub struct Print {
    #[command(flatten)]
    logs: Logs,
    /// Only payments by this member.
    #[arg(long, value_name = "ISD-AS")]
    from: Option<IsdAs>,
    /// Only this Idempotency-Key.
    key: Option<String>,
}

#[derive(clap::Args)]
pub struct Verify {
    /// A TRC that you trust, or a folder of *.trc such as NETDIR/certs. May be repeated.
    #[arg(long, value_name = "PATH", required = true)]
    trc: Vec<PathBuf>,
    /// Also check that this is the message.
    #[arg(long, value_name = "FILE")]
    body: Option<PathBuf>,
    /// Also check that this is the body of the answer.
    #[arg(long, value_name = "FILE")]
    answer: Option<PathBuf>,
    /// Files of one or more receipts each, or - for standard input.
    #[arg(value_name = "RECEIPTS", required = true)]
    files: Vec<PathBuf>,
}

pub fn print(Print { logs, from, key }: Print) -> Result<ExitCode> {
    let (wanted, mut out) = (Wanted { key, payer: from }, BufWriter::new(tessa_ops::stdout()));
    let mut code = ExitCode::SUCCESS;
    let mut skip = |key: &str, why| {
        note!("tessa: the receipt of {key:?} lacks a warrant: {why}");
        code = ExitCode::FAILURE;
    };
    let print = |folder: &PathBuf| print_receipts(folder, &wanted, &mut out, &mut skip);
    let count: Result<usize, _> = logs.folders()?.iter().map(print).sum();
    match (out.flush().map_err(AuditError::Io).and(count), wanted.key) {
        // The reader may want only the start.
        (Err(AuditError::Io(error)), _) if error.kind() == ErrorKind::BrokenPipe => Ok(code),
        (Err(error), _) => Err(error.into()),
        (Ok(0), Some(key)) => {
            note!("tessa: the log has no receipt of {key:?}");
            Ok(ExitCode::FAILURE)
        }
        (Ok(_), _) => Ok(code),
    }
}

/// Prints what each good receipt proves, and the cause for each other.
pub fn verify(args: &Verify) -> Result<ExitCode> {
    let trcs = args.trc.iter().map(|path| trcs_at(path)).collect::<Result<Vec<_>>>()?;
    let mut verifier = Verifier::new(trcs.concat())?;
    let read = |path: &PathBuf| fs::read(path).with_context(|| path.display().to_string());
    let body = args.body.as_ref().map(read).transpose()?;
    let answer = args.answer.as_ref().map(read).transpose()?;
    let (mut out, mut good, mut bad) = (BufWriter::new(tessa_ops::stdout()), 0u64, 0u64);
    for path in &args.files {
        let (name, before) = (path.display(), good + bad);
        let text = open(path).with_context(|| name.to_string())?;
        for (number, receipt) in (1..).zip(serde_json::Deserializer::from_reader(text).into_iter())
        {
            let receipt: Receipt =
                receipt.with_context(|| format!("{name}: receipt {number} cannot be read"))?;
            let checked = verifier.verify(&receipt).and_then(|verified| {
                body.iter().try_for_each(|body| verified.check_body(body))?;
                answer.iter().try_for_each(|answer| verified.check_answer(answer))?;
                Ok(verified)
            });
            match checked {
                Ok(verified) => {
                    writeln!(out, "{}", serde_json::to_string(&verified)?)?;
                    good += 1;
                }
                Err(flaw) => {
                    note!("{name}: receipt {number}, of the key {:?}: {flaw}", receipt.key);
                    bad += 1;
                }
            }
        }
        ensure!(good + bad > before, "{name} holds no receipt");
    }
    out.flush()?;
    note!("{good} verified, {bad} failed");
    Ok(if bad == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Skips the byte order mark that some editors add.
fn open(path: &Path) -> io::Result<impl Read> {
    let file: Box<dyn Read> =
        if path == "-" { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
    let (mut text, mark) = (BufReader::new(file), "\u{feff}".as_bytes());
    if text.fill_buf()?.starts_with(mark) {
        text.consume(mark.len());
    }
    Ok(text)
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
    ensure!(!trcs.is_empty(), "{} holds no *.trc; a member has them in certs/", path.display());
    Ok(trcs)
}
