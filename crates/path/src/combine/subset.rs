//! Picks the segments for an answer of a fixed size.
//!
//! Segments that can stand in for each other are ranked: the fastest; its *spares*, as few as leave
//! nothing avoidable that all depend on; then the rest, by latency and by what they share.

use std::collections::BTreeMap;

use tessa_wire::IsdAs;

use super::Risk;
use super::sharing::{LINK_COST_US, Sharing};
use crate::{Segment, SegmentId, Verified};

/// How a member gets to each of its cores: how fast, and what all ways there depend on.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Approaches(BTreeMap<IsdAs, (u64, Vec<Risk>)>);

/// How many segments are picked.
#[derive(Clone, Copy, Debug)]
pub struct Quota<'a> {
    /// At most so many.
    pub limit: usize,
    /// Only the fastest and its spares.
    pub only_spares: bool,
    /// After those, these come before all others.
    pub incumbents: &'a [SegmentId],
}

impl Approaches {
    /// From the member's usable up segments.
    pub fn of(ups: &[Verified<Segment>]) -> Approaches {
        let approach = |(core, ups): (IsdAs, Vec<&Verified<Segment>>)| {
            let fastest = ups.iter().map(|up| cost_us(up)).min().unwrap_or(0);
            (core, (fastest, Risk::common(ups.iter().map(|up| up.risks()))))
        };
        Approaches(by_origin(ups).into_iter().map(approach).collect())
    }

    /// The nearest core, then those that it takes for one to be left whatever fails on the way, and
    /// then the next nearest, up to `count` in all. A lesser `count` gives the first of them.
    pub fn near_cores(&self, count: usize) -> Vec<IsdAs> {
        let cores = Vec::from_iter(&self.0);
        let mut sharing = Sharing::with_capacity(cores.len());
        for (_, (cost_us, risks)) in &cores {
            sharing.add(*cost_us, risks.iter().copied());
        }
        let (ranked, spares) = rank(sharing, cores.len(), count, |_| false);
        ranked.into_iter().take(count.max(spares)).map(|place| *cores[place].0).collect()
    }

    /// How many cores the member has a way to.
    pub fn count(&self) -> usize {
        self.0.len()
    }
}

/// Picks among segments that all end at one network, from whichever cores.
pub fn pick_downs(whole: &[Verified<Segment>], quota: Quota) -> Vec<Verified<Segment>> {
    let all = Vec::from_iter(whole);
    let (ranked, _) = rank_segments(&all, &Approaches::default(), quota);
    ranked.into_iter().take(quota.limit).cloned().collect()
}

/// Picks among core segments, whichever of the member's cores they end at, by what they give the
/// member together with its `approaches`. Every origin gets its fastest, then every origin its
/// first spare, and so on. The nearest origin gets its spares in any case.
pub fn pick_cores(
    whole: &[Verified<Segment>],
    approaches: &Approaches,
    quota: Quota,
) -> Vec<Verified<Segment>> {
    let mut origins = Vec::from_iter(by_origin(whole).into_values());
    origins.sort_by_cached_key(|own| own.iter().map(|segment| cost_us(segment)).min());
    let mut turns = Vec::new();
    let mut room = quota.limit;
    // Those with the fewest segments go first, so that the others are ranked for the room left.
    let mut places = Vec::from_iter(0..origins.len());
    places.sort_by_key(|&place| origins[place].len());
    for (done, &place) in places.iter().enumerate() {
        let share = room.div_ceil(places.len() - done);
        let (ranked, spares) =
            rank_segments(&origins[place], approaches, Quota { limit: share, ..quota });
        room = room.saturating_sub(ranked.len().min(share));
        turns.extend(ranked.into_iter().enumerate().map(|(turn, segment)| {
            let is_spare = turn < spares;
            ((!is_spare, if is_spare && place == 0 { 0 } else { turn }, place), segment)
        }));
    }
    turns.sort_by_key(|(turn, _)| *turn);
    turns.into_iter().take(quota.limit).map(|(_, segment)| segment.clone()).collect()
}

fn rank_segments<'a>(
    segments: &[&'a Verified<Segment>],
    approaches: &Approaches,
    quota: Quota,
) -> (Vec<&'a Verified<Segment>>, usize) {
    let mut sharing = Sharing::with_capacity(segments.len());
    for segment in segments {
        let (before_us, before) = match approaches.0.get(&segment.last()) {
            Some((cost_us, risks)) => (*cost_us, &risks[..]),
            None => (0, &[][..]),
        };
        let risks = segment.risks().into_iter().chain(before.iter().copied());
        sharing.add(before_us + cost_us(segment), risks);
    }
    let count = if quota.only_spares { 0 } else { quota.limit };
    let is_incumbent =
        Vec::from_iter(segments.iter().map(|it| quota.incumbents.contains(&it.id())));
    let (ranked, spares) = rank(sharing, segments.len(), count, |item| is_incumbent[item]);
    (ranked.into_iter().map(|place| segments[place]).collect(), spares)
}

/// The best `count` of so many `items`, or more if the spares take that, and how many of those are
/// the fastest and its spares.
fn rank(
    mut sharing: Sharing,
    items: usize,
    count: usize,
    is_incumbent: impl Fn(usize) -> bool,
) -> (Vec<usize>, usize) {
    let (mut ranked, mut costs) = (Vec::new(), Vec::new());
    let mut cheapest = |sharing: &Sharing, ranked: &[usize], spares_first: bool| {
        sharing.price(spares_first, &mut costs);
        (0..items)
            .filter(|item| !ranked.contains(item))
            .min_by_key(|&item| (!spares_first && !is_incumbent(item), costs[item]))
    };
    while let Some(next) = cheapest(&sharing, &ranked, true)
        && (ranked.is_empty() || sharing.is_spare(next))
    {
        sharing.take(&[next]);
        ranked.push(next);
    }
    let spares = ranked.len();
    while ranked.len() < count
        && let Some(next) = cheapest(&sharing, &ranked, false)
    {
        sharing.take(&[next]);
        ranked.push(next);
    }
    (ranked, spares)
}

fn by_origin(segments: &[Verified<Segment>]) -> BTreeMap<IsdAs, Vec<&Verified<Segment>>> {
    let mut origins = BTreeMap::<_, Vec<_>>::new();
    for segment in segments {
        origins.entry(segment.first()).or_default().push(segment);
    }
    origins
}

fn cost_us(segment: &Segment) -> u64 {
    u64::from(segment.latency_us()) + LINK_COST_US * segment.hops().len() as u64
}
