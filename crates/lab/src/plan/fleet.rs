//! What a planner says of the machines.

use anyhow::{Result, ensure};

use super::work::Work;

const MAX_MACHINES: usize = 4096;
const MAX_SPEED_RATIO: f64 = 100.0;
pub(crate) const USUAL_CORES: u16 = 4;
/// With more of its cores in use, a machine stalls now and then.
const USABLE: f64 = 0.75;

/// The machines to plan for.
#[derive(Clone, Debug, Default)]
pub struct Fleet {
    /// Host names or addresses.
    pub names: Vec<String>,
    /// How many cores each has, or one number for all. If empty, four.
    pub cores: Vec<u16>,
    /// How fast each one's cores and line are, in any unit. If empty, they are alike.
    pub speeds: Vec<f64>,
    /// Where each stands. If empty, no two are taken to share a site.
    pub sites: Vec<String>,
}

impl Fleet {
    pub(super) fn check(&self) -> Result<()> {
        let machines = self.names.len();
        ensure!((1..=MAX_MACHINES).contains(&machines), "name 1 to {MAX_MACHINES} machines");
        let cores = if self.cores.len() == 1 { machines } else { self.cores.len() };
        for (option, given) in
            [("--cores", cores), ("--speeds", self.speeds.len()), ("--sites", self.sites.len())]
        {
            ensure!(
                given == 0 || given == machines,
                "{option} lists {given} and --machines {machines}; give one for each machine"
            );
        }
        ensure!(!self.cores.contains(&0), "a machine has 0 cores; leave it out");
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

    /// The load that fills each machine.
    pub(super) fn capacities(&self) -> Vec<Work> {
        let cores = self.cores.iter().copied().cycle().chain(std::iter::repeat(USUAL_CORES));
        let full = |(speed, cores)| Work { cores: USABLE * f64::from(cores), line: 1.0 } * speed;
        self.relative_speeds().into_iter().zip(cores).map(full).collect()
    }

    /// Each machine's speed, with a mean of 1.
    fn relative_speeds(&self) -> Vec<f64> {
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
    fn cores_are_given_for_each_machine_or_once_for_all() {
        let fleet = |cores: &[u16]| Fleet {
            names: vec![String::new(); 3],
            cores: cores.into(),
            ..Fleet::default()
        };
        let cores = |given: &[u16]| -> Vec<f64> {
            fleet(given).check().unwrap();
            fleet(given).capacities().iter().map(|full| full.cores / USABLE).collect()
        };
        assert_eq!(
            [cores(&[]), cores(&[2]), cores(&[1, 2, 8])],
            [[4.0; 3], [2.0; 3], [1.0, 2.0, 8.0]]
        );
        let refusal = |given: &[u16]| fleet(given).check().unwrap_err().to_string();
        assert!(refusal(&[1, 2]).starts_with("--cores lists 2 and --machines 3"));
        assert!(refusal(&[1, 0, 2]).contains("0 cores"));
    }

    #[test]
    fn speeds_and_sites_that_do_not_fit_are_refused() {
        let refusal = |speeds: &[f64], sites: &[&str]| {
            let sites = sites.iter().map(|site| site.to_string()).collect();
            let fleet = Fleet {
                names: vec!["a".into(), "b".into()],
                speeds: speeds.into(),
                sites,
                ..Fleet::default()
            };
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
