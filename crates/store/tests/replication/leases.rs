//! A sibling on release b8d33ca1 may hold a lease from this replica's earlier run, and answer without a sync.

use crate::cluster::Cluster;

#[test]
fn nothing_is_saved_past_a_sibling_that_may_hold_a_lease_from_before_the_start() {
    let mut cluster = Cluster::new(3);
    cluster.hold(2, &[0, 1]);
    cluster.kill(0);
    cluster.start(0);
    cluster.run_ms(1_200);
    let segment = cluster.segment(0);
    let put = cluster.put(0, &segment);
    cluster.run_ms(1_200);
    assert_eq!(cluster.saved(0, put), None);
    cluster.run_ms(100);
    assert!(cluster.saved(0, put).is_some());
}
