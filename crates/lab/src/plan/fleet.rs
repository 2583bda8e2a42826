//! What a planner says of the machines.

use anyhow::{Result, ensure};

const MAX_MACHINES: usize = 4096;
const MAX_SPEED_RATIO: f64 = 100.0;

/// The machines to plan for.
#[derive(Clone, Debug)]
pub struct Fleet {
    /// Host names or addresses.
    pub names: Vec<String>,
    /// How much each can do, in any unit. If empty, they are alike.
    pub speeds: Vec<f64>,
    /// Where each stands. If empty, no two are taken to share a site.
    pub sites: Vec<String>,
}

impl Fleet {
    pub(super) fn check(&self) -> Result<()> {
        let machines = self.names.len();
        ensure!((1..=MAX_MACHINES).contains(&machines), "name 1 to {MAX_MACHINES} machines");
        for (option, given) in [("--speeds", self.speeds.len()), ("--sites", self.sites.len())] {
            ensure!(
                given == 0 || given == machines,
                "{option} lists {given} and --machines {machines}; give one for each machine"
            );
        }
        ensure!(
            self.sites.iter().all(|site| !site.is_empty()),
            "a site's name is empty; look for a stray comma"
        );
        if let Some(speed) = self.speeds.iter().find(|speed| !speed.is_normal() || **speed < 0.0) {
            anyhow::bail!("the speed {speed} is not a positive number");
        }
        let fastest = self.fastest();
        for (name, speed) in self.names.iter().zip(&self.speeds) {
            ensure!(
                fastest / speed <= MAX_SPEED_RATIO,
                "{name} is over {MAX_SPEED_RATIO} times slower than the fastest machine; leave it out"
            );
        }
        Ok(())
    }

    fn fastest(&self) -> f64 {
        self.speeds.iter().copied().fold(0.0, f64::max)
    }

    /// Each machine's speed, with a mean of 1.
    pub(super) fn relative_speeds(&self) -> Vec<f64> {
        if self.speeds.is_empty() {
            return vec![1.0; self.names.len()];
        }
        let fastest = self.fastest();
        let shares = self.speeds.iter().map(|speed| speed / fastest);
        let mean = shares.clone().sum::<f64>() / self.speeds.len() as f64;
        shares.map(|share| share / mean).collect()
    }

    /// For each machine, a number that the others at its site have too.
    pub(super) fn site_numbers(&self) -> Vec<usize> {
        let first_there = |machine: usize| {
            let site = self.sites.get(machine)?;
            self.sites.iter().position(|other| other == site)
        };
        (0..self.names.len()).map(|machine| first_there(machine).unwrap_or(machine)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn speeds_and_sites_that_do_not_fit_are_refused() {
        let refusal = |speeds: &[f64], sites: &[&str]| {
            let sites = sites.iter().map(|site| site.to_string()).collect();
            let fleet = Fleet { names: vec!["a".into(), "b".into()], speeds: speeds.into(), sites };
            fleet.check().err().map(|error| error.to_string()).unwrap_or_default()
        };
        assert_eq!(refusal(&[3.0, 2.0], &["x", "y"]), "");
        assert!(refusal(&[1.0], &[]).starts_with("--speeds lists 1 and --machines 2"));
        assert!(refusal(&[], &["x", "y", "z"]).starts_with("--sites lists 3"));
        assert!(refusal(&[], &["x", ""]).contains("stray comma"));
        assert!(refusal(&[1.0, 0.001], &[]).starts_with("b is over 100 times slower"));
        for speed in [0.0, -1.0, f64::NAN, f64::INFINITY] {
            assert!(refusal(&[1.0, speed], &[]).ends_with("is not a positive number"));
        }
    }
}
