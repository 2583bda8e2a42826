//! Segments, link states and withdrawals: their bytes, and what the verifier lets through.

use std::time::Duration;

use proptest::prelude::*;
use prost::Message;
use tessa_path::testing::{Link, Net, ia};
use tessa_path::{
    EXP_TIME_UNIT, ExtendError, Extender, LinkState, LinkStates, Malformed, Port, Rejected,
    Segment, Verifier, Withdrawal,
};
use tessa_proto::proto::control_plane::v1::{AsEntrySignedBody, PathSegment, SegmentInformation};
use tessa_proto::proto::crypto::v1::HeaderAndBody;
use tessa_trust::TrustStore;
use tessa_wire::{HopKey, IsdAs};

const CORE: IsdAs = IsdAs::new(1, 0x110);
const MIDDLE: IsdAs = IsdAs::new(1, 0x111);
const LEAF: IsdAs = IsdAs::new(1, 0x112);
const OTHER: IsdAs = IsdAs::new(1, 0x113);

fn net() -> Net {
    Net::new(&[
        Link::child(CORE, MIDDLE).ids(1, 41).routers(5, 6).latency_ms(2),
        Link { mtu: 1400, ..Link::child(MIDDLE, LEAF).ids(42, 7).routers(7, 0).latency_ms(3) },
        Link::child(MIDDLE, OTHER).ids(43, 8),
        Link::peer(MIDDLE, OTHER).ids(44, 9).latency_ms(5),
    ])
}

fn down_segment(net: &mut Net) -> Segment {
    Segment::clone(&net.segment(&[CORE, MIDDLE, LEAF]))
}

fn edited(segment: &Segment, edit: impl FnOnce(&mut PathSegment)) -> Result<Segment, Malformed> {
    let mut message = PathSegment::decode(segment.bytes().clone()).unwrap();
    edit(&mut message);
    Segment::decode(&message.encode_to_vec())
}

fn extender<'a>(net: &'a Net, isd_as: IsdAs, peers: &'a [Port]) -> Extender<'a> {
    Extender {
        signer: net.signer(isd_as),
        hop_key: net.hop_key(isd_as),
        mtu: 1472,
        peers,
        now: net.now,
    }
}

#[test]
fn terminating_checks_every_signature_but_the_one_just_made() {
    let net = net();
    let [out, into] = [(CORE, 1), (MIDDLE, 41)]
        .map(|(at, id)| net.ports(at).iter().find(|(port, _)| port.id == id).unwrap().0);
    let beacon = extender(&net, CORE, &[]).originate(Some(&out), EXP_TIME_UNIT, 1).unwrap();
    let (mut verifier, own) = (Verifier::new(), extender(&net, MIDDLE, &[]));
    let segment = verifier.terminate(&net.trust, &own, &beacon, &into).unwrap();
    assert_eq!(verifier.signatures_checked(), 1);
    assert!(Verifier::new().verify(&net.trust, Segment::clone(&segment), net.now).is_ok());

    let mut forged = beacon.bytes().to_vec();
    *forged.last_mut().unwrap() ^= 1;
    let forged = Segment::decode(&forged).unwrap();
    assert_eq!(verifier.terminate(&net.trust, &own, &forged, &into), None);
    let stranger = self::net();
    let own = Extender { now: net.now, ..extender(&stranger, MIDDLE, &[]) };
    assert_eq!(verifier.terminate(&net.trust, &own, &beacon, &into), None);
}

#[test]
fn a_segment_says_what_its_networks_put_in() {
    let mut net = net();
    let segment = down_segment(&mut net);
    assert_eq!(segment.to_string(), "1-272 1>41 1-273 42>7 1-274");
    assert_eq!((segment.latency_us(), segment.mtu()), (5000, 1400));
    assert_eq!(segment.expiry(), net.now + Duration::from_secs(6 * 3600));
    let routers = segment.hops().iter().map(|hop| [hop.ingress_router, hop.egress_router]);
    assert_eq!(routers.collect::<Vec<_>>(), [[0, 5], [6, 7], [0, 0]]);
    let [peer] = segment.peers(1).collect::<Vec<_>>()[..] else { panic!("one peer") };
    assert_eq!((peer.isd_as, peer.ingress, peer.remote), (OTHER, 44, 9));
    assert_eq!(segment.peer_latency_us(1, 44), 5000);
}

/// The chaining rules, restated over the generated decoder.
#[test]
fn macs_chain_and_peer_entries_follow_their_hop() {
    let mut net = net();
    let segment = down_segment(&mut net);
    let message = PathSegment::decode(segment.bytes().clone()).unwrap();
    let info = SegmentInformation::decode(message.segment_info).unwrap();
    let mut beta = info.segment_id as u16;
    for (entry, hop) in message.as_entries.into_iter().zip(segment.hops()) {
        let signed = HeaderAndBody::decode(entry.signed.unwrap().header_and_body).unwrap();
        let body = AsEntrySignedBody::decode(signed.body).unwrap();
        let key = net.hop_key(IsdAs(body.isd_as));
        let mac = |beta, ingress| key.mac(beta, info.timestamp as u32, 63, ingress, hop.egress);
        assert_eq!(body.hop_entry.unwrap().hop_field.unwrap().mac[..], mac(beta, hop.ingress));
        assert_eq!((hop.beta, hop.mac), (beta, mac(beta, hop.ingress)));
        beta ^= u16::from_be_bytes([hop.mac[0], hop.mac[1]]);
        for field in body.peer_entries.into_iter().map(|peer| peer.hop_field.unwrap()) {
            assert_eq!(field.mac[..], mac(beta, field.ingress as u16));
        }
    }
}

#[test]
fn a_short_life_is_made_by_backdating() {
    let mut net = net();
    net.lifetime = Duration::from_secs(15);
    let segment = down_segment(&mut net);
    assert_eq!(segment.expiry() - net.now, Duration::from_millis(14_500));
    assert_eq!(segment.originated_at(), net.now);
    assert!(segment.servable(net.now + Duration::from_secs(12)));
    assert!(!segment.servable(net.now + Duration::from_secs(13)));
}

#[test]
fn a_hop_does_not_outlive_its_certificate() {
    let mut net = net();
    let end = net.signer(CORE).validity().until;
    net.now = end - EXP_TIME_UNIT * 2 - Duration::from_secs(1);
    assert_eq!(down_segment(&mut net).hops()[0].exp_time, 1);
    net.now = end - Duration::from_secs(100);
    let late = extender(&net, CORE, &[]).originate(None, net.lifetime, 1);
    assert_eq!(late, Err(ExtendError::NotCovered));
}

#[test]
fn a_terminated_segment_can_still_be_passed_on_and_its_stamp_foreseen() {
    let mut net = net();
    let stored = net.segment(&[CORE, MIDDLE]);
    let ports: Vec<Port> = net.ports(MIDDLE).iter().map(|&(port, _)| port).collect();
    let (ingress, egress, peers) = (&ports[0], Some(&ports[1]), &ports[3..]);
    let usual = extender(&net, MIDDLE, peers);
    let beacon = usual.extend(&stored, ingress, egress).unwrap();
    let foresee = |with: Extender| with.foresee(&stored, Some(ingress), egress).unwrap();
    assert_eq!(foresee(usual), (beacon.stamp(1).unwrap(), beacon.expiry()));
    assert_ne!(foresee(usual), foresee(Extender { peers: &[], ..usual }));
    assert_ne!(foresee(usual), foresee(Extender { hop_key: &HopKey::new([7; 16]), ..usual }));
    assert_eq!((beacon.hops().len(), beacon.owner()), (2, LEAF));
    net.verify(beacon);
}

#[test]
fn each_signature_is_checked_once_but_trust_and_time_at_each_use() {
    let mut net = net();
    let stem = net.append(None, CORE, Some(1));
    let mut verifier = Verifier::new();
    let mut last = None;
    for (egress, leaf) in [(42, LEAF), (43, OTHER)] {
        let beacon = net.append(Some(&stem), MIDDLE, Some(egress));
        let segment = net.append(Some(&beacon), leaf, None);
        last = Some(verifier.verify(&net.trust, segment, net.now).unwrap());
    }
    let segment = last.unwrap();
    assert_eq!(verifier.signatures_checked(), 5);

    let expiry = segment.expiry();
    let again =
        |verifier: &mut Verifier, trust, now| verifier.verify(trust, Segment::clone(&segment), now);
    assert_eq!(again(&mut verifier, &net.trust, expiry), Err(Rejected::Expired(expiry)));
    assert_eq!(segment.still_trusted(&net.trust, expiry), Err(Rejected::Expired(expiry)));
    let nobody = TrustStore::new();
    assert!(again(&mut verifier, &nobody, net.now).unwrap_err().is_unknown_key());
    let early = net.now - Duration::from_secs(400);
    assert_eq!(again(&mut verifier, &net.trust, early), Err(Rejected::Future(net.now)));
    assert_eq!(verifier.signatures_checked(), 5);
}

#[test]
fn signatures_are_forgotten_after_their_segments_have_expired_and_not_before() {
    let (mut net, mut verifier) = (net(), Verifier::new());
    net.lifetime = Duration::from_secs(60);
    let (mut live, mut sizes) = (Vec::new(), Vec::new());
    for round in 1..=100 {
        net.now += Duration::from_secs(10);
        live.push(down_segment(&mut net));
        live.retain(|segment| segment.servable(net.now));
        for segment in &live {
            verifier.verify(&net.trust, segment.clone(), net.now).unwrap();
        }
        assert_eq!(verifier.signatures_checked(), 3 * round);
        sizes.push(verifier.remembered().len());
    }
    assert!(sizes[50..].iter().max() <= sizes[..25].iter().max(), "{sizes:?}");
}

#[test]
fn a_recalled_signature_vouches_for_nothing_else() {
    let mut net = net();
    let segment = down_segment(&mut net);
    let (mut before, mut after) = (Verifier::new(), Verifier::new());
    before.verify(&net.trust, segment.clone(), net.now).unwrap();
    after.recall(&before.remembered());
    after.verify(&net.trust, segment.clone(), net.now).unwrap();
    assert_eq!(after.signatures_checked(), 0);

    let mut tampered = segment.bytes().to_vec();
    *tampered.last_mut().unwrap() ^= 1;
    let tampered = Segment::decode(&tampered).unwrap();
    assert_eq!(after.verify(&net.trust, tampered, net.now), Err(Rejected::Signature(LEAF)));
    assert!(after.verify(&TrustStore::new(), segment.clone(), net.now).is_err());
    assert!(after.verify(&net.trust, segment.clone(), segment.expiry()).is_err());
}

#[test]
fn entries_cannot_be_spliced_repeated_or_padded() {
    let mut net = net();
    let (segment, another) = (down_segment(&mut net), down_segment(&mut net));
    let another = PathSegment::decode(another.bytes().clone()).unwrap();
    let spliced = edited(&segment, |s| s.as_entries[2] = another.as_entries[2].clone()).unwrap();
    let mut verifier = Verifier::new();
    verifier.verify(&net.trust, segment.clone(), net.now).unwrap();
    assert_eq!(verifier.verify(&net.trust, spliced, net.now), Err(Rejected::Signature(LEAF)));

    let repeated = edited(&segment, |s| s.as_entries.push(s.as_entries[1].clone()));
    assert_eq!(repeated, Err(Malformed::Disconnected));
    assert_eq!(edited(&segment, |s| drop(s.as_entries.remove(0))), Err(Malformed::Disconnected));
    assert_eq!(edited(&segment, |s| s.as_entries.clear()), Err(Malformed::Empty));
    let padded = [&segment.bytes()[..], &[0x1a, 1, 0]].concat();
    assert_eq!(Segment::decode(&padded), Err(Malformed::Unsigned));
}

#[test]
fn threads_give_the_same_verdicts_and_check_shared_prefixes_once() {
    let mut net = net();
    let stem = net.append(None, CORE, Some(1));
    let beacon = net.append(Some(&stem), MIDDLE, Some(42));
    let mut segments: Vec<_> = (0..400).map(|_| net.append(Some(&beacon), LEAF, None)).collect();
    for segment in segments.iter_mut().step_by(7) {
        let mut bytes = segment.bytes().to_vec();
        *bytes.last_mut().unwrap() ^= 1;
        *segment = Segment::decode(&bytes).unwrap();
    }
    let mut verifier = Verifier::with_threads(3);
    let encoded: Vec<_> = segments.iter().map(|segment| segment.bytes().clone()).collect();
    let mut verdicts = Vec::new();
    verifier.verify_each(&net.trust, &encoded, net.now, |i, verdict| verdicts.insert(i, verdict));
    let alone =
        segments.into_iter().map(|segment| Verifier::new().verify(&net.trust, segment, net.now));
    assert_eq!(verdicts, alone.collect::<Vec<_>>());
    assert!(verdicts.iter().enumerate().all(|(i, verdict)| verdict.is_err() == (i % 7 == 0)));
    assert_eq!(verifier.signatures_checked(), 402);
}

#[test]
fn the_higher_number_wins_and_then_down() {
    let mut net = net();
    let segment = down_segment(&mut net);
    let mut states = LinkStates::default();
    for (number, down, taken, blocks) in [
        (2, vec![], true, false),
        (1, vec![42], false, false),
        (2, vec![42], true, true),
        (2, vec![], false, true),
        (3, vec![44], true, false),
    ] {
        let state = LinkState::sign(net.signer(MIDDLE), number, down, net.now);
        let state = net.verify(LinkState::decode(state.bytes()).unwrap());
        assert_eq!((states.insert(state), states.blocks(&segment)), (taken, blocks));
    }
}

#[test]
fn a_withdrawal_covers_only_its_signers_segments_up_to_their_version() {
    let mut net = net();
    let segments = [down_segment(&mut net)];
    let by = |net: &Net, signer| Withdrawal::sign(net.signer(signer), &segments, net.now).remove(0);
    let withdrawal = by(&net, LEAF);
    assert!(net.verify(withdrawal.clone()).covers(&segments[0]));
    assert!(withdrawal.expiry() >= segments[0].expiry());
    assert!(!by(&net, MIDDLE).covers(&segments[0]));
    net.now += Duration::from_millis(1);
    assert!(!withdrawal.covers(&down_segment(&mut net)));
}

#[test]
fn one_kind_of_statement_does_not_pass_for_another() {
    let net = net();
    let state = LinkState::sign(net.signer(LEAF), net.now.as_secs() + 60, [], net.now);
    let disguised = Withdrawal::decode(state.bytes()).unwrap();
    let verdict = Verifier::new().verify(&net.trust, disguised, net.now);
    assert_eq!(verdict, Err(Rejected::Signature(LEAF)));
}

#[test]
fn the_builder_finds_every_route_that_re_enters_no_domain() {
    let [a, b, c, far] = ["1-1", "1-2", "1-3", "2-1"].map(ia);
    let links = [(a, b), (b, c), (a, c), (a, far), (b, far)].map(|(a, b)| Link::core(a, b));
    let segments = Net::new(&links).segments(b);
    let from = |origin| segments.iter().filter(|segment| segment.first() == origin).count();
    assert_eq!([from(a), from(c), from(far)], [2, 2, 3]);
}

#[test]
fn no_change_to_the_bytes_panics_or_verifies() {
    let mut net = net();
    let segment = down_segment(&mut net);
    let state = LinkState::sign(net.signer(LEAF), 1, [7, 8], net.now);
    let withdrawal =
        Withdrawal::sign(net.signer(LEAF), std::slice::from_ref(&segment), net.now).remove(0);
    let changes = prop::collection::vec((any::<prop::sample::Index>(), 1..=255u8), 1..4);
    proptest!(ProptestConfig::with_cases(2000), |(changes in changes, cut in 0..3usize)| {
        let damaged = |bytes: &[u8]| {
            let mut damaged = bytes[..bytes.len() - cut].to_vec();
            changes.iter().for_each(|(at, by)| *at.get_mut(&mut damaged) ^= by);
            if damaged == bytes { Vec::new() } else { damaged }
        };
        let mut verifier = Verifier::new();
        if let Ok(segment) = Segment::decode(&damaged(segment.bytes())) {
            prop_assert!(segment.stamp(1).is_some() && segment.peers(1).count() <= 1);
            prop_assert!(verifier.verify(&net.trust, segment, net.now).is_err());
        }
        if let Ok(state) = LinkState::decode(&damaged(state.bytes())) {
            prop_assert!(verifier.verify(&net.trust, state, net.now).is_err());
        }
        if let Ok(withdrawal) = Withdrawal::decode(&damaged(withdrawal.bytes())) {
            prop_assert!(verifier.verify(&net.trust, withdrawal, net.now).is_err());
        }
    });
}

#[test]
fn no_link_state_has_a_number_that_none_can_follow() {
    let net = net();
    let verify = |number, now| {
        let state = LinkState::sign(net.signer(LEAF), number, [1], net.now);
        Verifier::new().verify(&net.trust, state, now).is_ok()
    };
    let highest = u64::MAX / 2 + net.now.0 / 1_000;
    assert!(
        verify(highest, net.now) && !verify(highest + 1, net.now) && !verify(u64::MAX, net.now)
    );
    assert!(verify(highest + 16, net.now + std::time::Duration::from_millis(1)));
}
