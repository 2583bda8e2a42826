//! The one queue of all pools' tasks: by need, and within a need by rank, so that every origin has
//! its first segment before any has a spare, and its spares before any has more.

use std::collections::BTreeMap;

use tessa_clock::Mono;
use tessa_path::Segment;
use tessa_path::set::Need;
use tessa_wire::IfId;

use super::local::Local;
use super::pool::Pool;
use super::upstream::{PoolId, Upstream};
use crate::context::Cx;

/// Tasks that start together. They are taken link by link, so that they share packets.
const BATCH: usize = 16;

/// A task checks the neighbour's new entry and our own. The earlier ones are mostly known.
const CHECKS_PER_TASK: usize = 2;

/// Starts tasks as far as the budget and the links' windows allow, and returns when the budget
/// allows more. Segments that only need our own entry anew are added to `outdated`.
pub(super) fn work_off(
    cx: &mut Cx,
    local: &Local,
    pools: &mut BTreeMap<PoolId, Pool>,
    upstreams: &mut BTreeMap<IfId, Upstream>,
    outdated: &mut Vec<(IfId, Segment)>,
) -> Mono {
    let (now, mut next) = (cx.now.mono, Mono::NEVER);
    for need in Need::ALL {
        let mut queue = Vec::new();
        for (&id, pool) in pools.iter() {
            queue
                .extend(pool.tasks.iter().filter(|task| task.need == need).map(|&task| (id, task)));
        }
        let mut allowed = 0;
        loop {
            let room = |ingress| upstreams.get(&ingress).map_or(0, |up| up.room(need, now));
            let first = queue.iter().map(|(_, task)| task).min_by_key(|task| task.rank);
            let Some(ingress) = first.map(|task| task.ingress) else { break };
            let room = room(ingress);
            if room == 0 {
                queue.retain(|(_, task)| task.ingress != ingress);
                continue;
            }
            if allowed == 0 {
                if let Err(at) = cx.work.allows(need, now) {
                    next = next.min(at);
                    break;
                }
                allowed = BATCH;
            }
            let mut batch: Vec<_> = queue.extract_if(.., |(_, t)| t.ingress == ingress).collect();
            batch.sort_by_key(|(_, task)| task.rank);
            queue.extend(batch.drain(room.min(allowed).min(batch.len())..));
            allowed -= batch.len();
            for (pool, started) in &batch {
                pools.entry(*pool).and_modify(|pool| pool.tasks.retain(|t| t.id != started.id));
            }
            let jobs = batch.iter().filter_map(|&(pool, task)| {
                Some((pool, task.id, pools.get(&pool)?.job(cx, local, task.id)?))
            });
            let jobs: Vec<_> = jobs.collect();
            cx.work.spend(CHECKS_PER_TASK * jobs.len(), now);
            if let Some(upstream) = upstreams.get_mut(&ingress) {
                upstream.start(cx, ingress, jobs, outdated);
            }
        }
    }
    next
}
