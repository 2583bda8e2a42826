//! Single files of trust material, as PEM or DER.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use pem::{EncodeConfig, LineEnding, Pem};

use super::{FolderError, at};
use crate::error::limit;
use crate::{Certificate, Chain, FormatError, PrivateKey, Trc};

const MAX_FILE_BYTES: u64 = 1 << 20;

/// Reads a signed TRC, DER or PEM.
pub fn read_trc(path: &Path) -> Result<Trc, FolderError> {
    read_one(path, "TRC", Trc::parse)
}

/// Reads one certificate, DER or PEM.
pub fn read_certificate(path: &Path) -> Result<Certificate, FolderError> {
    read_one(path, "CERTIFICATE", Certificate::parse)
}

/// Reads a PEM chain.
pub fn read_chain(path: &Path) -> Result<Chain, FolderError> {
    match &read_blocks(path, "CERTIFICATE")?[..] {
        [member, ca] => at(path, Chain::parse(member, ca)),
        _ => at(path, Err("is not a chain of exactly two PEM certificates")),
    }
}

pub(super) fn read_key(path: &Path) -> Result<PrivateKey, FolderError> {
    read_one(path, "PRIVATE KEY", PrivateKey::from_der)
}

/// Reads a file that is DER, or PEM with one block whose label ends in `label`.
pub fn read_one<T>(
    path: &Path,
    label: &'static str,
    parse: impl Fn(&[u8]) -> Result<T, FormatError>,
) -> Result<T, FolderError> {
    match &read_blocks(path, label)?[..] {
        [der] => at(path, parse(der)),
        [] => at(path, Err(format!("holds no {label}, as PEM or as DER"))),
        _ => at(path, Err(FormatError::Rule("it holds several PEM blocks, where one is expected"))),
    }
}

/// The PEM blocks whose label ends in `label`, or the whole file if it is DER.
pub fn read_blocks(path: &Path, label: &str) -> Result<Vec<Vec<u8>>, FolderError> {
    let bytes = read(path)?;
    // A SEQUENCE of over 127 bytes, which no text starts like.
    if let [0x30, 0x81..=0x83, ..] = bytes[..] {
        return Ok(vec![bytes]);
    }
    let blocks = at(path, pem::parse_many(&bytes))?;
    // The parser passes over a block without an end, and with it a voter or a member's next key.
    let text = String::from_utf8_lossy(&bytes);
    if text.matches("-----BEGIN ").count() > blocks.len() {
        return at(path, Err("is cut short: a PEM block has no END line"));
    }
    Ok(blocks
        .into_iter()
        .filter(|block| block.tag().ends_with(label))
        .map(Pem::into_contents)
        .collect())
}

pub(super) fn read(path: &Path) -> Result<Vec<u8>, FolderError> {
    let mut bytes = Vec::new();
    at(
        path,
        File::open(path).and_then(|file| file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)),
    )?;
    at(path, limit("file", &bytes, MAX_FILE_BYTES as usize))?;
    Ok(bytes)
}

/// PEM with one block for each of `blocks`.
pub fn to_pem(label: &str, blocks: impl IntoIterator<Item = impl AsRef<[u8]>>) -> String {
    let config = EncodeConfig::new().set_line_ending(LineEnding::LF);
    blocks
        .into_iter()
        .map(|der| pem::encode_config(&Pem::new(label, der.as_ref()), config))
        .collect()
}

/// A chain as PEM.
pub fn chain_pem(chain: &Chain) -> String {
    to_pem("CERTIFICATE", [chain.member().raw(), chain.ca().raw()])
}
