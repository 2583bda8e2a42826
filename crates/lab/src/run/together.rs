//! Many machines take each step of a start together, and begin when the last is ready.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tessa_clock::{Clock, Wall};

use super::{IDLE, Stage};

/// How long the first machine waits for the others to finish a step.
const PATIENCE: Duration = Duration::from_secs(120);
/// How long its word may take to reach them all.
const TELLING: Duration = Duration::from_secs(1);

impl Stage<'_> {
    /// Returns once every machine `has` come so far, with a time by the first one's clock that can be time 0.
    pub(super) fn wait_for_all(&self, has: &str) -> Result<Wall> {
        let soon = || Clock::system().now().wall + IDLE;
        let Some(meetings) = self.meetings else { return Ok(soon()) };
        let machines = &self.lab.layout.machines;
        let answer = meetings.settle(has, (), Instant::now() + 2 * PATIENCE, |heard| {
            let absent = (0..machines.len()).filter(|machine| !heard.contains_key(machine));
            let absent = Vec::from_iter(absent.map(|machine| machines[machine].name.clone()));
            Ok((absent, (soon() + TELLING).0))
        })?;
        let (absent, time_0) = answer.with_context(|| {
            format!(
                "the lab did not start: {} does not answer on TCP port {}",
                machines[0].name,
                crate::load::PORT
            )
        })?;
        ensure!(
            absent.is_empty(),
            "the lab did not start: after {} s, {} had not {has}",
            PATIENCE.as_secs(),
            absent.join(", ")
        );
        Ok(Wall(time_0))
    }
}
