//! Judges a history file.

use std::io::{self, BufRead, Read};

use crate::findings::Findings;
use crate::history::{Fact, Record};
use crate::judge::{BadRecord, Judge};

/// A history that cannot be judged.
#[derive(Debug, thiserror::Error)]
pub enum BadHistory {
    /// The file cannot be read.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// A line is not a record.
    #[error("line {0}: {1}")]
    Syntax(u64, serde_json::Error),
    /// A line makes no sense where it stands.
    #[error("line {0}: {1}")]
    Record(u64, BadRecord),
    /// The first line is missing.
    #[error("it does not begin with a setup line; write one with `tessa lab run --history`")]
    NoSetup,
    /// The last line is missing.
    #[error("it has no end line: the run was interrupted or the file was cut short")]
    NoEnd,
}

/// The longest line that is read whole. A setup of 100,000 links fits.
const MAX_LINE: u64 = 64 << 20;

/// Reads a whole history and holds it against the promises.
pub fn judge_history(mut input: impl BufRead) -> Result<Findings, BadHistory> {
    let mut judge: Option<Judge> = None;
    let mut line = String::new();
    for number in 1.. {
        line.clear();
        if input.by_ref().take(MAX_LINE).read_line(&mut line)? == 0 {
            break;
        }
        let text = line.trim_start_matches('\u{feff}').trim();
        if text.is_empty() {
            continue;
        }
        let record: Record =
            serde_json::from_str(text).map_err(|e| BadHistory::Syntax(number, e))?;
        let refused = |error| BadHistory::Record(number, error);
        match (&mut judge, &record.fact) {
            (None, Fact::Setup(setup)) => judge = Some(Judge::new(setup).map_err(refused)?),
            (None, _) => break,
            (Some(judge), _) => judge.observe(&record).map_err(refused)?,
        }
        if matches!(record.fact, Fact::End) {
            return judge.map(Judge::finish).ok_or(BadHistory::NoSetup);
        }
    }
    Err(if judge.is_some() { BadHistory::NoEnd } else { BadHistory::NoSetup })
}
