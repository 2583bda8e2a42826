//! When a BIC's owner may be paid.

use tessa_proto::tessa::names::{Have, NamesMessage, names_message};
use tessa_trust::names::Unresolved::{CoresApart, JustRejoined, OwnerApart};

use super::*;

const MOMENT: Duration = Duration::from_millis(100);

impl Bench {
    fn paying(mut self, owner: &str) -> Bench {
        self.directory.watch_owner(ia(owner), self.now);
        self.hear_names();
        self
    }

    fn hear_names(&mut self) {
        self.run(MOMENT);
        let end = tessa_trust::feed::End::Complete;
        self.directory.fetcher.replicas.currency.on_heard(self.first, Some(end), self.now.mono);
        let kind = Some(names_message::Kind::Have(Have { is_all: true, ..Have::default() }));
        self.directory.on_message(self.first, Body::Names(NamesMessage { kind }), self.now);
    }

    /// The last verdict that was given in that time.
    fn verdict_after(&mut self, time: Duration) -> Option<Verdict> {
        self.run(time);
        self.directory.take_reached()?.into_values().next()
    }
}

#[test]
fn an_owner_is_paid_only_five_seconds_after_a_partition_wherever_that_was() {
    for border in [&[ALICE][..], &["1-1", "1-2"], &["2-1", "2-2"], &[BOB]] {
        let mut bench = Bench::new(1).paying(BOB);
        assert_eq!(bench.verdict_after(SECOND), Some(Ok(())));
        border.iter().for_each(|member| bench.link_state(member, 1, &[1, 2, 3]));
        assert_eq!(bench.verdict_after(SECOND), Some(Err(OwnerApart(ia(BOB)))));
        bench.link_state(border[0], 2, &[]);
        assert_eq!(bench.verdict_after(5 * SECOND - MOMENT), Some(Err(JustRejoined(ia(BOB)))));
        assert_eq!(bench.verdict_after(2 * MOMENT), Some(Ok(())));
    }
}

#[test]
fn a_partition_counts_though_its_start_and_end_are_read_together() {
    let mut bench = Bench::new(1).paying(BOB);
    bench.run(SECOND);
    bench.link_state(BOB, 1, &[1, 2]);
    bench.link_state(BOB, 2, &[]);
    assert_eq!(bench.verdict_after(MOMENT), Some(Err(JustRejoined(ia(BOB)))));
}

#[test]
fn links_that_fail_in_turn_a_lost_core_and_dead_replicas_hold_nothing_up() {
    let mut bench = Bench::new(1).paying(BOB);
    bench.run(SECOND);
    bench.manners = [Manner::Dead; 3];
    let states = [(BOB, &[1][..]), (BOB, &[]), (BOB, &[2]), (BOB, &[]), ("2-1", &[1, 2, 3])];
    for ((member, down), number) in states.into_iter().zip(1..) {
        bench.link_state(member, number, down);
        assert_eq!(bench.verdict_after(MOMENT), Some(Ok(())), "{number}");
    }
}

#[test]
fn an_owner_that_is_cut_off_from_its_cores_together_with_the_payer_is_not_paid() {
    let mut bench = Bench::new(1).paying(ALICE);
    assert_eq!(bench.verdict_after(SECOND), Some(Ok(())));
    bench.link_state(ALICE, 1, &[1, 2]);
    assert_eq!(bench.verdict_after(60 * SECOND), Some(Err(CoresApart(1))));
}

#[test]
fn a_host_that_starts_or_wakes_takes_a_recent_link_state_for_the_end_of_a_partition() {
    let mut bench = Bench::new(1);
    bench.link_state(BOB, 1, &[]);
    let mut bench = bench.paying(BOB);
    for number in [2, 3] {
        assert_eq!(bench.verdict_after(4 * SECOND), Some(Err(JustRejoined(ia(BOB)))));
        assert_eq!(bench.verdict_after(SECOND), Some(Ok(())));
        bench.now = bench.now + 10 * SECOND;
        bench.link_state(BOB, number, &[]);
        bench.hear_names();
    }
}

/// Keeps the soundings, and says whether the policies of all endpoints allow any path.
struct Routers(Vec<(IsdAs, Path, u16)>, bool);

impl Asker for Routers {
    fn allows(&self, _: &Path) -> bool {
        self.1
    }

    fn signer(&self, _: &TrustStore, _: Now) -> tessa_trust::Signer {
        unreachable!("no replica answers")
    }

    fn send(&mut self, _: Question<'_>) {}

    fn sound(&mut self, member: IsdAs, path: &Path, number: u16) {
        self.0.push((member, path.clone(), number));
    }
}

#[test]
fn a_host_without_replicas_tells_a_partition_from_failed_paths_by_the_routers_replies() {
    let mut bench = Bench::new(8).paying(BOB);
    bench.run(SECOND);
    bench.manners = [Manner::Dead; 3];
    (0..3).for_each(|replica| bench.directory.on_closed(replica, bench.now));
    goes_by_the_routers_replies(bench, true);
}

#[test]
fn a_host_with_replicas_finds_a_partition_that_nobody_signs() {
    let mut bench = Bench::new(8).paying(BOB);
    bench.run(SECOND);
    goes_by_the_routers_replies(bench, true);
}

/// A known fault: such a host sounds nobody.
#[test]
#[should_panic(expected = "right: [1, 1, 1, 1, 0, 0, 0, 0]")]
fn a_host_whose_policies_share_no_path_finds_a_partition_that_nobody_signs() {
    let mut bench = Bench::new(8).paying(BOB);
    bench.run(SECOND);
    goes_by_the_routers_replies(bench, false);
}

fn goes_by_the_routers_replies(mut bench: Bench, policies_share_paths: bool) {
    let mut paid_seconds_without = |dead: &[&str]| {
        [(); 8].map(|()| {
            let mut routers = Routers(Vec::new(), policies_share_paths);
            bench.directory.ask_elsewhere(&mut routers, bench.now);
            for (member, path, number) in routers.0 {
                if path.hops().iter().all(|hop| dead.iter().all(|it| ia(it) != hop.isd_as)) {
                    bench.directory.on_sounded(member, number, bench.now);
                }
            }
            u8::from(bench.verdict_after(SECOND).unwrap().is_ok())
        })
    };
    assert_eq!(paid_seconds_without(&["1-1", "2-1"]), [1; 8]);
    assert_eq!(paid_seconds_without(&[]), [1; 8]);
    assert_eq!(paid_seconds_without(&["1-2", "2-2"]), [1; 8]);
    assert_eq!(paid_seconds_without(&[BOB]), [1, 1, 1, 1, 0, 0, 0, 0]);
    assert_eq!(paid_seconds_without(&[]), [0, 0, 0, 0, 0, 1, 1, 1]);
}
