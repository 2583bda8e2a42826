//! `tessa paths --probe`: what each path does with a run of requests.

use std::thread;
use std::time::Duration;

use anyhow::Result;
use serde_json::{Value, json};
use tessa_config::Member;
use tessa_endpoint::{Answer, Pinger};
use tessa_path::{Link, Path};
use tessa_wire::{IsdAs, ScionAddr};

use super::ping::describe;

/// Each of them has a socket and a thread.
const AT_ONCE: usize = 50;
/// Between requests, on all paths together. A router answers one machine 500 a second, and more would look like loss.
const GAP: Duration = Duration::from_micros(2500);
/// On one path, so that its requests span some time.
const LEAST_INTERVAL: Duration = Duration::from_millis(20);
/// After the last request, beyond twice the path's round trip.
const PATIENCE: Duration = Duration::from_secs(1);

/// What came of one path's requests.
pub struct Probed {
    sent: usize,
    /// In ascending order.
    round_trips: Vec<Duration>,
    /// The last that a router gave in place of an answer.
    error: Option<Answer>,
}

/// Sends `count` requests over each of `paths`.
pub fn all(member: &Member, dst: IsdAs, paths: &[Path], count: u16) -> Result<Vec<Probed>> {
    let interval = LEAST_INTERVAL.max(GAP * paths.len().min(AT_ONCE) as u32);
    let one = |turn: usize, path: &Path| -> Result<Probed> {
        let mut pinger = Pinger::open(member, ScionAddr::control(dst, 0), path)?;
        // Requests that left together would share a datagram, and its fate.
        thread::sleep(GAP * turn as u32);
        Ok(Probed::of(&pinger.probe(count, interval, PATIENCE + 4 * path.latency())?))
    };
    let some = |paths: &[Path]| -> Vec<_> {
        thread::scope(|scope| {
            let start = |(turn, path)| scope.spawn(move || one(turn, path));
            let threads = Vec::from_iter(paths.iter().enumerate().map(start));
            threads.into_iter().map(|it| it.join().expect("probing does not panic")).collect()
        })
    };
    paths.chunks(AT_ONCE).flat_map(some).collect()
}

/// Names the links that all failing paths cross, since one bad link must be among those.
pub fn suspects(paths: &[Path], probed: &[Probed]) -> Option<String> {
    let failing = paths.iter().zip(probed).filter(|(_, probed)| probed.loss() > 0.0);
    let failing = Vec::from_iter(failing.map(|(path, _)| path));
    let is_shared = |link: &Link| failing.iter().all(|path| path.links().any(|it| it == *link));
    let shared = failing.first()?.links().filter(is_shared).map(|link| link.to_string());
    let shared = Vec::from_iter(shared).join(", ");
    let named = if shared.is_empty() { "none" } else { &shared };
    let (count, all) = (failing.len(), paths.len());
    Some(format!("{count} of {all} paths lost requests. Links that they share: {named}"))
}

impl Probed {
    pub const HEADINGS: &str = "state   round trip    loss  ";

    fn of(answers: &[Answer]) -> Probed {
        let mut round_trips = Vec::from_iter(answers.iter().filter_map(|answer| match answer {
            Answer::Interface(.., round_trip) => Some(*round_trip),
            _ => None,
        }));
        round_trips.sort();
        let error = answers.iter().rfind(|it| matches!(it, Answer::Error(..))).copied();
        Probed { sent: answers.len(), round_trips, error }
    }

    pub fn is_up(&self) -> bool {
        !self.round_trips.is_empty()
    }

    pub fn error(&self) -> Option<String> {
        self.error.map(describe)
    }

    /// To go under [`HEADINGS`](Self::HEADINGS).
    pub fn columns(&self) -> String {
        let round_trip = self.median_ms().map_or("-".to_owned(), |ms| format!("{ms:.1} ms"));
        format!("{:6}  {round_trip:>10}  {:>5.1}%  ", self.state(), 100.0 * self.loss())
    }

    pub fn to_json(&self) -> Value {
        json!({
            "state": self.state(),
            "sent": self.sent,
            "answered": self.round_trips.len(),
            "loss": self.loss(),
            "round_trip_ms": self.median_ms(),
            "error": self.error(),
        })
    }

    fn state(&self) -> &'static str {
        match self.round_trips.len() {
            0 if self.error.is_some() => "down",
            0 => "silent",
            answered if answered < self.sent => "lossy",
            _ => "up",
        }
    }

    fn loss(&self) -> f64 {
        (self.sent - self.round_trips.len()) as f64 / self.sent as f64
    }

    fn median_ms(&self) -> Option<f64> {
        self.round_trips.get(self.round_trips.len() / 2).map(|it| it.as_micros() as f64 / 1e3)
    }
}

#[cfg(test)]
mod tests {
    use tessa_clock::Wall;
    use tessa_path::PathHop;
    use tessa_wire::RawPath;
    use tessa_wire::scmp::ScmpError;

    use super::*;

    #[test]
    fn the_suspects_are_the_links_that_all_failing_paths_cross() {
        let hop =
            |number, ingress, egress| PathHop { isd_as: IsdAs::new(1, number), ingress, egress };
        let paths = [(1, 3), (1, 4), (2, 3)].map(|(first, second)| {
            let hops = [hop(1, 0, first), hop(2, first, second), hop(3, second, 0)];
            Path::new(&hops, RawPath::empty(), Wall::NEVER, 1472, Duration::ZERO)
        });
        let said = |sent: [usize; 3]| {
            let one = |sent| Probed { sent, round_trips: vec![Duration::ZERO], error: None };
            suspects(&paths, &sent.map(one))
        };
        assert_eq!(said([1, 1, 1]), None);
        assert!(said([2, 2, 1]).unwrap().ends_with("share: 1-1#1 to 1-2#1"));
        assert!(said([1, 2, 2]).unwrap().ends_with("share: none"));
    }

    #[test]
    fn a_paths_state_follows_from_its_answers() {
        let (isd_as, silence) = (IsdAs::new(1, 1), Answer::Silence);
        let answer = Answer::Interface(isd_as, 1, Duration::from_millis(2));
        let error = Answer::Error(isd_as, ScmpError::InterfaceDown { isd_as, interface: 1 });
        let cases = [[answer, answer], [answer, error], [error, silence], [silence, silence]];
        let found = cases.map(|it| Probed::of(&it)).map(|it| (it.state(), it.is_up(), it.loss()));
        assert_eq!(
            found,
            [("up", true, 0.0), ("lossy", true, 0.5), ("down", false, 1.0), ("silent", false, 1.0)]
        );
    }
}
