//! Signed link states, withdrawals, link lists and requests for ways.
#![no_main]

use tessa_fuzz::*;
use tessa_path::map::{LinkList, Way, WayRequest};
use tessa_path::{LinkState, Withdrawal};

libfuzzer_sys::fuzz_target!(init: seeds(), |bytes: &[u8]| {
    if let Ok(state) = LinkState::decode(bytes) {
        assert!(state.down().iter().all(|id| state.is_down(*id)));
        assert!(!state.supersedes(&state));
    }
    if let Ok(withdrawal) = Withdrawal::decode(bytes) {
        assert_eq!(Withdrawal::decode(withdrawal.bytes()).unwrap().id(), withdrawal.id());
        _ = withdrawal.expiry();
    }
    if let Ok(list) = LinkList::decode(bytes) {
        assert_eq!(LinkList::decode(list.bytes()).unwrap().links(), list.links());
    }
    if let Ok(request) = WayRequest::decode(bytes) {
        assert_eq!(Way::decode(&request.way().encode()).as_ref(), Some(request.way()));
    }
});

fn seeds() {
    let mut net = net();
    let segment = (*net.segment(&[CORE, MIDDLE])).clone();
    let state = LinkState::sign(net.signer(MIDDLE), 7, [1, 2], NOW.wall);
    let withdrawals = Withdrawal::sign(net.signer(MIDDLE), &[segment], NOW.wall);
    seed("statement", [state.bytes(), withdrawals[0].bytes(), net.link_list(MIDDLE).bytes()]);
}
