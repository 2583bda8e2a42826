//! `TrustMaterialService`: TRCs, and the chains that an active TRC vouches for.

use bytes::Bytes;
use prost::Message;
use tessa_clock::Wall;
use tessa_proto::proto::control_plane::v1 as api;
use tessa_trust::{TrcId, TrustStore};
use tessa_wire::{Isd, IsdAs};

use super::call::{Call, Code, Status, frame};
use crate::handle::Handle;

/// Reads a call's request, and runs `method` on the replica's trust store.
pub(super) async fn answer<R: Message + Default + 'static>(
    call: &mut Call,
    handle: &Handle,
    method: fn(R, &TrustStore, Wall) -> Result<Bytes, Status>,
) -> Result<Bytes, Status> {
    let request = call.read().await?;
    let outcome = handle.call(move |replica, now| method(request, replica.trust(), now.wall)).await;
    outcome.unwrap_or_else(|| Err(Status::new(Code::Unavailable, "the replica is stopping")))
}

pub(super) fn chains(
    request: api::ChainsRequest,
    trust: &TrustStore,
    now: Wall,
) -> Result<Bytes, Status> {
    // Go's zero time lies before 1970, and means that there is no bound.
    let bound = |seconds: i64| u64::try_from(seconds).ok().map(Wall::from_secs);
    let since = request.at_least_valid_since.and_then(|time| bound(time.seconds));
    let until = request.at_least_valid_until.and_then(|time| bound(time.seconds));
    let isd_as = IsdAs(request.isd_as);
    let chains = (trust.chains(isd_as).iter())
        .filter(|chain| {
            request.subject_key_id.is_empty() || chain.key_id() == request.subject_key_id
        })
        .filter(|chain| since.is_none_or(|since| chain.validity().from <= since))
        .filter(|chain| until.is_none_or(|until| until <= chain.validity().until))
        .filter(|chain| trust.standing(chain, now).is_ok() && !trust.is_banned(isd_as))
        .map(|c| api::Chain { as_cert: c.member().raw().clone(), ca_cert: c.ca().raw().clone() });
    Ok(frame(&api::ChainsResponse { chains: chains.collect() }))
}

pub(super) fn trc(
    request: api::TrcRequest,
    trust: &TrustStore,
    now: Wall,
) -> Result<Bytes, Status> {
    let api::TrcRequest { isd, base, serial } = request;
    let trc = Isd::try_from(isd).ok().and_then(|isd| match (base, serial) {
        (0, 0) => trust.latest(isd, now),
        _ => trust.trc(TrcId { isd, base, serial }),
    });
    let unknown =
        || Status::new(Code::NotFound, format!("ISD{isd}-B{base}-S{serial} is not known"));
    Ok(frame(&api::TrcResponse { trc: trc.ok_or_else(unknown)?.raw().clone() }))
}
