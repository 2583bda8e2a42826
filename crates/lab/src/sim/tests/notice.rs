//! A planned rollover, in a network that is large enough to hear of it in turns.

use tessa_proto::tessa::envelope::Body;
use tessa_proto::tessa::trust::TrustMessage;
use tessa_proto::tessa::trust::trust_message::Kind;
use tessa_rpc::Peer;
use tessa_trust::{MaterialId, PublicKey, TrcId};

use super::*;
use crate::topology::Shape;

const MEMBERS: usize = 40;
const STEP: Duration = Duration::from_millis(100);

/// Two domains, of which the first has just got new keys with six hours of grace.
struct Planned {
    world: World,
    trc: TrcId,
    old_keys: Vec<PublicKey>,
}

impl Planned {
    fn new() -> Planned {
        let (shape, life) = (Shape::new(MEMBERS, 2, 4), Duration::from_secs(21_600));
        let blueprint = Blueprint::with_keys(shape.generate().unwrap(), life, Some(0));
        let mut world = World::new(&blueprint.unwrap(), 1);
        world.run_for(100 * STEP);
        Planned { old_keys: keys(&world), trc: world.roll_over_within(life, 1, true), world }
    }

    /// The share of the replicas that hold the new TRC after so many steps.
    fn told_after(&mut self, steps: u32) -> f64 {
        self.world.run_for(steps * STEP);
        let holds = |&it: &NodeId| self.world.replica(it).unwrap().trust().trc(self.trc).is_some();
        self.world.replicas().filter(holds).count() as f64 / self.world.replicas().len() as f64
    }

    /// How many replicas sign with a new key.
    fn signers(&self) -> usize {
        keys(&self.world).iter().zip(&self.old_keys).filter(|(new, old)| new != old).count()
    }
}

fn keys(world: &World) -> Vec<PublicKey> {
    world.replicas().map(|it| world.nodes[it].identity.as_ref().unwrap().key().clone()).collect()
}

#[test]
fn members_hear_of_a_planned_rollover_in_turns_and_sign_under_it_once_all_have() {
    let mut net = Planned::new();
    let steps = Vec::from_iter((0..120).map(|_| (net.told_after(1), net.signers())));
    assert!(steps.windows(3).all(|it| it[2].0 - it[0].0 < 0.4), "{steps:?}");
    assert!(steps.iter().all(|&(told, signers)| told == 1.0 || signers == 0), "{steps:?}");
    let of_the_domain = net.world.replicas().filter(|&it| net.world.isd_as(it).isd() == 1);
    assert_eq!(net.signers(), of_the_domain.count());
}

#[test]
fn a_revocation_takes_a_planned_rollover_along_at_once() {
    let mut net = Planned::new();
    assert!(net.told_after(5) < 0.5);
    let revocation = net.world.revoke_a_host(net.world.isd_as(0));
    assert_eq!(net.told_after(15), 1.0);
    let world = &net.world;
    assert!(world.replicas().all(|it| world.replica(it).unwrap().trust().holds(revocation)));
}

#[test]
fn all_hear_at_once_of_a_rollover_that_a_member_asks_for_without_the_mark() {
    let mut net = Planned::new();
    assert!(net.told_after(5) < 0.5);
    let core = net.world.replica(0).unwrap();
    let trc = core.trust().trc(net.trc).unwrap();
    let (topology, cores) = (&core.member().topology, &trc.payload().cores);
    let link = topology.interfaces().find(|it| cores.contains(&it.isd_as)).unwrap().id;
    let kind = Some(Kind::Want(MaterialId::join([trc.material_id()])));
    net.world.send(0, Peer::Neighbour(link), Body::Trust(TrustMessage { kind }));
    assert_eq!(net.told_after(15), 1.0);
}
