//! Starting routers and replicas, and telling when their paths are ready.

use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use tessa_wire::{IsdAs, LinkTo};

use super::{Advance, Lab, PATIENCE, Progress};
use crate::layout::Role;
use crate::measure::Meter;
use crate::parallel;

/// Beaconing is over when no store has changed its size for this long, plus the slowest link's
/// round trips. It is longer than the time for which a replica gathers changes before it forwards.
const QUIET: Duration = Duration::from_millis(1500);

impl Lab {
    /// With a `deadline`, nobody knows when the other machines start, so it does not wait for the links.
    pub(crate) fn start_routers(
        &self,
        deadline: Option<Instant>,
        progress: &Progress,
    ) -> Result<()> {
        let routers = self.nodes(Role::Router);
        progress.say(format_args!("starting {} routers", routers.len()));
        progress.during(|| self.keeper.start(routers.clone()))?;
        if deadline.is_none() {
            self.await_links(routers, progress)?;
        }
        Ok(())
    }

    /// Returns when paths are ready. With a `deadline` it waits until then, and goes on regardless.
    pub(crate) fn start_replicas(
        &self,
        meter: &Meter,
        deadline: Option<Instant>,
        progress: &Progress,
    ) -> Result<()> {
        let replicas = self.nodes(Role::Control);
        progress.say(format_args!("starting {} control replicas", replicas.len()));
        progress.during(|| self.keeper.start(replicas.clone()))?;
        self.await_paths(&replicas, meter, deadline, progress)
    }

    /// Replicas that find every link up send each beacon once, with all its peering entries.
    fn await_links(&self, mut routers: Vec<usize>, progress: &Progress) -> Result<()> {
        let mut ends = vec![0.0; self.layout.nodes.len()];
        self.layout.end_routers.iter().for_each(|router| ends[*router] += 1.0);
        let all_up = |index: &usize| {
            let metrics = tessa_ops::get(self.layout.nodes[*index].metrics, "/metrics");
            metrics.is_ok_and(|text| {
                tessa_ops::metric_sum(&text, "tessa_interfaces_up") >= ends[*index]
            })
        };
        let (mut waiting, all) = (progress.waiting(), routers.len());
        let mut advance = Advance::from(Instant::now());
        while let Some(first) = routers.first() {
            if advance.stuck_for() > PATIENCE {
                bail!(
                    "the lab did not start: a link of {} stays down",
                    self.layout.nodes[*first].name
                );
            }
            sleep(Duration::from_millis(100));
            self.ensure_alive(&[Role::Router])?;
            let up = parallel::map(&routers, all_up);
            routers = routers.into_iter().zip(up).filter(|(_, up)| !up).map(|(r, _)| r).collect();
            advance.read(all - routers.len(), Instant::now());
            waiting.update(format_args!("{} routers wait for a link", routers.len()));
        }
        Ok(())
    }

    fn await_paths(
        &self,
        replicas: &[usize],
        meter: &Meter,
        deadline: Option<Instant>,
        progress: &Progress,
    ) -> Result<()> {
        let links = &self.layout.topology.links;
        let beaconed = links.iter().filter(|link| link.kind != LinkTo::Peer);
        let linked: BTreeSet<IsdAs> =
            beaconed.flat_map(|link| [link.a.isd_as, link.b.isd_as]).collect();
        let slowest_ms = links.iter().map(|link| link.latency_ms).fold(0.0, f64::max);
        let quiet = QUIET + Duration::from_secs_f64(8.0 * slowest_ms / 1e3);
        let pause = Duration::from_millis((replicas.len() as u64 / 2).clamp(100, 500));

        let (mut waiting, mut changed, mut last) = (progress.waiting(), Instant::now(), (0, 0));
        let mut advance = Advance::from(Instant::now());
        loop {
            sleep(pause);
            self.ensure_alive(&[Role::Router, Role::Control])?;
            let work = meter.control()?;
            let (ready, stored) = (work.replicas_ready, work.segments_stored);
            if std::mem::replace(&mut last, (ready, stored)) != (ready, stored) {
                changed = Instant::now();
            }
            advance.read(stored as usize, Instant::now());
            let empty = replicas.iter().map(|index| (index, &self.layout.nodes[*index]));
            let mut empty =
                empty.filter(|(i, node)| linked.contains(&node.network) && meter.stored(**i) == 0);
            let problem = match empty.next() {
                _ if ready < replicas.len() => {
                    format!("{} replicas are not ready", replicas.len() - ready)
                }
                Some((_, node)) => format!("{} holds no segment", node.name),
                None if changed.elapsed() < quiet => "beaconing has not settled".to_owned(),
                None if deadline.is_some_and(|deadline| Instant::now() < deadline) => continue,
                None => {
                    progress.say(format_args!("paths are ready: {stored} segments stored"));
                    return Ok(());
                }
            };
            match deadline {
                Some(deadline) if Instant::now() > deadline => {
                    progress.say(format_args!("going on, although {problem}"));
                    return Ok(());
                }
                None if advance.stuck_for() > PATIENCE + quiet => {
                    bail!("the lab did not start: {problem}")
                }
                _ => waiting.update(format_args!("{stored} segments stored; {problem}")),
            }
        }
    }
}
