//! Compiles every file under `proto/`, without protoc.

use std::error::Error;
use std::fs;

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed=proto");
    let mut files = Vec::new();
    for folder in fs::read_dir("proto")? {
        for file in fs::read_dir(folder?.path())? {
            files.push(file?.path());
        }
    }
    files.sort();
    prost_build::Config::new()
        .bytes(["."])
        .btree_map(["."])
        .include_file("all.rs")
        .compile_fds(protox::compile(files, ["proto"])?)?;
    Ok(())
}
