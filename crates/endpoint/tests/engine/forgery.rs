//! An unauthenticated packet may speed up a move. It credits no path, ends no send, and speaks only for
//! a link that its packet crossed.

use tessa_endpoint::sim::Fault;
use tessa_endpoint::{Kind, Prefix};
use tessa_wire::scmp::ScmpError;
use tessa_wire::{Header, Packet, RawPath, Scmp};

use super::*;

/// What a member on the path can make of a hello: "busy", in the receiver's name.
fn busy(hello: &[u8]) -> Option<Vec<u8>> {
    let packet = Packet::parse(hello).ok()?;
    let udp = packet.udp().ok()?;
    Prefix::parse(udp.payload).filter(|(prefix, _)| prefix.kind == Kind::Hello)?;
    let mut payload = udp.payload[..13].to_vec();
    payload[0] = payload[0] & 0xf0 | Kind::Refusal as u8;
    payload.push(5);
    let mut refusal = Vec::new();
    Header::new(udp.dst, udp.src, &RawPath::empty())
        .write_udp_with(&mut refusal, |out| out.extend(&payload));
    Some(refusal)
}

fn notice(isd_as: IsdAs, interface: u16, to: &[u8], quote: &[u8]) -> Vec<u8> {
    let (src, dst) = Packet::parse(to).unwrap().addresses().unwrap();
    let (error, mut notice) = (ScmpError::InterfaceDown { isd_as, interface }, Vec::new());
    Header::new(dst, src, &RawPath::empty()).write_scmp(&mut notice, &Scmp::Error { error, quote });
    notice
}

#[test]
fn a_link_that_turns_welcomes_into_busy_is_left() {
    let mut world = diamond();
    world.start(ALICE, Default::default());
    world.link(1).faults[1] = Fault::CUT;
    let message = world.send(ALICE, BOB, 100);
    let (mut crossed, mut forged) = (world.link(1).packets, 0);
    for _ in 0..6000 {
        world.run(ms(1));
        if std::mem::replace(&mut crossed, world.link(1).packets) < crossed
            && let Some(refusal) = busy(&world.last_packets[&ALICE])
        {
            world.inject(ALICE, &refusal);
            forged += 1;
        }
    }
    assert!(
        forged > 0 && world.host(ALICE).stats().rejected == 0,
        "the forgery was taken for real"
    );
    assert_eq!(outcome(&world, message), Outcome::Acknowledged);
    assert_all_delivered(&world, ms(400));
}

#[test]
fn a_notice_speaks_only_for_a_link_of_the_quoted_packets_path() {
    let mut world = diamond();
    world.send(BOB, ALICE, 100);
    world.run(SECOND);
    let receipt = world.last_packets[&ALICE].clone();
    world.send(ALICE, BOB, 100);
    world.run(ms(1));
    let message = world.last_packets[&ALICE].clone();
    // The peer chose the receipt's path, and the message took links 1 and 2.
    for forged in [notice(ALICE, 1, &message, &receipt), notice(FAR, 4, &message, &message)] {
        world.inject(ALICE, &forged);
    }
    let stats = world.host(ALICE).stats();
    assert_eq!((stats.hints, stats.hints_ignored), (0, 2));
    world.inject(ALICE, &notice(NEAR, 2, &message, &message));
    assert_eq!(world.host(ALICE).stats().hints, 1);
}
