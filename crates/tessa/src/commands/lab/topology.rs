//! `tessa lab topology`.

use anyhow::Result;
use tessa_lab::topology::Shape;

use crate::commands::print;

#[derive(clap::Args)]
pub struct Args {
    /// Member networks in all.
    #[arg(long, value_name = "N")]
    networks: usize,
    /// Trust domains.
    #[arg(long, value_name = "D")]
    domains: usize,
    /// Links per network, on average.
    #[arg(long, value_name = "K")]
    neighbours: usize,
    /// Cores in all [default: about two thirds of the root of each domain's size].
    #[arg(long, value_name = "N")]
    cores: Option<usize>,
    /// Endpoints in all [default: 60 a network].
    #[arg(long, value_name = "N")]
    endpoints: Option<usize>,
    /// Multiply the core and parent links.
    #[arg(long, value_name = "F", default_value_t = 1)]
    link_factor: usize,
    /// Fixes every choice.
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
}

pub fn run(args: Args) -> Result<()> {
    let usual = Shape::new(args.networks, args.domains, args.neighbours);
    let endpoints = args.endpoints.unwrap_or(usual.endpoints);
    let shape = Shape {
        cores: args.cores,
        endpoints,
        link_factor: args.link_factor,
        seed: args.seed,
        ..usual
    };
    Ok(print(&shape.generate()?.to_string())?)
}
