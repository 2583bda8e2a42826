//! `/v1/resend`: the operator lets a copied log send the stored messages that it holds.

use hyper::StatusCode;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::keys::{key_in, tell};
use super::reply::{Refusal, Reply, json};
use super::server::Call;
use crate::settle::{NoOutcome, SETTLE_WAIT};

/// So many are released for each sync, which holds payments up for some 10 ms.
const BATCH: usize = 1024;

pub(super) async fn all(call: &Call<'_>) -> Result<Reply, Refusal> {
    call.query(&[])?;
    let (book, log) = (call.gateway.book.clone(), &call.gateway.options.log);
    let held = spawn_blocking(move || book.held()).await.unwrap_or_else(|it| Err(it.to_string()));
    let mut released = 0;
    for keys in held.map_err(NoOutcome::NoRoom)?.chunks(BATCH) {
        released += keys.iter().filter(|key| call.gateway.release(key)).count();
        let late = |_| NoOutcome::NoRoom("the log has not reached the disk in time".to_owned());
        timeout(SETTLE_WAIT, log.synced(log.last())).await.map_err(late)?;
    }
    Ok(json(StatusCode::OK, &serde_json::json!({ "log": log.id(), "released": released })))
}

pub(super) async fn one(call: &Call<'_>, key: &str) -> Result<Reply, Refusal> {
    call.query(&[])?;
    Ok(tell(call, &*call.gateway.resend(key_in(key)?).await?))
}
