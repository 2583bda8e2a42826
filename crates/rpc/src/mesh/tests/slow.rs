//! Packets that are late, and round trips that are long.

use super::*;

/// The far end sends one small message, whose packet is held up for `late_ms`. Nothing is lost.
fn one_late_packet(world: &mut World, late_ms: u64) {
    world.meshes[1].send(Peer::Caller(1), BEAT);
    world.delay = Duration::from_millis(late_ms);
    world.run(5);
    world.delay = Duration::ZERO;
    world.run(3_000);
    assert_eq!(world.seen(0), "m");
}

/// The same, but it comes in time, and the dialler's packets of the next 15 ms are lost.
fn one_lost_acknowledgement(world: &mut World) {
    world.meshes[1].send(Peer::Caller(1), BEAT);
    world.is_mute = true;
    world.run(15);
    world.is_mute = false;
    world.run(3_000);
    assert_eq!(world.seen(0), "m");
}

fn route_in_use(world: &mut World) -> u16 {
    world.meshes[0].send(PEER, BEAT);
    world.run(50);
    *world.used.last().unwrap()
}

/// CR-5.
#[test]
fn a_route_whose_delay_creeps_up_is_left_for_good() {
    let mut world = World::connected();
    for second in 0..120 {
        world.drag += Duration::from_millis(25);
        world.used.clear();
        for _ in 0..4 {
            world.meshes[0].send(PEER, BEAT);
            world.run(250);
        }
        assert!(second < 30 || !world.used.contains(&1), "after {second} s");
    }
    assert_eq!(world.seen(1), "m".repeat(480));
}

/// CR-1.
#[test]
fn a_route_is_doubted_if_whoever_answered_on_it_was_never_proven() {
    for (is_proven, route) in [(true, 1), (false, 3)] {
        let mut world = World::new();
        world.run(300);
        world.meshes[0].set_proven(PEER, is_proven, world.now);
        world.meshes[1].hang_up(Peer::Caller(1), world.now);
        world.run(500);
        assert_eq!((world.seen(0), route_in_use(&mut world)), ("OCO".into(), route));
    }
}

#[test]
fn a_repeated_frame_is_no_stuck_route() {
    let mut left = vec![];
    for late_ms in [Some(0), Some(15), Some(50), Some(100), Some(200), None] {
        let mut world = World::connected();
        world.run(3_000);
        match late_ms {
            Some(ms) => one_late_packet(&mut world, ms),
            None => one_lost_acknowledgement(&mut world),
        }
        let routes = [0, 590_000, 20_000].map(|wait| {
            world.run(wait);
            route_in_use(&mut world)
        });
        println!("late by {late_ms:?} ms: routes after 3, 593 and 613 s are {routes:?}");
        left.extend((routes != [1; 3]).then_some(late_ms));
    }
    assert_eq!(left, []);
}

#[test]
fn a_late_packet_does_not_return_a_connection_to_a_narrow_route() {
    let mut took = vec![];
    for late_ms in [0, 100] {
        let mut world = World::connected();
        world.narrowed = vec![1, 2];
        world.meshes[1].send(Peer::Caller(1), message_of(1_400));
        world.run(3_000);
        assert_eq!((world.seen(0), route_in_use(&mut world)), ("m".into(), 3));
        one_late_packet(&mut world, late_ms);
        world.meshes[1].send(Peer::Caller(1), message_of(1_400));
        let (mut ms, mut seen) = (0, String::new());
        while ms < 900_000 && !seen.contains('m') {
            world.run(50);
            (ms, seen) = (ms + 50, seen + &world.seen(0));
        }
        println!("late by {late_ms} ms: the next large message took {ms} ms; events {seen}");
        took.push(ms);
    }
    assert!(took.iter().all(|&ms| ms < 3_000));
}

#[test]
fn an_idle_connection_with_a_long_round_trip_is_quiet() {
    let mut counts = vec![];
    for one_way_ms in [500, 950, 1_050, 1_500] {
        let mut world = World::connected();
        world.paused = vec![2, 3];
        world.delay = Duration::from_millis(one_way_ms);
        for _ in 0..30 {
            world.meshes[0].send(PEER, BEAT);
            world.run(1_000);
        }
        world.run(30_000);
        world.used.clear();
        world.run(60_000);
        println!("round trip {} ms: {} idle packets a minute", 2 * one_way_ms, world.used.len());
        counts.push(world.used.len());
    }
    assert!(counts.iter().all(|&count| count < 60));
}

#[test]
fn a_thin_line_with_a_deep_queue_drains() {
    let mut queues = vec![];
    for kbit in [2_000, 512, 256, 128, 64] {
        let mut world = World::connected();
        (world.paused, world.byte_time) = (vec![2, 3], Duration::from_millis(8) / kbit);
        world.bytes = 0;
        world.meshes[1].send(Peer::Caller(1), message_of(500_000));
        let (mut ms, mut seen) = (0, String::new());
        while ms < 300_000 && !seen.contains('m') {
            world.run(100);
            (ms, seen) = (ms + 100, seen + &world.seen(0));
        }
        let bytes = world.bytes;
        world.run(600_000);
        let (idle, queue) = (world.bytes - bytes, world.free_at.duration_since(world.now));
        println!(
            "{kbit} kbit/s: {seen} after {ms} ms and {bytes} bytes; in the next 600 s {idle} bytes, queue {queue:?}"
        );
        queues.push(queue);
    }
    assert!(queues.iter().all(|queue| *queue < Duration::from_secs(1)));
}

#[test]
fn a_route_that_was_stuck_once_is_tried_again_when_the_others_are() {
    let mut world = World::connected();
    for (narrowed, sound) in [(vec![1, 2], 3), (vec![1, 3], 2), (vec![2, 3], 1), (vec![1, 2], 3)] {
        world.narrowed = narrowed;
        world.meshes[1].send(Peer::Caller(1), message_of(1_400));
        world.run(3_000);
        assert_eq!((world.seen(0), route_in_use(&mut world)), ("m".into(), sound));
    }
}
