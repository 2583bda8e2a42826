//! A store's settings.

use tessa_wire::IsdAs;

use crate::seal::Sealer;
use crate::table::Quotas;

/// A replica's place among its siblings.
#[derive(Clone, Debug)]
pub struct Config {
    /// Its number, from 0.
    pub me: u8,
    /// How many there are: 1, 3 or 5.
    pub replicas: u8,
    /// Different at each start, so that an answer to an earlier start matches no request.
    pub seed: u64,
    /// What one registrant may store.
    pub quotas: Quotas,
    /// If set, segments that another member has shelved are left out, as after a change of ISD-AS.
    pub member: Option<IsdAs>,
    pub(crate) sealer: Sealer,
}

impl Config {
    /// With the default quotas. `secret` authenticates the log.
    pub fn new(me: u8, replicas: u8, seed: u64, secret: &[u8]) -> Config {
        let (quotas, sealer) = (Quotas::default(), Sealer::new(secret, me));
        Config { me, replicas, seed, quotas, member: None, sealer }
    }
}
