//! The one queue of all pools' tasks: by need, and within a need by rank, so that every origin has
//! its first segment before any has a spare, and its spares before any has more.

use std::collections::BTreeMap;

use tessa_clock::Mono;
use tessa_path::Segment;
use tessa_path::set::Need;
use tessa_wire::IfId;

use super::local::Local;
use super::pool::{Pool, Task};
use super::upstream::{PoolId, Upstream};
use crate::context::Cx;

/// Tasks that start together. They are taken link by link, so that they share packets.
const BATCH: usize = 16;

/// A batch of a core's refill after new keys is followed by a pause of so many times the
/// [strain](tessa_path::set::Work::strain). Its cost falls on siblings and neighbours, where the
/// budget does not see it, and hosts may still be waiting for their first paths.
const REFILL_PAUSE: u32 = 20;

/// Starts tasks as far as the budget and the links' windows allow, and returns when the budget
/// allows more. Segments that only need our own entry anew are added to `outdated`. No pool is
/// refilled before `refill_at`.
pub(super) fn work_off(
    cx: &mut Cx,
    local: &Local,
    pools: &mut BTreeMap<PoolId, Pool>,
    upstreams: &mut BTreeMap<IfId, Upstream>,
    outdated: &mut Vec<(IfId, Segment)>,
    refill_at: &mut Mono,
) -> Mono {
    let (now, mut next) = (cx.now.mono, Mono::NEVER);
    let is_core = cx.member.topology.core;
    for need in Need::ALL {
        let place = need as usize;
        let is_refill = |pool: &Pool| is_core && need > Need::NoSpare && pool.has_old_keys();
        let is_paused = now < *refill_at;
        let with_tasks = || pools.values().filter(|pool| !pool.tasks[place].is_empty());
        if is_paused && with_tasks().any(is_refill) {
            next = next.min(*refill_at);
        }
        if with_tasks().all(|pool| is_paused && is_refill(pool)) {
            continue;
        }
        if let Err(at) = cx.work.allows(need, now) {
            next = next.min(at);
            continue;
        }
        let mut by_link = BTreeMap::<IfId, Vec<_>>::new();
        let has_room = |task: &&Task| {
            upstreams.get(&task.ingress).is_some_and(|upstream| upstream.room(need, now) > 0)
        };
        for (&id, pool) in pools.iter().filter(|(_, pool)| !(is_paused && is_refill(pool))) {
            for &task in pool.tasks[place].iter().filter(has_room) {
                by_link.entry(task.ingress).or_default().push((id, task));
            }
        }
        by_link.values_mut().for_each(|queue| queue.sort_by_key(|(_, task)| task.rank));
        let mut allowed = BATCH;
        loop {
            let firsts = by_link.iter().filter_map(|(&link, queue)| {
                let room = upstreams.get(&link)?.room(need, now);
                (room > 0).then_some((queue.first()?.1.rank, link, room))
            });
            let Some((_, ingress, room)) = firsts.min() else { break };
            if allowed == 0 {
                if !is_paused && now < *refill_at {
                    next = now;
                    break;
                }
                if let Err(at) = cx.work.allows(need, now) {
                    next = next.min(at);
                    break;
                }
                allowed = BATCH;
            }
            let queue = by_link.entry(ingress).or_default();
            let batch = Vec::from_iter(queue.drain(..room.min(allowed).min(queue.len())));
            allowed -= batch.len();
            if batch.iter().any(|(pool, _)| pools.get(pool).is_some_and(is_refill)) {
                *refill_at = now + cx.work.strain(now) * REFILL_PAUSE;
            }
            for (pool, started) in &batch {
                let is_open = |task: &Task| task.id != started.id;
                pools.entry(*pool).and_modify(|pool| pool.tasks[place].retain(is_open));
            }
            let jobs = batch.iter().filter_map(|&(pool, task)| {
                Some((pool, task.id, pools.get(&pool)?.job(cx, local, task.id)?))
            });
            let jobs: Vec<_> = jobs.collect();
            // Each checks the neighbour's new entry. The earlier ones are mostly known.
            cx.work.spend(jobs.len(), now);
            if let Some(upstream) = upstreams.get_mut(&ingress) {
                upstream.start(cx, ingress, jobs, outdated);
            }
        }
    }
    next
}
