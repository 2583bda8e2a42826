//! The `tessa` command line.

fn main() {}
