//! Receipts, warrants, and signatures in calls and records. Only the receipt that was signed may verify.
#![no_main]

use std::cell::RefCell;

use tessa_fuzz::*;
use tessa_gateway::receipt::testing::{parse_as_each_input, samples};
use tessa_gateway::receipt::{Receipt, Verifier};
use tessa_trust::{Domain, Signatory, Warrant};

thread_local!(static SIGNED: RefCell<(Verifier, Receipt)> = {
    let (domain, log) = (Domain::with_members(&[CORE], &[MIDDLE], NOW.wall), tempfile::tempdir().unwrap());
    let [payer, payee] = [CORE, MIDDLE].map(|member| domain.signer(member));
    let mut verifier = Verifier::new(vec![domain.trc().clone()]).unwrap();
    let samples = samples(&payer, &payee, log.path(), NOW.wall);
    let receipt = parse_as_each_input(&samples[0], &mut verifier).unwrap();
    seed("receipt", samples.into_iter().chain([Signatory::new(&payer).warrant().raw().to_vec()]));
    RefCell::new((verifier, receipt))
});

libfuzzer_sys::fuzz_target!(init: SIGNED.with(|_| ()), |bytes: &[u8]| {
    _ = Warrant::parse(bytes);
    SIGNED.with_borrow_mut(|(verifier, signed)| {
        assert!(parse_as_each_input(bytes, verifier).is_none_or(|good| good == *signed));
    });
});
