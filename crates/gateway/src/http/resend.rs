//! `/v1/resend/KEY`: the operator lets a copied log send a stored message that it holds.

use std::time::Duration;

use super::keys::{key_in, tell};
use super::reply::{Refusal, Reply};
use super::server::Call;
use crate::settle::{NoOutcome, SETTLE_WAIT, State};

pub(super) async fn put(call: &Call<'_>, key: &str) -> Result<Reply, Refusal> {
    let (gateway, key) = (call.gateway, key_in(key)?);
    let is_forced = call.query(&["force"])?.is_forced == Some(true);
    call.client.require(call.client.operates, "resend")?;
    let mut record = gateway.read(&key, Duration::ZERO).await?;
    if !is_forced && !record.state.is_verdict() {
        let found = gateway.inquire(gateway.inquiry_for(&key)?, SETTLE_WAIT).await;
        let found = found.map_err(|why| still_held(&why.to_string()))?;
        match found.state {
            State::Void => {}
            State::Bound => return Err(still_held(found.reason.as_deref().unwrap_or_default())),
            _ => return Ok(tell(call, &*gateway.read(&key, SETTLE_WAIT).await?)),
        }
    }
    if !record.state.is_verdict() {
        record = gateway.resend(key, is_forced).await?;
    }
    Ok(tell(call, &record))
}

fn still_held(why: &str) -> Refusal {
    let why =
        format!("it stays held: {why}; ask its receiver, and then settle the key, or give --force");
    NoOutcome::NotOpen(why).into()
}
