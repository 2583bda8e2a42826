//! Gives a small lab the names of a large network, for measuring: `many_names SERVICES NETDIR...`.
//!
//! It founds six domains of 70 members, each with one BIC and SERVICES services of four instances. Every folder gets
//! their TRCs, and the first their chains and names too. Then reload the lab's replicas.

use std::error::Error;
use std::path::Path;

use tessa_clock::Clock;
use tessa_trust::Domain;
use tessa_trust::folder::{Folder, to_pem};
use tessa_trust::names::{Entry, Instance, Services};
use tessa_wire::IsdAs;

fn main() -> Result<(), Box<dyn Error>> {
    let (mut args, now) = (std::env::args().skip(1), Clock::system().now().wall);
    let count: u16 = args.next().ok_or("give SERVICES and the lab's folders")?.parse()?;
    let folders = Vec::from_iter(args.map(|dir| Folder::scratch(Path::new(&dir))));
    let first = folders.first().ok_or("give at least one folder")?;
    for isd in 11..17 {
        let members = Vec::from_iter((1..=70).map(|number| IsdAs::new(isd, number)));
        let domain = Domain::with_members(&members[..1], &members[1..], now);
        let root = domain.authority(members[0]).ok_or("a core has a root")?;
        folders.iter().try_for_each(|folder| folder.save_trc(domain.trc()).map(drop))?;
        domain.chains().try_for_each(|chain| first.save_issued(chain).map(drop))?;
        for (number, &member) in members.iter().enumerate() {
            let (bic, mut services) = (format!("B{number:03}DE{isd}").parse()?, Services::new());
            for service in 0..count {
                let instance = |at| Instance {
                    host: ([10, 0, 0, at], 31000 + service).into(),
                    endpoint: 0,
                    weight: 1,
                };
                services.insert(
                    format!("service-{service}@{bic}").parse()?,
                    (1..=4).map(instance).collect(),
                );
            }
            first.merge_names([&Entry::give(bic, Some(member), now, root, domain.trc())?])?;
            let list = Entry::list(&services, now, &domain.signer(member))?;
            first.write(&format!("names/of-{bic}.pem"), &to_pem("TESSA NAMES", [list.encode()]))?;
        }
    }
    Ok(())
}
