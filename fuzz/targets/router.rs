//! A whole router. An input is a bundle; each entry is a sender, a wait and a packet. Hops of any
//! shape get valid MACs, as if from a careless control service.
#![no_main]

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use tessa_fuzz::*;
use tessa_router::{Forwarder, Keys, Table, Watch};
use tessa_underlay::{Outbox, SocketPair, bundle};
use tessa_wire::status::{Status, StatusKey};
use tessa_wire::*;

static KEY: LazyLock<HopKey> = LazyLock::new(|| HopKey::new([2; 16]));
static TABLE: LazyLock<Arc<Table>> = LazyLock::new(|| {
    let keys = Keys { current: KEY.clone(), other: None, status: Some(StatusKey::new(b"key")) };
    Arc::new(Table::new(&serde_json::from_str(TOPOLOGY_JSON).unwrap(), "router-A", keys).unwrap())
});

libfuzzer_sys::fuzz_target!(init: seeds(), |bytes: &[u8]| check(bytes));

fn seeds() {
    let info =
        InfoField { cons_dir: true, timestamp: NOW.wall.as_secs() as u32, ..Default::default() };
    let hop = |ingress, egress| HopField::new(63, ingress, egress, [0; 6]);
    let mut down = RawPath::scion(&[(info, [hop(0, 1), hop(1, 2), hop(1, 0)])]).unwrap();
    let mut switch =
        RawPath::scion(&[(info, [hop(0, 1), hop(2, 0)]), (info, [hop(0, 4), hop(1, 0)])]).unwrap();
    let mut inbound = RawPath::scion(&[(info, [hop(0, 1), hop(1, 0)])]).unwrap();
    for path in [&mut down, &mut switch, &mut inbound] {
        path.fields_mut().unwrap().advance().unwrap();
    }
    let one_hop = RawPath::one_hop(&KEY, 1, 0, 0);
    let ask = vec![StatusKey::new(b"key").seal(&Status::Ask { nonce: 1 })];
    let streams = [
        (1, packets(CORE, LEAF, &down)),
        (2, packets(LEAF, CORE, &switch)),
        (1, packets(CORE, MIDDLE, &inbound)),
        (1, packets(CORE, MIDDLE, &one_hop)),
        (0, packets(MIDDLE, CORE, &one_hop)),
        (4, packets(MIDDLE, MIDDLE, &RawPath::empty())),
        (0, ask),
    ];
    seed(
        "router",
        streams.map(|(sender, packets)| {
            let mut input = Vec::new();
            for packet in packets {
                bundle::append(&mut input, |out| out.extend([sender, 1].iter().chain(&packet)));
            }
            input
        }),
    );
}

fn check(bytes: &[u8]) {
    let mut forwarder = Forwarder::new(TABLE.clone());
    let (mut now, mut watch) = (NOW, Watch::new(TABLE.clone(), NOW, 1));
    bundle::packets(bytes).map(<[u8]>::to_vec).for_each(|mut entry| {
        let [sender, wait, packet @ ..] = &mut entry[..] else { return };
        let route = match *sender % 5 {
            0 => SocketPair { socket: 0, remote: ([10, 0, 0, 3], 1).into() },
            4 => SocketPair { socket: 0, remote: ([10, 0, 0, 2], 1).into() },
            link => SocketPair { socket: link.into(), remote: ([10, link, 0, 2], 1).into() },
        };
        now = now + Duration::from_millis(u64::from(*wait) * 10);
        _ = authenticate(packet);
        let mut out = Outbox::default();
        forwarder.handle(now, route, packet, &mut out);
        forwarder.consult(now, &mut watch, |_| true, &mut out);
        assert!(watch.deadline(now.mono, |_| true) > now.mono, "the router would spin");
        for (_, sent) in out.take_packets().iter().filter(|(_, sent)| !status::is_status(sent)) {
            let sent = Packet::parse(sent).unwrap();
            assert!(sent.length_is_exact() && sent.path().is_ok());
        }
    });
}

fn authenticate(bytes: &mut [u8]) -> Result<(), Malformed> {
    let mut packet = Packet::parse(bytes)?;
    let mut path = ScionPath::parse(packet.path_bytes_mut())?;
    for (index, (info, hop)) in path.hops().collect::<Vec<_>>().into_iter().enumerate() {
        let mac = KEY.hop(&info, hop.exp_time, hop.ingress, hop.egress).mac;
        path.set_hop_at(index, HopField { mac, ..hop });
    }
    Ok(())
}
