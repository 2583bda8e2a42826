//! `to=SERVICE@BIC` at both ends of a payment, and `/v1/names/SERVICE@BIC`.

use std::time::Duration;

use hyper::StatusCode;
use percent_encoding::percent_decode_str;
use serde_json::json;
use tessa_endpoint::{Address, IsdAs, Name, Resolver, Service, Unresolved};

use super::Front;
use super::lapses::NamesInUse;
use super::reply::{Refusal, Reply, json};
use super::server::Call;
use crate::settle::sender::Names;
use crate::settle::{Key, State};

/// How long a request waits for names that are on their way. A replica that has just started tells them within this.
const PATIENCE: Duration = Duration::from_secs(2);

/// The host's names, for the sending sides.
pub(super) struct HostNames(pub Resolver, pub NamesInUse);

impl Names for HostNames {
    fn resolve(&self, name: &Name) -> Result<Service, Unresolved> {
        // A stored message uses its name long after its POST.
        self.0.resolve_now(name).inspect_err(|_| self.1.note(name))
    }

    fn listed_by(&self, name: &Name, member: IsdAs) -> Vec<Address> {
        self.0.listed_by(name, member)
    }
}

/// The instances to try for `key`. There are none if the name leads nowhere: the log must then say "not sent",
/// since a repeat that was held up might find that it leads somewhere.
pub(super) async fn instances(
    call: &Call<'_>,
    name: &Name,
    key: &Key,
) -> Result<Vec<Address>, Refusal> {
    let gateway = call.gateway;
    gateway.names_in_use.note(name);
    let mut found = gateway.resolver.resolve_now(name);
    if found.is_err() {
        // A repeat is the payment that the log has.
        if let Ok(record) = gateway.read(key, Duration::ZERO).await
            && record.state != State::Void
            && record.key_name().is_some()
        {
            return Ok(record.to.clone());
        }
        found = gateway.resolver.resolve(name, call.began + PATIENCE).await;
        if found == Err(Unresolved::NotHeard) {
            return Err(Refusal::no_room(Unresolved::NotHeard.to_string()));
        }
    }
    let senders = &gateway.senders;
    Ok(found
        .map(|service| senders.roll.in_turn(name, &service, senders.clock.mono()))
        .unwrap_or_default())
}

/// Fails unless `name` is known to lead to the instance `to`, at which an offer has reached this gateway. Only its
/// payer knows that address for certain.
pub(super) fn check(gateway: &Front, name: &Name, to: Address) -> Result<(), String> {
    gateway.names_in_use.note(name);
    let here = Address { isd_as: gateway.station.address().isd_as, ..to };
    match gateway.resolver.vouches_for(name, here) {
        Ok(true) => Ok(()),
        Ok(false) => Err(format!("it was sent to {name}, which does not lead to {here}")),
        Err(why) => Err(format!("it was sent to {name}, and {why}")),
    }
}

pub(super) async fn get(call: &Call<'_>, escaped: &str) -> Result<Reply, Refusal> {
    call.query(&[])?;
    let name = percent_decode_str(escaped).decode_utf8_lossy().parse::<Name>();
    let name = name.map_err(|why| Refusal::bad(why.to_string()))?;
    let service = call.gateway.resolver.resolve(&name, call.began + PATIENCE).await;
    let service = service.map_err(|why| match why {
        Unresolved::NotHeard => Refusal::no_room(why.to_string()),
        _ => Refusal::new(StatusCode::NOT_FOUND, why.to_string()),
    })?;
    let senders = &call.gateway.senders;
    let instances = Vec::from_iter(service.instances().map(|(address, weight)| {
        let health = senders.roll.health_of(address);
        let (standing, address) = (senders.roll.standing(address, Some(&name), senders.clock.mono()), address.to_string());
        json!({ "address": address, "weight": weight, "standing": standing, "open_calls": health.open_calls })
    }));
    let shown =
        json!({ "name": name.to_string(), "member": service.member(), "instances": instances });
    Ok(json(StatusCode::OK, &shown))
}
