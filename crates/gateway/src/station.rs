//! The endpoint under a gateway or a tunnel, and what it tells its operator.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tessa_endpoint::policies::OpenError;
use tessa_endpoint::{
    Address, AvoidedLink, Courier, Endpoint, EndpointOptions, Host, HostError, IsdAs, Policy,
    PolicyError, Status,
};
use tessa_ops::Snapshot;

use crate::meter::Meter;

/// A link that is avoided for so long raises an alarm. By then its owners would have declared a
/// dead link down twice over (promise 4 gives them 5 s), so they probably do not see the fault.
const AVOIDED_TOO_LONG: Duration = Duration::from_secs(10);

/// A host with one endpoint.
pub struct Station {
    pub(crate) host: Host,
    pub(crate) endpoint: Arc<Endpoint>,
    /// As it was opened.
    options: EndpointOptions,
    pub(crate) sent: Meter,
    /// Why the last policy was not taken.
    refused: Mutex<Option<String>>,
}

impl Station {
    /// Opens an endpoint of `host`.
    pub async fn open(host: Host, options: EndpointOptions) -> Result<Station, HostError> {
        let endpoint = Arc::new(host.endpoint(options.clone()).await?);
        Ok(Station { host, endpoint, options, sent: Meter::default(), refused: Mutex::default() })
    }

    /// Opens its endpoint's courier, before any reload.
    pub(crate) async fn courier(&self) -> Result<Courier, OpenError> {
        Courier::of(&self.host, Arc::clone(&self.endpoint), self.options.clone()).await
    }

    /// Where others reach it.
    pub fn address(&self) -> Address {
        self.endpoint.address()
    }

    /// Has `take` take a policy that has been read again. If either failed, the old one stays, with an alarm.
    pub(crate) fn reload(
        &self,
        policy: Result<Policy, String>,
        take: impl FnOnce(Policy) -> Result<(), PolicyError>,
    ) {
        let taken = policy.and_then(|policy| take(policy).map_err(|error| error.to_string()));
        *self.refused.lock().expect("nothing panics while it holds this") = taken.clone().err();
        match taken {
            Ok(()) => tracing::info!("reloaded the policy"),
            Err(error) => tracing::error!(error, "keeping the old policy"),
        }
    }

    pub(crate) async fn snapshot(&self) -> Snapshot {
        let mut snapshot = Snapshot::default();
        snapshot.status("address", self.address().to_string());
        self.sent.report("tessa_messages_sent_total", "tessa_send_delay_seconds", &mut snapshot);
        match self.host.status().await {
            Ok(status) => report(&status, self.address().isd_as, &mut snapshot),
            Err(error) => snapshot.alarm(error.to_string()),
        }
        if let Some(error) = &*self.refused.lock().expect("nothing panics while it holds this") {
            let error = error.lines().next().unwrap_or_default();
            snapshot
                .alarm(format!("the last reload was refused, and the old policy stays: {error}"));
        }
        snapshot
    }
}

fn report(status: &Status, member: IsdAs, snapshot: &mut Snapshot) {
    snapshot.counter("tessa_host_packets_total", &[], status.stats.packets_sent);
    snapshot.counter("tessa_host_timeouts_total", &[], status.stats.timeouts);
    snapshot.counter("tessa_host_rejected_packets_total", &[], status.stats.rejected);
    snapshot.gauge("tessa_host_sessions", &[("direction", "in")], status.sessions_in as f64);
    snapshot.gauge("tessa_host_sessions", &[("direction", "out")], status.sessions_out as f64);
    snapshot.gauge("tessa_host_inbox_bytes", &[], status.inbox_bytes as f64);
    // Just after a reload, a network has a route under each policy. A series may appear only once.
    let routes: BTreeMap<_, _> = status.routes.iter().map(|route| (route.dst, route)).collect();
    for (dst, route) in routes {
        let labels = [("to", &*dst.to_string())];
        snapshot.gauge("tessa_paths", &labels, route.paths as f64);
        // No link can fail within the member.
        if dst != member {
            snapshot.gauge("tessa_spare_paths", &labels, route.spares as f64);
        }
    }
    let is_own = |it: &AvoidedLink| it.declared_down && it.link.0.iter().any(|end| end.0 == member);
    if status.routes.iter().map(|it| it.usable).max() == Some(0)
        && status.avoided.iter().any(is_own)
    {
        snapshot.alarm(
            "links of this member are down, and no path is left to any that this host sends to",
        );
    }
    status.alarms.iter().for_each(|alarm| snapshot.alarm(alarm.clone()));
    for link in &status.avoided {
        report_link(link, snapshot);
    }
}

fn report_link(link: &AvoidedLink, snapshot: &mut Snapshot) {
    let ([(near, _), (far, _)], name) = (link.link.0, link.link.to_string());
    let why = if link.declared_down { "declared_down" } else { "losing_packets" };
    let seconds = link.avoided_for.as_secs_f64();
    snapshot.gauge("tessa_link_avoided_seconds", &[("link", &name), ("why", why)], seconds);
    if !link.declared_down && link.avoided_for >= AVOIDED_TOO_LONG {
        snapshot.alarm(format!(
            "the link from {name} has been avoided for {seconds:.0} s, since messages get lost on it, but \
             is not declared down; tell its owners, {near} and {far}"
        ));
    }
}
