//! The payee's end: a call's signature is checked before the receiving side sees it.

use std::sync::Arc;
use std::time::Duration;

use tessa_endpoint::{Pending, Reply};
use tessa_trust::WarrantId;

use crate::http::Gateway;
use crate::http::deliver::{count, hand_on, reply, request_for};
use crate::meter::Outcome;
use crate::receipt::Unchecked;
use crate::settle::receiver::Request;
use crate::settle::signed::wire::{PART_BYTES, SignedCall};
use crate::settle::signed::{Message, Parties, SignedOffer};
use crate::settle::wire::{Why, Word};

pub(in crate::http) async fn take(gateway: Arc<Gateway>, call: SignedCall, pending: Pending) {
    let request = |it| request_for(&gateway, &pending, it).expect("no describe is signed");
    let (request, offer) = match call {
        SignedCall::Offer(signature, question) => {
            let request = request(question);
            let offered = request.message.as_ref().expect("an offer has its message");
            let message = Message { kind: offered.kind.clone(), digest: offered.content.digest };
            (request, SignedOffer { message, signature })
        }
        SignedCall::Void(offer, question) => (request(question), offer),
        SignedCall::Introduce => return introduce(&gateway, pending).await,
        SignedCall::Fetch(id, from) => return give_part(&gateway, id, from, pending).await,
    };
    let (payer, payee) = (request.from.isd_as, gateway.station.address().isd_as);
    let parties = Parties { payer, payee, key: Arc::clone(&request.key.name) };
    let now = gateway.receiver.clock.now().wall;
    let checked = gateway.notary.check_offer(parties, offer, now).await;
    gateway.notary.count(payer, &checked);
    match checked {
        Ok(signing) => {
            gateway.book.warm(&request.key).await;
            hand_on(&gateway, Request { signing: Some(signing.into()), ..request }, pending);
        }
        Err(why) => decline(&gateway, &why, request.message.is_some(), pending),
    }
}

async fn introduce(gateway: &Gateway, pending: Pending) {
    let (member, raw) = (pending.message.from.isd_as, pending.message.body.clone());
    if gateway.options.application.is_none() {
        return reply(pending, Word::Declined(Why::NoApplication));
    } else if gateway.options.log.admit(member).is_err() {
        return reply(pending, Word::Declined(Why::Unchecked));
    }
    match gateway.notary.learn(member, raw).await {
        Ok(_) => reply(pending, Word::Introduced),
        Err(why) => decline(gateway, &why, true, pending),
    }
}

/// Gives out only the own member's. An empty reply says that it has none such.
async fn give_part(gateway: &Gateway, id: WarrantId, from: u16, pending: Pending) {
    let (asker, own) = (pending.message.from.isd_as, gateway.station.address().isd_as);
    let part = gateway.notary.find(asker, own, id).await.map(|warrant| {
        let (raw, whole) = (warrant.raw(), (warrant.raw().len() as u16).to_be_bytes());
        let part = raw.iter().skip(from.into()).take(PART_BYTES);
        Vec::from_iter(whole.iter().chain(part).copied())
    });
    pending.reply(Reply::new(&part.unwrap_or_default()).expect("a part fits a reply"));
}

fn decline(gateway: &Gateway, cause: &Unchecked, stops_offer: bool, pending: Pending) {
    let why = match cause {
        Unchecked::Stranger => Why::Stranger,
        Unchecked::ForNow(_) => Why::Unchecked,
        Unchecked::Bad(_) => Why::BadSignature,
    };
    if stops_offer && why != Why::Stranger {
        let cause = format!("its signature is not taken: {cause}");
        count(gateway, pending.message.from, Outcome::NotSent, Duration::ZERO, Some(cause));
    }
    reply(pending, Word::Declined(why));
}
