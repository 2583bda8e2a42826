//! A member's ban outlasts its certificate, and is then lifted.

use tessa_clock::Wall;
use tessa_trust::{Subject, TrustStore};

use super::*;
use crate::sim::{DiskAfter, Fault};

impl Script {
    /// Has the root of `A` ban `D`, or lift that, as decided `at` that time.
    fn ban(&mut self, lifted: bool, at: Wall) {
        let domain = self.world.rolled.get(&1).unwrap_or(&self.world.blueprint.domains[&1]);
        let root = domain.authority(ia(A)).unwrap();
        let ban = root.decide(&Subject::Member(ia(D)), lifted, at, domain.trc()).unwrap();
        self.world.hand_in(ia(A), &ban);
    }

    fn restart_all(&mut self) {
        for replica in self.world.replicas() {
            let kill = Fault::Kill(replica, DiskAfter::Kept);
            self.world.begin(kill);
            self.world.end(kill);
        }
        self.world.run_for(Duration::from_secs(10));
    }

    /// How many replicas and hosts have an opinion like that.
    fn count(&mut self, holds: impl Fn(&TrustStore) -> bool) -> usize {
        let replicas = self.world.replicas().filter_map(|it| self.world.replica(it));
        let replicas = replicas.filter(|it| holds(it.trust())).count();
        replicas
            + self.hosts.iter().filter(|&&it| holds(self.world.directory(it).0.trust())).count()
    }
}

/// TR-38 and TR-40.
#[test]
fn no_lift_finds_anybody_without_the_members_revocation() {
    for case in 0..8 {
        let [revokes_first, new_keys, restarts] = [1, 2, 4].map(|bit| case & bit != 0);
        let mut script = Script::new();
        revokes_first.then(|| script.world.revoke_a_host(ia(D)));
        script.ban(false, script.world.wall());
        script.world.run_for(Duration::from_secs(2));
        script.world.roll_over(1, new_keys);
        script.world.run_for(Duration::from_secs(70));
        restarts.then(|| script.restart_all());
        (!revokes_first).then(|| script.world.revoke_a_host(ia(D)));
        let signed_at = script.world.wall();
        script.world.run_for(Duration::from_secs(5));

        script.ban(true, signed_at);
        let trusts =
            |it: &TrustStore, now| it.chains(ia(D)).iter().any(|chain| it.vouches_for(chain, now));
        for _ in 0..2_000 {
            script.world.run_for(Duration::from_millis(1));
            let now = script.world.wall();
            // One by another key may be dropped at any moment.
            let is_covered = |it: &TrustStore| {
                let mut revoked = it.revoked_hosts(ia(D)).iter();
                revoked.any(|by| it.chains(ia(D)).iter().any(|chain| chain.key_id() == by.key_id()))
            };
            assert_eq!(script.count(|it| trusts(it, now) && !is_covered(it)), 0, "case {case}");
        }
        let now = script.world.wall();
        assert_eq!(script.count(|it| !trusts(it, now)), 0, "case {case}");
    }
}

/// STO-74.
#[test]
fn just_after_a_ban_a_replica_still_does_without_a_core_that_only_says_busy() {
    let mut script = Script::new();
    script.ban(false, script.world.wall());
    script.run_ms(500);
    script.each_replica(B, Fault::Starve);
    let answer = script.look_up(A, Some(0), E).expect("an answer");
    assert!(!is_complete(&answer) && answer.segments().any(|it| it.last() == ia(E)));
}
