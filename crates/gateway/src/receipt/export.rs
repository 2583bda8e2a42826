//! The receipts in a log's folder, whether or not a gateway runs on it.

use std::io::{self, Write};
use std::path::Path;

use foldhash::HashSet;
use tessa_endpoint::IsdAs;

use super::Receipt;
use crate::audit::{AuditError, record_of};
use crate::log::{Folder, History, Item};
use crate::settle::Content;

/// Which receipts to print. By default, all.
#[derive(Default)]
pub struct Wanted {
    /// Only those of this `Idempotency-Key`.
    pub key: Option<String>,
    /// Only those of payments by this member.
    pub payer: Option<IsdAs>,
}

/// Prints each as a line of JSON, and returns how many there were. One that lacks a warrant goes to `skip`, with the cause.
pub fn print_receipts(
    folder: &Path,
    wanted: &Wanted,
    out: &mut impl Write,
    mut skip: impl FnMut(&str, io::Error),
) -> Result<usize, AuditError> {
    let mut history = History::of_folder(Folder::unlocked(folder)?)?;
    // Each later record of a key repeats its receipt.
    let mut seen = HashSet::default();
    while let Some((_, stored)) = history.read()? {
        let Item::Entry(entry, _) = stored.item else { continue };
        if wanted.key.as_ref().is_some_and(|key| entry.key.text != *key) {
            continue;
        }
        let record = record_of(stored.seq, &entry)?;
        if let Some(verdict) = record.signed_verdict()
            && wanted.payer.is_none_or(|payer| payer == record.from.isd_as)
            && seen.insert(Content::of("", &verdict.signature.der).digest)
        {
            match Receipt::in_log(&record, folder) {
                Ok(receipt) => {
                    serde_json::to_writer(&mut *out, &receipt).map_err(io::Error::from)?;
                    out.write_all(b"\n")?;
                }
                Err(why) => skip(&record.key.name, why),
            }
        }
    }
    Ok(seen.len())
}
