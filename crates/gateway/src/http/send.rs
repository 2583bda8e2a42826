//! Sends a client's message to one instance of its receiver, and says what became of it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use serde::Serialize;
use tessa_endpoint::{
    Address, Deadline, IsdAs, MAX_LATENESS, NotSent, Refusal, Report, SendError, SharedPath, Terms,
    Witness,
};
use tokio::time::sleep;

use super::Gateway;
use super::audit::{Direction, Record};
use super::request::Order;
use crate::meter::Outcome;

/// How long an instance has to answer before the next is tried: the bound on a failover. It doubles
/// each time round. One that fails sooner is tried again an eighth of it after its last try began.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);
/// No instance is tried again with less time left: a message that left then would end unknown.
const LAST_TRY: Duration = Duration::from_millis(500);

/// What became of a message: the body of a reply, and part of an audit record.
#[derive(Clone, Debug, Serialize)]
pub(super) struct Verdict {
    pub outcome: Outcome,
    pub reason: Option<String>,
    /// The instance that has it, or may have it.
    pub to: Option<String>,
    /// Those of every attempt, also at an instance that declined it.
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

    fn over(mut self, paths: &[SharedPath]) -> Verdict {
        paths.iter().for_each(|path| note(path, &mut self.paths, &mut self.networks));
        self
    }
}

/// Adds `path` and its networks to those that a message has used.
pub(super) fn note(path: &SharedPath, paths: &mut Vec<String>, networks: &mut Vec<IsdAs>) {
    add_new(paths, path.to_string());
    path.hops().iter().for_each(|hop| add_new(networks, hop.isd_as));
}

fn add_new<T: PartialEq>(list: &mut Vec<T>, item: T) {
    if !list.contains(&item) {
        list.push(item);
    }
}

/// Sends the message, and records it before it leaves and when it has ended.
pub(super) async fn send(gateway: &Gateway, order: Order) -> Verdict {
    let (endpoint, label) = (&gateway.station.endpoint, order.label.to_bytes());
    let (order, label) = (&order, &label);
    let attempt = |witness: Option<Arc<dyn Witness>>| {
        to_one_instance(&order.to, order.deadline, move |to, leave_by| {
            let (deadline, protected) = (order.deadline, order.protected);
            let (label, witness) = (label.clone(), witness.clone());
            // With any reserve, an instance that has been quiet for a second is asked first if it is there.
            let leave_by = leave_by.min(deadline - Duration::from_millis(1));
            let terms = Terms { deadline, leave_by, protected, label, witness };
            endpoint.send_by(to, order.body.clone(), terms)
        })
    };
    let verdict = match &gateway.options.audit {
        None => attempt(None).await,
        Some(audit) => {
            let mut unsettled = Verdict::new(Outcome::Unknown, None);
            unsettled.ask_after = Some((order.deadline + MAX_LATENESS).wall_at_least());
            let (from, label) = (endpoint.address(), &order.label);
            let record =
                Record::new(Direction::Sent, from, &order.to, label, Some(&order.body), unsettled);
            audit.around(record, (order.deadline, None), attempt).await
        }
    };
    gateway.station.sent.record(verdict.outcome, Deadline::now() - order.began);
    verdict
}

/// An instance's place in the queue.
struct Turn {
    at: usize,
    patience: Duration,
    not_before: Deadline,
}

/// The next instance is tried only after "not sent", so at most one ever gets the message. `send` is
/// told when to give an instance up if nothing has left for it.
async fn to_one_instance<Sending: Future<Output = Report>>(
    instances: &[Address],
    deadline: Deadline,
    mut send: impl FnMut(Address, Deadline) -> Sending,
) -> Verdict {
    let not_before = Deadline::now();
    let first = |at| Turn { at, patience: FIRST_PATIENCE, not_before };
    let mut turns: VecDeque<_> = (0..instances.len()).map(first).collect();
    let (mut reasons, mut used) = (vec![None; instances.len()], Vec::new());
    while let Some(Turn { at, patience, not_before }) = turns.pop_front() {
        if reasons[at].is_some() {
            if not_before.max(Deadline::now()) + LAST_TRY >= deadline {
                continue;
            }
            sleep(not_before.left()).await;
        }
        let (to, now) = (instances[at], Deadline::now());
        if now >= deadline {
            break;
        }
        // A silent instance must not use up the time of those after it.
        let share_ends = now + patience.min((deadline - now) / (turns.len() as u32 + 1));
        let will_be_tried =
            |turn: &Turn| reasons[turn.at].is_none() || share_ends + LAST_TRY < deadline;
        let leave_by = if turns.iter().any(will_be_tried) { share_ends } else { deadline };
        let Report { result, paths } = send(to, leave_by).await;
        used.extend(paths);
        let verdict = match result {
            Ok(_) => Verdict::new(Outcome::Acknowledged, None),
            Err(SendError::Unknown(unknown)) => Verdict {
                ask_after: Some(unknown.safe_from),
                ..Verdict::new(Outcome::Unknown, Some(unknown.why.to_string()))
            },
            Err(SendError::NotSent(why)) => {
                let next = Turn { at, patience: 2 * patience, not_before: now + patience / 8 };
                turns.extend(may_pass(&why).then_some(next));
                reasons[at] = Some(why);
                continue;
            }
        };
        return Verdict { to: Some(to.to_string()), ..verdict.over(&used) };
    }
    let reasons = instances.iter().zip(reasons).map(|(to, why)| match why {
        Some(why) => format!("{to}: {why}"),
        None => format!("{to}: the timeout passed before it was tried"),
    });
    Verdict::not_sent(reasons.collect::<Vec<_>>().join("; ")).over(&used)
}

/// Whether the same instance may take the message a little later.
fn may_pass(why: &NotSent) -> bool {
    match why {
        NotSent::NoPaths(why) => why.is_transient(),
        why => !matches!(why, NotSent::Closed | NotSent::Declined(Refusal::ByApplication)),
    }
}

#[cfg(test)]
mod tests {
    use tessa_endpoint::Acknowledged;
    use tessa_endpoint::directory::NoPaths;

    use super::*;

    /// Each instance fails in its way the first time, and then takes the message.
    async fn tries(failures: Vec<NotSent>, timeout: Duration) -> (Outcome, Vec<usize>) {
        let address = |at| format!("1-1,127.0.0.1:{}/0", 4000 + at).parse().unwrap();
        let instances: Vec<Address> = (0..failures.len()).map(address).collect();
        let mut tried = Vec::new();
        let verdict = to_one_instance(&instances, Deadline::after(timeout), |to, _| {
            let at = instances.iter().position(|&it| it == to).unwrap();
            let result = match tried.contains(&at) {
                true => Ok(Acknowledged { paths: Vec::new(), resent: false }),
                false => Err(SendError::NotSent(failures[at].clone())),
            };
            tried.push(at);
            std::future::ready(Report { result, paths: Vec::new() })
        });
        (verdict.await.outcome, tried)
    }

    #[tokio::test]
    async fn an_instance_is_tried_again_unless_its_failure_is_final() {
        let (declined, timeout) =
            (NotSent::Declined(Refusal::ByApplication), Duration::from_secs(7));
        let there: IsdAs = "1-1".parse().unwrap();
        let passing = [NoPaths::Busy, NoPaths::Partial(there), NoPaths::NoneForNow(there)];
        for why in passing.map(NotSent::NoPaths).into_iter().chain([NotSent::NoAnswer]) {
            // With eight, an instance's share of the timeout is under its patience.
            let failures = [vec![why], vec![declined.clone(); 7]].concat();
            let order = (0..8).chain([0]).collect();
            assert_eq!(tries(failures, timeout).await, (Outcome::Acknowledged, order));
        }
        let failures = vec![NotSent::NoPaths(NoPaths::NoneExists(there)), declined];
        assert_eq!(tries(failures, timeout).await, (Outcome::NotSent, vec![0, 1]));
    }
}
