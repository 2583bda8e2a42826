//! The payer's end: an offer or a void with its signature, and the check of the verdict's.
//!
//! A signature never keeps a key from settling. A void that is declined for it goes again without, and a verdict
//! with a bad one is the outcome all the same, since the session vouches for it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tessa_endpoint::courier::Answered;
use tessa_endpoint::{Address, Deadline, SendError, Terms};
use tessa_trust::{Warrant, WarrantId};
use tokio::task::JoinSet;

use crate::http::Gateway;
use crate::http::send::{failed, replied};
use crate::receipt::Unchecked;
use crate::settle::State;
use crate::settle::sender::{Heard, Sent};
use crate::settle::signed::wire::{PART_BYTES, SignedCall};
use crate::settle::signed::{Parties, SignedOffer, Verdict};
use crate::settle::wire::{Enclosed, Question, Why, Word};

/// A warrant has time for two round trips of 300 ms, with a failover in each.
const FETCH_PATIENCE: Duration = Duration::from_secs(3);

type Ended = (Heard, Enclosed);

/// Why a verdict's signature is not kept.
enum Failure {
    /// Its instance fell silent just after the reply.
    Silence(SendError),
    Unchecked(Unchecked),
}

impl From<Unchecked> for Failure {
    fn from(why: Unchecked) -> Failure {
        Failure::Unchecked(why)
    }
}

impl Gateway {
    /// Makes a call, with the signature of its try's `offer` if that has one.
    pub(in crate::http) async fn transmit_for(
        self: &Arc<Self>,
        offer: Option<&SignedOffer>,
        to: Address,
        sent: Sent,
        terms: Terms,
    ) -> Ended {
        match (offer, sent) {
            (Some(offer), Sent::Call(question, body)) => {
                Box::pin(call(self, offer, to, (question, body), terms)).await
            }
            (_, sent) => self.transmit(to, sent, terms).await,
        }
    }
}

async fn call(
    gateway: &Arc<Gateway>,
    offer: &SignedOffer,
    to: Address,
    (question, body): (Question, Bytes),
    terms: Terms,
) -> Ended {
    let (Question::Offer { about, .. } | Question::Void { about, .. }) = &question else {
        return gateway.transmit(to, Sent::Call(question, body), terms).await;
    };
    let (payer, payee) = (gateway.station.address().isd_as, to.isd_as);
    let parties = Parties { payer, payee, key: about.key.as_str().into() };
    let (heard, mut enclosed) =
        match gateway.notary.find(payer, payer, offer.signature.warrant).await {
            Ok(own) => {
                let label = SignedCall::around(question.clone(), offer);
                ask_as(gateway, &own, to, (&label, &body), &terms).await
            }
            Err(why) if matches!(question, Question::Offer { .. }) => {
                let why = format!("this gateway cannot sign: {why}");
                (Heard::Unsent { why, may_pass: true }, Enclosed::default())
            }
            Err(_) => (Heard::Word(Word::Declined(Why::Unchecked)), Enclosed::default()),
        };
    let heard = match (&question, heard) {
        (
            Question::Void { .. },
            Heard::Word(Word::Declined(
                Why::Unreadable | Why::Stranger | Why::Unchecked | Why::BadSignature,
            )),
        ) => {
            let ended = gateway.transmit(to, Sent::Call(question, body), terms).await;
            enclosed = ended.1;
            ended.0
        }
        (_, heard) => heard,
    };
    if let Heard::Word(Word::Decided(state)) = heard
        && state.has_receipt()
    {
        let checked = match check(gateway, (&parties, offer), to, state, &enclosed).await {
            Ok(verdict) => Ok(verdict),
            Err(Failure::Unchecked(why)) => Err(why),
            // As if the reply had been lost too, so that both are asked for again.
            Err(Failure::Silence(why)) => {
                let why = format!("it has not given its warrant: {why}");
                return (Heard::Lost(why), Enclosed::default());
            }
        };
        gateway.notary.count(payee, &checked);
        enclosed.verdict = Some(Box::new(checked.map_err(|why| why.to_string())));
    }
    (heard, enclosed)
}

/// Makes the call. If the receiver lacks the `own` warrant, it hands that over and calls again.
async fn ask_as(
    gateway: &Gateway,
    own: &Warrant,
    to: Address,
    (label, body): (&SignedCall, &Bytes),
    terms: &Terms,
) -> Ended {
    let ask = async |label, body: &Bytes| {
        let result = ask(gateway, to, label, body.clone(), terms.clone()).await;
        result.map_or_else(|error| (failed(error), Enclosed::default()), replied)
    };
    let first = ask(label, body).await;
    if !matches!(first.0, Heard::Word(Word::Declined(Why::Stranger))) {
        return first;
    }
    match ask(&SignedCall::Introduce, own.raw()).await.0 {
        Heard::Word(Word::Introduced) => ask(label, body).await,
        declined @ Heard::Word(Word::Declined(_)) => (declined, Enclosed::default()),
        // Whatever became of the warrant, the call itself has done nothing.
        _ => first,
    }
}

async fn ask(
    gateway: &Gateway,
    to: Address,
    label: &SignedCall,
    body: Bytes,
    terms: Terms,
) -> Result<Answered, SendError> {
    gateway.courier.call(to, body, Terms { label: label.to_bytes(), ..terms }).await
}

async fn check(
    gateway: &Arc<Gateway>,
    (parties, offer): (&Parties, &SignedOffer),
    by: Address,
    state: State,
    enclosed: &Enclosed,
) -> Result<Verdict, Failure> {
    let bad = |why: &str| Failure::from(Unchecked::Bad(why.to_owned()));
    let Some(Ok(verdict)) = enclosed.verdict.as_deref() else {
        return Err(bad("the receiver gave none"));
    };
    let answers = verdict.answer.zip(Verdict::digest_of(enclosed.answer.as_deref()));
    if verdict.state != state || answers.is_some_and(|(signed, given)| signed != given) {
        return Err(bad("the receiver signed another outcome or answer than it gave"));
    }
    let warrant = warrant_of(gateway, by, verdict.signature.warrant).await?;
    let statement = parties.verdict(&offer.message, state, verdict.answer);
    let now = gateway.senders.clock.now().wall;
    gateway.notary.check_reply(&warrant, &statement, &verdict.signature, now).await?;
    Ok(verdict.clone())
}

/// From the log's folder, or else from the instance that has signed.
async fn warrant_of(
    gateway: &Arc<Gateway>,
    by: Address,
    id: WarrantId,
) -> Result<Arc<Warrant>, Failure> {
    let (notary, member, ends) = (&gateway.notary, by.isd_as, Deadline::after(FETCH_PATIENCE));
    if let Some(known) = notary.held(member, id) {
        return Ok(known);
    }
    let _turn = notary.turn_to_fetch(member).await;
    if let Ok(known) = notary.find(member, member, id).await {
        return Ok(known);
    }
    let part = |from: usize| {
        let (gateway, label) = (Arc::clone(gateway), SignedCall::Fetch(id, from as u16));
        async move {
            let answered = ask(&gateway, by, &label, Bytes::new(), Terms::by(ends)).await;
            let reply = answered.map_err(Failure::Silence)?.reply;
            let lacking = || Unchecked::ForNow("the receiver has not found its warrant".to_owned());
            let (whole, part) = reply.split_first_chunk().ok_or_else(lacking)?;
            Ok::<_, Failure>((from, usize::from(u16::from_be_bytes(*whole)), part.to_vec()))
        }
    };
    let (_, whole, mut raw) = part(0).await?;
    let rest = (PART_BYTES..whole.min(Warrant::MAX_BYTES)).step_by(PART_BYTES).map(part);
    let rest = JoinSet::from_iter(rest).join_all().await;
    let mut rest = rest.into_iter().collect::<Result<Vec<_>, _>>()?;
    rest.sort_unstable();
    raw.extend(rest.into_iter().flat_map(|(.., part)| part));
    if Warrant::id_of(&raw) != id {
        return Err(Unchecked::Bad("the receiver gave another warrant".to_owned()).into());
    }
    Ok(notary.learn(member, raw.into()).await?)
}
