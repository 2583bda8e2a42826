//! The SCION header, paths, UDP, busy notices, SCMP and BFD. What parses must be written back to mean the same.
#![no_main]

use tessa_fuzz::*;
use tessa_wire::notice::Notice;
use tessa_wire::*;

libfuzzer_sys::fuzz_target!(init: seeds(), |bytes: &[u8]| {
    _ = check(bytes);
});

fn seeds() {
    let paths = [any_path(), RawPath::empty(), RawPath::one_hop(&HopKey::new([0; 16]), 1, 0, 0)];
    seed("packet", paths.iter().flat_map(|path| packets(CORE, LEAF, path)));
}

fn check(bytes: &[u8]) -> Result<(), Malformed> {
    let packet = Packet::parse(bytes)?;
    let ((src, dst), path) = (packet.addresses()?, packet.path()?);
    _ = (packet.checksum_is_right(), path.first_egress(), path.traceroute_probes());
    _ = packet.reply_path();
    let mut again = Vec::new();
    if let Ok(udp) = packet.udp() {
        Header::new(udp.src, udp.dst, &path).write_udp(&mut again, udp.payload);
        assert_eq!(Packet::parse(&again[..]).unwrap().udp(), Ok(udp));
        if let Some(notice) = Notice::parse(&packet) {
            Notice::came_back_along(&packet, &path);
            let mut payload = Vec::new();
            notice.write(&mut payload);
            assert!(udp.payload.starts_with(&payload));
        }
    } else if let Ok(message) = packet.scmp() {
        message.port();
        Header::new(src, dst, &path).write_scmp(&mut again, &message);
        assert_eq!(Packet::parse(&again[..]).unwrap().scmp(), Ok(message));
    } else {
        let control = bfd::Control::parse(packet.payload())?;
        control.write(&mut again);
        assert_eq!(bfd::Control::parse(&again), Ok(control));
    }
    Ok(())
}
