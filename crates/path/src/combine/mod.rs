//! Combines segments into the best few paths that share few links.
//!
//! Segments are cut into *pieces*: from the source up to some network, or from some network down
//! to the destination. A *crossing* joins the pieces that end at one network to those that start
//! at another: directly (a shortcut, or a shared core), by a core segment, or by a peering link.
//!
//! Paths are picked one at a time. Each pick is the cheapest path not yet taken, where a piece
//! costs its latency plus a charge for what it shares with earlier picks. A crossing is looked
//! into only if its cheapest pieces could beat the best path so far, so the work follows the
//! number of segments and picks, not the number of combinations.

mod assemble;
mod graph;
mod path;
mod risk;
mod sharing;
mod subset;
#[cfg(test)]
mod tests;
mod weakness;

use tessa_clock::Wall;
use tessa_wire::{IfId, IsdAs};

use self::assemble::Legs;
use self::graph::{Crossing, Graph, Piece};
pub use self::path::{Link, Path};
pub use self::risk::{Risk, Risks};
pub use self::subset::Approaches;
pub(crate) use self::subset::{Quota, pick_cores, pick_downs};
pub use self::weakness::all_fall_to;
use crate::PathHop;
use crate::{Policy, Segment, Verified};

/// The most combinations that one call examines. It is reached only when a sequence rejects
/// nearly everything among thousands of segments; the paths found until then are returned.
const MAX_EXAMINED: usize = 250_000;

/// What to combine, and for whom.
#[derive(Clone, Copy)]
pub struct Query<'a> {
    /// Where the paths start.
    pub src: IsdAs,
    /// Where they end.
    pub dst: IsdAs,
    /// Segments that end at `src`.
    pub ups: &'a [Verified<Segment>],
    /// Segments from a core above `dst` to a core above `src`.
    pub cores: &'a [Verified<Segment>],
    /// Segments that end at `dst`.
    pub downs: &'a [Verified<Segment>],
    /// What the sender allows.
    pub policy: &'a Policy,
    /// Whether an interface may not be used. The rest of its segment still serves shortcuts.
    pub is_down: &'a dyn Fn(IsdAs, IfId) -> bool,
    /// Numbers the source's routers by interface, so that paths are spread over them.
    pub router_of: &'a dyn Fn(IfId) -> usize,
    /// Segments that are about to expire are left out.
    pub now: Wall,
    /// The most paths to return.
    pub limit: usize,
}

/// Up to `limit` permitted paths between two different networks, fastest first.
///
/// The fastest path is always among them, and a way round each [`Risk`] that the segments allow a
/// way round, as far as half of `limit` goes. None visits a network twice, or returns to a trust
/// domain that it left.
pub fn combine(query: &Query<'_>) -> Vec<Path> {
    let mut search = Search { query, graph: Graph::of(query), hops: Vec::new(), examined: 0 };
    let mut verdicts = vec![Vec::new(); search.graph.crossings.len()];
    let mut paths = Vec::new();
    while paths.len() < query.limit
        && let Some(pick) = search.cheapest(&mut verdicts)
    {
        verdicts[pick.crossing][pick.pair] = Verdict::Spent;
        let pieces = search.pieces(pick.crossing, pick.pair);
        paths.extend(Legs::of(pieces).and_then(|legs| legs.path()));
        search.graph.take(pick.crossing, pick.pair, query.limit);
    }
    paths.sort_by_key(|path| (path.latency(), path.hops().len()));
    paths
}

struct Search<'a, 'q> {
    query: &'q Query<'a>,
    graph: Graph<'a>,
    hops: Vec<PathHop>,
    examined: usize,
}

/// What is known of one crossing with one pair of an up and a down piece.
#[derive(Clone, Copy, PartialEq)]
enum Verdict {
    Unexamined,
    Permitted,
    /// Taken, or not permitted.
    Spent,
}

#[derive(Clone, Copy)]
struct Pick {
    cost: u64,
    crossing: usize,
    pair: usize,
}

impl<'a> Search<'a, '_> {
    fn cheapest(&mut self, verdicts: &mut [Vec<Verdict>]) -> Option<Pick> {
        let mut best: Option<Pick> = None;
        let mut bounds = self.graph.lower_bounds();
        // Starting from the most promising crossing rules out most of the others unseen.
        let promising = bounds.iter().enumerate().min_by_key(|(_, bound)| **bound)?.0;
        for crossing in std::iter::once(promising).chain(0..bounds.len()) {
            let to_beat = best.map_or(u64::MAX, |pick| pick.cost);
            if std::mem::replace(&mut bounds[crossing], u64::MAX) < to_beat {
                best = self.cheapest_across(crossing, &mut verdicts[crossing], to_beat).or(best);
            }
        }
        best
    }

    fn cheapest_across(
        &mut self,
        crossing: usize,
        verdicts: &mut Vec<Verdict>,
        mut to_beat: u64,
    ) -> Option<Pick> {
        let Crossing { ups, downs, cost: across, .. } = self.graph.crossings[crossing];
        let (ups, downs) = (self.graph.junctions[ups].clone(), self.graph.junctions[downs].clone());
        if verdicts.is_empty() && self.examined < MAX_EXAMINED {
            verdicts.resize(ups.len() * downs.len(), Verdict::Unexamined);
        }
        let mut best = None;
        for (row, up) in ups.enumerate() {
            let above = self.graph.costs[up] + self.graph.costs[across];
            for (column, down) in downs.clone().enumerate() {
                let (cost, pair) = (above + self.graph.costs[down], row * downs.len() + column);
                let verdict = verdicts.get_mut(pair)?;
                if cost >= to_beat {
                    continue;
                }
                if *verdict == Verdict::Unexamined && self.examined < MAX_EXAMINED {
                    *verdict = self.examine(crossing, pair);
                }
                if *verdict == Verdict::Permitted {
                    (to_beat, best) = (cost, Some(Pick { cost, crossing, pair }));
                }
            }
        }
        best
    }

    fn examine(&mut self, crossing: usize, pair: usize) -> Verdict {
        self.examined += 1;
        let Some(legs) = Legs::of(self.pieces(crossing, pair)) else { return Verdict::Spent };
        legs.write_hops(&mut self.hops);
        if is_simple(&self.hops) && self.query.policy.sequence_matches(&self.hops) {
            Verdict::Permitted
        } else {
            Verdict::Spent
        }
    }

    fn pieces(&self, crossing: usize, pair: usize) -> (Piece<'a>, Crossing<'a>, Piece<'a>) {
        let (up, down) = self.graph.pair(crossing, pair);
        (self.graph.pieces[up], self.graph.crossings[crossing], self.graph.pieces[down])
    }
}

/// Whether no network comes twice, and no trust domain is entered again after it was left.
pub(crate) fn is_simple(hops: &[PathHop]) -> bool {
    (1..hops.len()).all(|index| {
        let (earlier, here) = (&hops[..index], hops[index].isd_as);
        let enters_domain = hops[index - 1].isd_as.isd() != here.isd();
        !earlier
            .iter()
            .any(|hop| hop.isd_as == here || enters_domain && hop.isd_as.isd() == here.isd())
    })
}
