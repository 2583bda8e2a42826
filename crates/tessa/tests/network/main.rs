//! End-to-end tests: the `tessa` binary against real labs, one lab at a time.

mod harness;
mod launcher;
