//! Looks up random pairs narrowly and in full, and compares the paths and their cost.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tessa_clock::Clock;
use tessa_endpoint::directory::{Client, Event, Options};
use tessa_path::set::Breadth;
use tessa_path::{Link, Path, Policy};
use tessa_trust::Credentials;
use tessa_wire::IsdAs;

use crate::{Lab, cpu_seconds, quantile};

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 20)]
    sources: usize,
    /// For each source; half of them are from its own domain.
    #[arg(long, default_value_t = 100)]
    destinations: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

type Routes = Vec<Arc<[Path]>>;

pub fn run(lab: &Lab, args: &Args) -> Result<()> {
    let (cores, mut rng) = (lab.networks(true), fastrand::Rng::with_seed(args.seed));
    let mut networks = [cores.clone(), lab.networks(false)].concat();
    let mut hosts = Vec::new();
    for src in rng.choose_multiple(networks.clone(), args.sources) {
        rng.shuffle(&mut networks);
        let (near, far): (Vec<_>, Vec<_>) =
            networks.iter().filter(|&&dst| dst != src).partition(|dst| dst.isd() == src.isd());
        let half = args.destinations / 2;
        hosts.push((
            src,
            near.into_iter().take(half).chain(far.into_iter().take(half)).collect::<Vec<_>>(),
        ));
    }
    let mut results = Vec::new();
    for breadth in [Breadth::Usual, Breadth::All] {
        let (mut routes, mut signatures, cpu) =
            (Routes::new(), 0, cpu_seconds(&[std::process::id()])?);
        for (src, dsts) in &hosts {
            signatures += look_up(lab, *src, dsts, breadth, &mut routes)?;
        }
        let (pairs, cpu) = (routes.len() as f64, cpu_seconds(&[std::process::id()])? - cpu);
        let (signatures, millis) = (signatures as f64 / pairs, cpu * 1e3 / pairs);
        println!(
            "{breadth:?}: {pairs} pairs; each {signatures:.1} signatures, {millis:.2} ms of CPU"
        );
        results.push(routes);
    }
    for (name, routes) in ["Usual", "All"].into_iter().zip(&results) {
        println!("{name}:");
        describe(routes, &results[1], &cores);
    }
    Ok(())
}

/// Adds the paths to each destination to `routes`, and returns the signatures checked for them.
fn look_up(
    lab: &Lab,
    src: IsdAs,
    dsts: &[IsdAs],
    breadth: Breadth,
    routes: &mut Routes,
) -> Result<u64> {
    let (member, clock) = (lab.member(src)?, Clock::system());
    let trust = Credentials::load(member.dir.root())?.trust_store(clock.now().wall)?;
    let options = Options { breadth, ..Options::default() };
    let mut client = Client::open(&member.topology, trust, options, clock.now())?;
    let wanted: Vec<_> =
        dsts.iter().map(|&dst| client.want(dst, &Policy::default(), clock.now())).collect();
    let until = clock.mono() + Duration::from_secs(20);
    while let Some(event) = client.wait_for_event(&clock, until) {
        if matches!(event, Event::Paths { .. }) && client.unsettled() == 0 {
            break;
        }
    }
    routes.extend(wanted.into_iter().map(|route| client.paths(route)));
    Ok(client.stats().signatures_checked - client.trust().signatures_checked())
}

fn describe(routes: &Routes, best: &Routes, cores: &[IsdAs]) {
    let millis = |path: &Path| path.latency().as_secs_f64() * 1e3;
    let around = |paths: &[Path], cut: &[Link]| {
        paths.iter().find(|path| path.links().all(|link| !cut.contains(&link))).map(millis)
    };
    let show = |what: &str, mut values: Vec<f64>| {
        let [p50, p99, max] = [0.5, 0.99, 1.0].map(|share| quantile(&mut values, share));
        println!("  {what}: p50 {p50:.1}, p99 {p99:.1}, max {max:.1}");
    };
    println!(
        "  pairs with under 20 paths: {}",
        routes.iter().filter(|paths| paths.len() < 20).count()
    );
    let pairs = || {
        routes.iter().zip(best).filter_map(|(own, best)| Some((own, own.first()?, best.first()?)))
    };
    show(
        "ms over the fastest of all",
        pairs().map(|(_, own, best)| millis(own) - millis(best)).collect(),
    );
    let detours = pairs().flat_map(|(paths, fastest, _)| {
        fastest
            .links()
            .map(|link| around(paths, &[link]).map_or(f64::INFINITY, |ms| ms - millis(fastest)))
    });
    show("ms lost when a link of the fastest is cut", detours.collect());

    let mut uses = BTreeMap::<Link, usize>::new();
    for link in pairs().flat_map(|(_, _, fastest)| fastest.links()) {
        *uses.entry(link).or_default() +=
            usize::from(link.0.iter().all(|(end, _)| cores.contains(end)));
    }
    let busiest: BTreeSet<_> = uses.into_iter().map(|(link, count)| (count, link)).collect();
    for count in [4, 8, 16] {
        let cut: Vec<Link> = busiest.iter().rev().take(count).map(|(_, link)| *link).collect();
        let left: Vec<f64> = routes.iter().filter_map(|paths| around(paths, &cut)).collect();
        let stranded = routes.len() - left.len();
        show(
            &format!("{count} busiest core links cut, {stranded} pairs stranded, ms of the rest"),
            left,
        );
    }
}
