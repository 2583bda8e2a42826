//! Signed payments: their calls at both ends, and `GET /v1/receipts/KEY`.

mod calling;
pub(super) mod taking;

use std::sync::Arc;
use std::time::Duration;

use hyper::StatusCode;
use tokio::task::spawn_blocking;

use super::keys::{key_in, with_answer};
use super::reply::{Refusal, Reply, json};
use super::server::Call;
use crate::receipt::Receipt;
use crate::settle::{Key, NoOutcome, Record, State, Told};

pub(super) async fn get(call: &Call<'_>, key: &str) -> Result<Reply, Refusal> {
    let (key, query) = (key_in(key)?, call.query(&["from", "wait"])?);
    let key = Key { member: query.from, ..key };
    let record = match key.member {
        Some(_) => received(call, &key).await?,
        None => {
            let read = |wait: Duration| call.gateway.read(&key, wait);
            let record = call.waiting(query.wait.unwrap_or_default(), read).await?;
            with_answer(call, record, query.wait).await
        }
    };
    let (its, folder) = (Arc::clone(&record), call.gateway.options.log.disk().path().to_owned());
    let read = spawn_blocking(move || Receipt::in_log(&its, &folder)).await;
    match read.unwrap_or_else(|error| Err(error.into())) {
        Ok(Some(receipt)) => Ok(json(StatusCode::OK, &receipt)),
        Ok(None) => Err(Refusal::new(StatusCode::CONFLICT, why_none(&record))),
        Err(why) => Err(Refusal::new(StatusCode::INTERNAL_SERVER_ERROR, why.to_string())),
    }
}

async fn received(call: &Call<'_>, key: &Key) -> Told {
    let book = &call.gateway.book;
    book.warm(key).await;
    let last = book.get(key).map_err(NoOutcome::NoRoom)?.ok_or(NoOutcome::NoRecord)?;
    super::deliver::once_durable(call.gateway, last).await
}

fn why_none(record: &Record) -> String {
    match record.why_unsigned() {
        Some(why) => format!("the verdict has no good signature: {why}"),
        None if record.state == State::Conflict => record.state.reason().unwrap_or_default(),
        None if !record.state.has_receipt() => format!(
            "the payment is {}; only one that its application has acknowledged or rejected has a receipt",
            record.state.outcome().word()
        ),
        None if record.signed_offer().is_some() => {
            "this gateway's operator has settled the payment, so its receiver has signed nothing"
                .to_owned()
        }
        None if record.key.member.is_some() => {
            "the payment was not signed, or its sender has yet to ask for the outcome".to_owned()
        }
        None => "the payment was sent without signed=true".to_owned(),
    }
}
