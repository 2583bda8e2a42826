//! "Not sent" is never said of a message that may have arrived, and "unknown" of no other.

use tessa_endpoint::sim::{Fault, Line};

use super::*;

/// More is offered than the line carries, so some are refused. Then all receipts are lost for a while.
#[test]
fn an_empty_message_that_has_arrived_is_not_refused_when_it_goes_again() {
    let mut world = warmed(&[(ALICE, NEAR, 10), (NEAR, BOB, 10)]);
    world.link(1).line = Some(Line { mbit: 10, queue: ms(50) });
    let mut empty = Vec::new();
    for at in 0..12_000 {
        let is_deaf = at > 3000 && at % 3000 < 900;
        world.link(2).faults[1] = if is_deaf { Fault::CUT } else { Fault::default() };
        (0..3).for_each(|_| _ = world.send(ALICE, BOB, 1000));
        empty.extend((at % 20 == 0).then(|| world.send(ALICE, BOB, 0)));
        world.run(ms(1));
    }
    world.run(6 * SECOND);
    // Empty messages cannot be told apart, so they are counted.
    let delivered: usize = empty.iter().map(|&it| world.messages[it].delivered.len()).sum();
    let refused = empty.iter().filter(|&&it| matches!(outcome(&world, it), Outcome::NotSent(_)));
    let refused = refused.count();
    assert!(refused > 0 && delivered > 0);
    assert!(delivered + refused <= empty.len(), "{delivered} delivered, and {refused} not sent");
}
