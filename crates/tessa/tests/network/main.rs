//! End-to-end tests: the `tessa` binary against real labs, one lab at a time.

mod beaconing;
mod harness;
mod launcher;
mod doctor;
mod every_path;
mod machines;
mod operations;
mod outside_faults;
