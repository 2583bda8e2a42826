//! A payment and its reply, between two members of a running network.
//!
//! ```sh
//! cargo run -p tessa-endpoint --example payment -- PAYER_NETDIR PAYEE_NETDIR
//! ```

#![allow(clippy::print_stdout)]

use std::error::Error;

use tessa_endpoint::{Endpoint, EndpointOptions, Host, Message, SendError};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, payer_dir, payee_dir] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: payment PAYER_NETDIR PAYEE_NETDIR".into());
    };
    let payer = Host::open(payer_dir)?.endpoint(EndpointOptions::default()).await?;

    // The payee takes messages from the payer's member only.
    let options = EndpointOptions { allow: vec![payer.address().isd_as], ..Default::default() };
    let payee = Host::open(payee_dir)?.endpoint(options).await?;

    tokio::try_join!(pay(&payer, &payee), settle(&payee))?;
    Ok(())
}

async fn pay(payer: &Endpoint, payee: &Endpoint) -> Result<(), Box<dyn Error>> {
    match payer.send(payee.address(), "pay EUR 125.00, reference 7731").await {
        Ok(acknowledged) => println!("payer: acknowledged over {}", *acknowledged.paths[0]),
        Err(SendError::NotSent(why)) => return Err(format!("safe to try again: {why}").into()),
        Err(SendError::Unknown(why)) => {
            return Err(format!("ask before paying again: {why}").into());
        }
    }
    let reply = payer.recv().await?;
    let Message { from, body, .. } = &reply.message;
    println!("payer: {from} says {:?}", String::from_utf8_lossy(body));
    reply.acknowledge();
    Ok(())
}

async fn settle(payee: &Endpoint) -> Result<(), Box<dyn Error>> {
    let pending = payee.recv().await?;
    // A real payee saves the payment here, and only then acknowledges it.
    println!("payee: booked {:?}", String::from_utf8_lossy(&pending.message.body));
    let payment = pending.acknowledge();

    // The reply takes the payee's own paths, under the payee's own policy.
    payee.send(payment.from, "settled, reference 7731").await?;
    Ok(())
}
