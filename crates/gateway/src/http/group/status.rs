//! `GET /v1/group`: the seats, as their leader sees them.

use hyper::StatusCode;
use serde_json::json;

use crate::group::SEATS;
use crate::http::gateway::Receiving;
use crate::http::reply::{Refusal, Reply, json};
use crate::http::server::Call;

pub(in crate::http) fn get(call: &Call) -> Result<Reply, Refusal> {
    call.query(&[])?;
    call.client.require(call.client.operates, "read that page")?;
    let Receiving::Lead(calls) = &call.gateway.receiving else {
        return Err(Refusal::new(StatusCode::NOT_FOUND, "this gateway is in no group"));
    };
    let view = calls.view();
    let (status, lags) = (&view.status, view.status.lags.unwrap_or_default());
    let seat = |seat: usize| {
        let state = match () {
            () if status.missed.contains(&seat) => "silent",
            () if status.fit[seat] => "fit",
            () => "unfit",
        };
        json!({ "seat": seat + 1, "state": state, "lag": lags[seat] })
    };
    let (log, seats) = (call.gateway.log().run_id(), Vec::from_iter((0..SEATS).map(seat)));
    let leader = view.leader().map(|it| it + 1);
    let shown = json!({ "log": log, "leader": leader, "term": status.term, "seats": seats });
    Ok(json(StatusCode::OK, &shown))
}
