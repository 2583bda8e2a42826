//! The allocator's settings hold for a whole process, so this test has one to itself.

use std::hint::black_box;
use std::time::Duration;

use tessa_clock::Mono;
use tessa_ops::{Heap, Trimmer};

#[global_allocator]
static HEAP: Heap = Heap;

fn private_mib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("RssAnon:")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap() >> 10
}

/// Has 64 MiB pass in blocks of this size, and keeps one smaller thing from between every few.
fn burst(bytes: usize, kept: &mut Vec<Vec<u8>>) {
    let mut passing = Vec::new();
    for _ in 0..64 {
        passing.extend((0..(1 << 20) / bytes).map(|_| vec![1u8; bytes]));
        kept.push(vec![1; 40 << 10]);
    }
    black_box(passing);
}

/// KN-15.
#[test]
fn a_replicas_heap_keeps_no_large_block_and_no_hole_for_long() {
    Heap::suit_a_replica();
    let (mut trimmer, before, mut kept) = (Trimmer::new(Mono(0)), private_mib(), Vec::new());
    drop(black_box(vec![1u8; 4 << 20]));
    burst(256 << 10, &mut kept);
    assert!(private_mib() < before + 16, "{} MiB after large blocks", private_mib());
    burst(32 << 10, &mut kept);
    let mut buffer = black_box(vec![1u8; 32 << 20]);
    trimmer.keep_up(Mono(0) + Duration::from_secs(5), || {
        buffer = Vec::new();
        Heap::shed();
    });
    assert!(private_mib() < before + 16, "{} MiB after small ones and a buffer", private_mib());
    black_box((kept, buffer));
}
