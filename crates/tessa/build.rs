//! Finds the commit that is being built, and aligns the program's code so that the kernel can map
//! it in huge pages.

use std::path::Path;
use std::process::Command;

fn main() {
    println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size=0x200000");
    println!("cargo::rerun-if-changed=..");
    println!("cargo::rerun-if-env-changed=TESSA_COMMIT");
    let commit = std::env::var("TESSA_COMMIT").ok().or_else(checked_out).or_else(archived);
    println!("cargo::rustc-env=TESSA_COMMIT={}", commit.as_deref().unwrap_or("unknown"));
}

fn checked_out() -> Option<String> {
    // A copy of the source may lie inside some other repository.
    Path::new("../../.git").exists().then_some(())?;
    for moves_with_head in ["HEAD", "logs/HEAD"] {
        let file = git(&["rev-parse", "--git-path", moves_with_head])?;
        if Path::new(&file).exists() {
            println!("cargo::rerun-if-changed={file}");
        }
    }
    let is_clean = git(&["status", "--porcelain", "--untracked-files=no", ".."])?.is_empty();
    Some(git(&["rev-parse", "--short=12", "HEAD"])? + if is_clean { "" } else { "-modified" })
}

/// `git archive` fills this file in.
fn archived() -> Option<String> {
    let text = std::fs::read_to_string("COMMIT").ok()?;
    text.get(..12).filter(|id| !id.starts_with('$')).map(str::to_owned)
}

fn git(args: &[&str]) -> Option<String> {
    let output = Command::new("git").arg("--no-optional-locks").args(args).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
