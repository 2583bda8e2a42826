//! A place in a log that carries its own evidence.
//!
//! A disk that goes back to a snapshot keeps the log's id, and the log then uses the same numbers again. Only a digest
//! of the record, and of when it was written, tells the two histories apart.

use std::fmt;
use std::str::FromStr;

use aws_lc_rs::digest::{SHA256, digest};

use super::{LogId, Seq, Stored};

/// One record of one history of a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    /// The id that the log had when it was read.
    pub log: LogId,
    pub seq: Seq,
    pub digest: [u8; 8],
}

impl Position {
    pub fn of(log: LogId, stored: &Stored) -> Position {
        let mut bytes = Vec::with_capacity(stored.item.most_bytes());
        stored.item.encode(stored.written, &mut bytes);
        let digest = *digest(&SHA256, &bytes).as_ref().first_chunk().expect("it has 32 bytes");
        Position { log, seq: stored.seq, digest }
    }
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{}-{}", self.log, self.seq, hex::encode(self.digest))
    }
}

impl FromStr for Position {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Position, Self::Err> {
        let parse = || {
            let (log, rest) = text.split_once('-')?;
            let (seq, digest) = rest.split_once('-')?;
            let (log, seq) = (log.parse().ok()?, seq.parse().ok().filter(|&it| it > 0)?);
            Some(Position { log, seq, digest: hex::FromHex::from_hex(digest).ok()? })
        };
        parse().ok_or("it is not the `position` of a line")
    }
}
