//! Durations and times in flags, and PEM files.
#![no_main]

use std::sync::LazyLock;

use tempfile::NamedTempFile;

const SEEDS: [&str; 4] = [
    "1h 30.5m 18446744073709551615ns",
    "2030-01-31 12:00:05.25",
    "2030-01-31T12:00:05Z",
    "-----BEGIN CERTIFICATE-----\nName: value\n\nMAMCAQE=\n-----END CERTIFICATE-----\n",
];

static FILE: LazyLock<NamedTempFile> = LazyLock::new(|| NamedTempFile::new().unwrap());

libfuzzer_sys::fuzz_target!(init: tessa_fuzz::seed("text", SEEDS), |bytes: &[u8]| {
    let text = String::from_utf8_lossy(bytes);
    _ = (tessa_clock::parse_duration(&text), humantime::parse_rfc3339_weak(&text));
    if text.contains("-----") {
        std::fs::write(FILE.path(), bytes).unwrap();
        _ = tessa_trust::folder::read_blocks(FILE.path(), "CERTIFICATE");
    }
});
