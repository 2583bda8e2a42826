//! Sends a client's message to one instance of its receiver, and says what became of it.

use std::collections::VecDeque;
use std::time::{Duration, SystemTime};

use serde::Serialize;
use tessa_endpoint::{
    Acknowledged, Address, Endpoint, IsdAs, MAX_LATENESS, NotSent, Refusal, SendError, SendOptions,
    SharedPath,
};
use tokio::time::Instant;

use super::Gateway;
use super::audit::{Direction, Record};
use super::request::Order;
use crate::meter::Outcome;

/// How long an instance has to answer before the next is tried: the bound on a failover. It doubles
/// each time round.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);

/// What became of a message: the body of a reply, and part of an audit record.
#[derive(Clone, Debug, Serialize)]
pub(super) struct Verdict {
    pub outcome: Outcome,
    pub reason: Option<String>,
    /// The instance that has it, or may have it.
    pub to: Option<String>,
    pub paths: Vec<String>,
    pub networks: Vec<IsdAs>,
    /// From when the receiver's word that it does not have the message is final.
    #[serde(skip_serializing_if = "Option::is_none", with = "humantime_serde")]
    pub ask_after: Option<SystemTime>,
}

impl Verdict {
    pub fn new(outcome: Outcome, reason: Option<String>) -> Verdict {
        let (paths, networks) = Default::default();
        Verdict { outcome, reason, to: None, paths, networks, ask_after: None }
    }

    pub fn not_sent(reason: String) -> Verdict {
        Verdict::new(Outcome::NotSent, Some(reason))
    }

    fn by(mut self, to: Address, paths: &[SharedPath]) -> Verdict {
        self.to = Some(to.to_string());
        self.paths = paths.iter().map(|path| path.to_string()).collect();
        for hop in paths.iter().flat_map(|path| path.hops()) {
            if !self.networks.contains(&hop.isd_as) {
                self.networks.push(hop.isd_as);
            }
        }
        self
    }
}

/// Sends the message, and records it before it leaves and when it has ended.
pub(super) async fn send(gateway: &Gateway, order: Order) -> Verdict {
    let attempt = to_one_instance(&gateway.station.endpoint, &order);
    let verdict = match &gateway.options.audit {
        None => attempt.await,
        Some(audit) => {
            let mut unsettled = Verdict::new(Outcome::Unknown, None);
            let left = order.deadline.saturating_duration_since(Instant::now());
            unsettled.ask_after = Some(SystemTime::now() + left + MAX_LATENESS);
            let (from, label) = (gateway.station.endpoint.address(), &order.label);
            let record =
                Record::new(Direction::Sent, from, &order.to, label, Some(&order.body), unsettled);
            audit.around(record, order.deadline, attempt).await
        }
    };
    gateway.station.sent.record(verdict.outcome, order.began.elapsed());
    verdict
}

/// The next instance is tried only after "not sent", so at most one ever gets the message.
async fn to_one_instance(endpoint: &Endpoint, order: &Order) -> Verdict {
    let left = || order.deadline.saturating_duration_since(Instant::now());
    let mut turns: VecDeque<_> = (0..order.to.len()).map(|at| (at, FIRST_PATIENCE)).collect();
    let mut reasons = vec![None; order.to.len()];
    while let Some((at, patience)) = turns.pop_front().filter(|_| !left().is_zero()) {
        let (to, timeout) = (order.to[at], left());
        // A silent instance must not use up the time of those after it.
        let share = if turns.is_empty() {
            timeout
        } else {
            patience.min(timeout / (turns.len() as u32 + 1))
        };
        let (protected, label) = (order.protected, order.label.to_bytes());
        let options = SendOptions { timeout, reserve: timeout - share, protected, label };
        match endpoint.send_with(to, order.body.clone(), options).await {
            Ok(Acknowledged { paths, .. }) => {
                return Verdict::new(Outcome::Acknowledged, None).by(to, &paths);
            }
            Err(SendError::Unknown(unknown)) => {
                let verdict = Verdict::new(Outcome::Unknown, Some(unknown.why.to_string()));
                return Verdict {
                    ask_after: Some(unknown.safe_from),
                    ..verdict.by(to, &unknown.paths)
                };
            }
            Err(SendError::NotSent(why)) => {
                let is_final = matches!(
                    why,
                    NotSent::NoPaths(_)
                        | NotSent::Closed
                        | NotSent::Declined(Refusal::ByApplication)
                );
                turns.extend((share == patience && !is_final).then_some((at, 2 * patience)));
                reasons[at] = Some(why);
            }
        }
    }
    let reasons = order.to.iter().zip(reasons).map(|(to, why)| match why {
        Some(why) => format!("{to}: {why}"),
        None => format!("{to}: the timeout passed before it was tried"),
    });
    Verdict::not_sent(reasons.collect::<Vec<_>>().join("; "))
}
