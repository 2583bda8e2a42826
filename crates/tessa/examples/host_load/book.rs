//! Makes the messages, and checks that each arrives once and intact.

use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

/// The main job's lengths, each with the share of the messages that are no longer.
const SIZES: [(usize, f64); 4] = [(256, 0.75), (1028, 0.9), (2425, 0.9995), (21_345, 1.0)];

/// A message is its number, and then noise from a place that follows from that.
pub struct Book {
    noise: Vec<u8>,
    arrivals: Vec<AtomicU8>,
}

impl Book {
    pub fn new(numbers: usize) -> Book {
        let noise = std::iter::repeat_with(|| fastrand::u8(..)).take(1 << 15).collect();
        Book { noise, arrivals: std::iter::repeat_with(AtomicU8::default).take(numbers).collect() }
    }

    pub fn write(&self, number: usize) -> Bytes {
        [&number.to_le_bytes(), self.filling(number)].concat().into()
    }

    pub fn check(&self, body: &[u8]) {
        let (number, rest) = body.split_first_chunk().expect("a message was cut short");
        let number = usize::from_le_bytes(*number);
        assert!(rest == self.filling(number), "a message was damaged");
        assert_eq!(self.arrivals[number].fetch_add(1, Relaxed), 0, "a message arrived twice");
    }

    pub fn check_acknowledged(&self, number: usize) {
        assert_eq!(self.arrivals[number].load(Relaxed), 1, "an acknowledged message is missing");
    }

    fn filling(&self, number: usize) -> &[u8] {
        let draw = fastrand::Rng::with_seed(number as u64).f64();
        let (len, _) = SIZES.into_iter().find(|it| draw < it.1).expect("the shares end at 1");
        &self.noise[number % 4096..][..len - size_of::<usize>()]
    }
}
