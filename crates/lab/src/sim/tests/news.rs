//! Trust news gets past members that do not relay it, with no lookup to pull it.

use super::*;
use crate::sim::{DiskAfter, Fault};

impl Script {
    /// Replaces the roots of domain 1 while `stalled` has no replica, and says whether every replica
    /// of `member` then holds the new TRC within 2 s.
    fn hears_of_new_roots(&mut self, member: &str, stalled: &str) -> bool {
        for replica in self.world.replicas_of(ia(stalled)) {
            self.world.begin(Fault::Kill(replica, DiskAfter::Kept));
        }
        // Twice, so that no round of comparisons can do it by chance.
        (0..2).all(|_| {
            self.run_ms(5_000);
            let trc = self.world.roll_over(1, false);
            self.run_ms(2_000);
            let mut replicas = self.world.replicas_of(ia(member));
            replicas.all(|it| self.world.replica(it).unwrap().trust().trc(trc).is_some())
        })
    }
}

#[test]
fn new_roots_pass_a_parent_whose_replicas_do_not_run() {
    assert!(Script::new().hears_of_new_roots(D, C));
}

#[test]
fn new_roots_pass_a_core_whose_replicas_do_not_run() {
    let links = [("1-1", 1, "2-1", 1, "CORE"), ("2-1", 2, "3-1", 1, "CORE")];
    assert!(Script::small(&["1-1", "2-1", "3-1"], &links).hears_of_new_roots("3-1", "2-1"));
}
