//! One module per command. `host`, `interrupt`, `lookup` and `service` hold what several share.

/// Prints a line on what a command has done. A reader that has gone is no reason to stop half way,
/// as `println!` would.
macro_rules! say {
    ($($line:tt)*) => {
        drop($crate::commands::print(&(format!($($line)*) + "\n")))
    };
}

mod control;
mod doctor;
mod gateway;
mod host;
mod inbox;
mod interrupt;
#[cfg(feature = "lab")]
mod lab;
mod lookup;
mod paths;
mod ping;
mod pki;
mod probe;
mod recv;
mod router;
mod send;
mod service;
mod traceroute;
mod tunnel;

use std::io::{self, Write};
use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run one of a member's control replicas.
    Control(control::Args),
    /// Start whole networks, load them, break them and check the promises.
    #[cfg(feature = "lab")]
    Lab(lab::Args),
    /// Send echo requests over one path.
    Ping(ping::Args),
    /// Ask each router of one path to name itself.
    Traceroute(traceroute::Args),
    /// Name what is wrong with a member.
    Doctor(doctor::Args),
    /// List the verified paths to another network.
    Paths(paths::Args),
    /// Make keys, approve members, hold TRC ceremonies and ban.
    Pki(pki::Args),
    /// Give BICs to members, publish services under them, and show what names resolve to.
    #[command(subcommand)]
    Name(pki::name::Command),
    /// Run one of a member's border routers.
    Router(router::Args),
    /// Send files, each as one message.
    Send(send::Args),
    /// Receive messages.
    Recv(recv::Args),
    /// Send and receive messages over HTTP.
    Gateway(gateway::Args),
    /// Carry TCP between members.
    Tunnel(tunnel::Args),
}

impl Command {
    /// Whether SIGHUP has it read its files again.
    pub fn reloads(&self) -> bool {
        matches!(
            self,
            Self::Router(_)
                | Self::Control(_)
                | Self::Gateway(gateway::Args::Serve(_))
                | Self::Tunnel(_)
        )
    }

    /// An error means bad input or no start, and becomes exit code 2.
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Command::Control(args) => control::run(args),
            #[cfg(feature = "lab")]
            Command::Lab(args) => lab::run(args),
            Command::Ping(args) => ping::run(args),
            Command::Traceroute(args) => traceroute::run(args),
            Command::Doctor(args) => doctor::run(args),
            Command::Paths(args) => paths::run(args),
            Command::Pki(args) => pki::run(args),
            Command::Name(command) => pki::name::run(command),
            Command::Router(args) => router::run(args),
            Command::Send(args) => send::run(args),
            Command::Recv(args) => recv::run(args),
            Command::Gateway(args) => gateway::run(args),
            Command::Tunnel(args) => tunnel::run(args),
        }
    }
}

/// Prints a listing, of which the reader may want only the start.
fn print(text: &str) -> io::Result<()> {
    match tessa_ops::stdout().write_all(text.as_bytes()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        written => written,
    }
}
