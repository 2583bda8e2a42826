use slotmap::KeyData;

use super::*;

/// A host whose packets leave one after another. A path is named by its last part.
struct Host {
    estimate: Estimate,
    now: Mono,
}

impl Host {
    fn new() -> Host {
        Host { estimate: Estimate::default(), now: Mono::START }
    }

    /// Each `x` of the `fates` is a loss, and each `.` an ack.
    fn send(&mut self, parts: &[PartId], size: u16, fates: &str) {
        let path = PathKey::from(KeyData::from_ffi(parts[parts.len() - 1].into()));
        for fate in fates.chars() {
            self.now += TOGETHER;
            match fate {
                'x' => assert!(self.estimate.blame(path, parts, self.now, size)),
                _ => self.estimate.credit(parts, self.now, size),
            }
            self.estimate.work = WEIGHINGS;
            self.estimate.weigh(self.now);
        }
    }

    fn convicted(&self) -> Vec<PartId> {
        (0..20).filter(|&id| self.estimate.convicted_at(id).is_some()).collect()
    }
}

#[test]
fn one_loss_convicts_nothing_and_parts_that_go_together_share_the_guilt() {
    let mut host = Host::new();
    host.send(&[1, 2], 300, "x");
    assert_eq!(host.convicted(), [0; 0]);
    host.send(&[1, 2], 300, "xx");
    assert_eq!(host.convicted(), [1, 2]);
    assert!([1, 2].iter().all(|&id| (host.estimate.guilt(id) - 0.5).abs() < 0.01));
}

#[test]
fn acks_elsewhere_move_the_blame_in_hindsight() {
    let mut host = Host::new();
    host.send(&[1, 2], 300, "x...x..x....x");
    host.send(&[1, 3], 300, &".".repeat(30));
    assert!(host.estimate.guilt(1) < 0.001 && host.estimate.guilt(2) > 0.9);
}

#[test]
fn a_sound_link_that_two_dead_ones_have_in_common_is_not_blamed_for_both() {
    let mut host = Host::new();
    for _ in 0..8 {
        [(2, "x"), (3, "x"), (4, "..")].iter().for_each(|it| host.send(&[1, it.0], 300, it.1));
    }
    assert_eq!(host.convicted(), [2, 3]);
}

#[test]
fn a_network_is_blamed_for_its_links_only_until_one_of_them_acks() {
    let mut host = Host::new();
    host.estimate.fails_whole(1);
    (0..12).for_each(|turn| host.send(&[1, 2 + turn % 3], 300, "x"));
    assert!(host.estimate.guilt(1) > 0.9);
    host.send(&[1, 5], 300, "......");
    assert!(host.estimate.guilt(1) < 0.1 && (2..5).all(|id| host.estimate.guilt(id) > 0.8));
}

#[test]
fn a_link_that_all_lost_packets_crossed_takes_the_blame_from_the_rest() {
    let mut host = Host::new();
    (2..8).for_each(|last| host.send(&[1, last], 300, "x"));
    assert_eq!(host.convicted(), [1]);
}

#[test]
fn only_a_proof_of_the_lost_size_clears_a_link() {
    let mut host = Host::new();
    host.send(&[1], 1400, "xxxxxxxx");
    host.send(&[1], 300, &".".repeat(200));
    host.send(&[1], 1400, &".".repeat(PROOF as usize - 1));
    assert!(host.estimate.verdict(1).owed > 0);
    host.send(&[1], 1400, ".");
    assert_eq!((host.estimate.verdict(1).owed, host.estimate.losses.len()), (0, 0));
}

#[test]
fn loss_on_all_sides_convicts_nothing_and_a_heavy_one_stands_out() {
    let (mut host, stray) = (Host::new(), format!("x{}", ".".repeat(49)));
    (0..60).for_each(|turn| host.send(&[1, 2 + turn % 6], 300, &stray));
    assert_eq!(host.estimate.convictions, 0);
    for _ in 0..5 {
        host.send(&[1, 2], 300, "...x");
        host.send(&[1, 3], 300, "..........");
    }
    assert_eq!(host.convicted(), [2]);
}

#[test]
fn a_loss_is_taken_back_explained_or_forgotten() {
    let mut host = Host::new();
    host.send(&[1, 2], 300, "xxx");
    host.estimate.withdraw(|_, _| true);
    host.send(&[3, 4], 300, "xxx");
    host.estimate.explain(4, host.now);
    host.estimate.weigh(host.now);
    assert_eq!((host.convicted(), host.estimate.guilt(3)), (vec![4], 0.0));
    host.estimate.age(host.now + 2 * FORGOTTEN);
    assert!(host.convicted().is_empty() && !host.estimate.is_watched.contains(&true));
}

#[test]
fn one_dead_path_or_link_crowds_out_no_others_losses_and_all_are_bounded() {
    let mut host = Host::new();
    host.send(&[1], 300, "xxx");
    host.send(&[2], 300, &"x".repeat(2 * WEIGHED));
    assert_eq!(host.convicted(), [1, 2]);
    (20..300).for_each(|id| host.send(&[3, id], 300, "x"));
    assert_eq!(host.convicted(), [1, 2, 3]);
    assert_eq!(host.estimate.losses.len(), WEIGHED);
}

#[test]
fn acks_count_once_a_slot_and_by_when_their_packets_left() {
    let (mut acks, at) = (Acks::default(), |slot: u32| Mono::START + TOGETHER * slot);
    [0, 500, 502, 502, 501].into_iter().for_each(|slot| acks.add(at(slot)));
    assert_eq!([499, 501, 503].map(|slot| acks.before(at(slot))), [1, 2, 4]);
}
