//! End-to-end tests: the `tessa` binary against real labs.

#![allow(clippy::print_stderr, clippy::print_stdout)]

mod alarms;
mod beaconing;
mod callers;
mod ceremony;
mod doctor;
mod every_path;
mod faults;
mod files;
mod gateway;
mod grants;
mod harness;
mod isolation;
mod joining;
mod launcher;
mod lines;
mod machines;
mod messages;
mod operations;
mod outside_faults;
mod paths;
mod replacement;
mod replicas;
mod reports;
mod revocations;
mod routers;
mod runbooks;
mod sessions;
mod stalls;
mod stock_router;
mod trust;
mod tunnels;
mod underlay;
mod units;
