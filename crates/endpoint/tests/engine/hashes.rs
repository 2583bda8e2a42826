//! The seeded runs send the same packets, and end the same way, as when their hashes were pinned.
//!
//! A change that only moves code must pass this untouched. After a change of rules, or of the simulator,
//! renew the hashes in the same commit:
//!
//! ```sh
//! TESSA_RENEW_HASHES=1 cargo test -p tessa-endpoint --test engine hashes
//! ```

use tessa_endpoint::sim::{Kind, Make, Workload, on_all_cores};

const PINNED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/engine/hashes.txt");

/// The cheaper a kind is, the more of its seeds are pinned.
fn seeds(kind: Kind) -> u64 {
    use Workload::{HeavyFlow, LongLine, OverloadCut, Spares};
    match kind {
        Kind::Workload(HeavyFlow, _) => 0,
        // Stock routers differ only where lines are full.
        Kind::Workload(LongLine | OverloadCut | Spares, _) | Kind::Workload(_, Make::Present) => 1,
        Kind::Workload(..) => 0,
        Kind::Trouble(_) => 4,
        Kind::Mixed => 40,
    }
}

#[test]
fn seeded_runs_have_their_pinned_hashes() {
    let jobs = Kind::all().into_iter().flat_map(|it| (1..=seeds(it)).map(move |seed| (it, seed)));
    let line = |&(kind, seed): &(Kind, u64)| format!("{kind} {seed} {:016x}", kind.hash(seed));
    let lines = on_all_cores(&Vec::from_iter(jobs), line);
    if std::env::var_os("TESSA_RENEW_HASHES").is_some() {
        std::fs::write(PINNED, lines.join("\n") + "\n").unwrap();
    }
    let pinned = std::fs::read_to_string(PINNED).unwrap();
    let changed = Vec::from_iter(lines.iter().filter(|line| pinned.lines().all(|it| it != *line)));
    assert!(
        changed.is_empty() && pinned.lines().count() == lines.len(),
        "these runs have changed: {changed:#?}\n\
         If that is meant, run this test again with TESSA_RENEW_HASHES=1"
    );
}
