//! A host on several threads is one host to its peers, its application and its operator.

use std::num::NonZeroUsize;
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tessa_endpoint::{
    Address, Endpoint, EndpointOptions, Host, HostError, HostOptions, MAX_THREADS, NotSent,
    NumberTaken, Pending, Policy, SendError, Status,
};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::harness::{ALICE, BOB, Lab, PAIR, Run, SMALL, folder_from};
use crate::revocations::new_host;

const PATIENCE: Duration = Duration::from_secs(20);
/// All members but Bob's, whose host is the one with threads.
const OTHERS: [&str; 5] = [ALICE, "1-ff00:0:110", "1-ff00:0:120", "2-ff00:0:210", "2-ff00:0:220"];

#[derive(Clone)]
struct Party {
    host: Host,
    endpoint: Arc<Endpoint>,
}

/// What applications have received: from whom, at which address, and which text.
type Books = Arc<Mutex<Vec<(Address, Address, String)>>>;

impl Party {
    async fn open(folder: &Path, threads: usize, at: Option<Address>) -> Party {
        let (bind, threads) = (at.map(|it| it.host), NonZeroUsize::new(threads));
        let host =
            Host::open_with(folder, HostOptions { bind, threads, ..Default::default() }).unwrap();
        Party { endpoint: host.endpoint(Default::default()).await.unwrap().into(), host }
    }

    async fn spread(lab: &Lab, threads: usize, at: Option<Address>) -> Party {
        let bob = Party::open(&lab.net(BOB), threads, at).await;
        bob.host.spread().await.unwrap();
        assert_eq!(bob.host.status().await.unwrap().threads, threads);
        bob
    }

    /// Acknowledges and books all that it receives, until it is closed.
    fn booking(self, books: &Books) -> Party {
        let (endpoint, books) = (Arc::clone(&self.endpoint), Arc::clone(books));
        tokio::spawn(async move {
            while let Ok(pending) = endpoint.recv().await {
                let message = pending.acknowledge();
                let text = String::from_utf8(message.body.into()).unwrap();
                books.lock().unwrap().push((message.from, endpoint.address(), text));
            }
        });
        self
    }

    fn address(&self) -> Address {
        self.endpoint.address()
    }

    async fn pays(&self, other: &Party) -> bool {
        self.endpoint.send_within(other.address(), "pay", Duration::from_secs(2)).await.is_ok()
    }

    async fn until(&self, what: &str, holds: impl Fn(&Status) -> bool) -> Status {
        let wait = async {
            loop {
                match self.host.status().await.unwrap() {
                    status if holds(&status) => break status,
                    _ => sleep(Duration::from_millis(5)).await,
                }
            }
        };
        timeout(PATIENCE, wait).await.expect(what)
    }
}

async fn others(lab: &Lab, books: &Books) -> Vec<Party> {
    let mut others = Vec::new();
    for member in OTHERS {
        others.push(Party::open(&lab.net(member), 1, None).await.booking(books));
    }
    others
}

/// Starts a message on each flow every 2 ms during `meanwhile`. Each must be acknowledged and booked once.
async fn paying(flows: &[(Arc<Endpoint>, Address)], books: &Books, meanwhile: impl Future) {
    let (mut sends, mut sent) = (JoinSet::new(), Vec::new());
    let pay = async {
        loop {
            for (from, to) in flows.iter().cloned() {
                let text = sent.len().to_string();
                sent.push((from.address(), to, text.clone()));
                sends.spawn(async move { from.send_within(to, text, PATIENCE).await.unwrap() });
            }
            sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::select! {
        () = pay => {}
        _ = meanwhile => {}
    }
    sends.join_all().await;
    let mut booked = std::mem::take(&mut *books.lock().unwrap());
    [&mut sent, &mut booked].into_iter().for_each(|it| it.sort());
    assert!(booked == sent, "{} were sent, and {} booked", sent.len(), booked.len());
}

#[tokio::test]
async fn members_move_under_load_and_each_message_arrives_once_from_the_one_address() {
    let (lab, books) = (Lab::up(SMALL), Books::default());
    let bob = Party::open(&lab.net(BOB), 4, None).await.booking(&books);
    let others = others(&lab, &books).await;
    let both_ways = |it| [(it, &bob), (&bob, it)].map(|(a, b)| (a.endpoint.clone(), b.address()));
    paying(&Vec::from_iter(others.iter().flat_map(both_ways)), &books, async {
        let sessions = |it: &Status| it.sessions_in.min(it.stats.sessions_opened as usize);
        bob.until("all have sessions", |it| sessions(it) == OTHERS.len()).await;
        bob.host.spread().await.unwrap();
        let moved = bob.until("most have new ones", |it| sessions(it) >= OTHERS.len() + 3).await;
        bob.until("those carry on", |it| it.stats.delivered > moved.stats.delivered + 500).await;
    })
    .await;
    assert_eq!(bob.host.stats().await.unwrap().rejected, 0);
}

#[tokio::test]
async fn a_message_that_is_held_while_its_sender_moves_is_answered_in_its_old_session() {
    let lab = Lab::up(PAIR);
    let alice = Party::open(&lab.net("1-1"), 1, None).await;
    let bob = Party::open(&lab.net("1-2"), MAX_THREADS, None).await;
    let hold = async {
        let held = bob.endpoint.recv().await.unwrap();
        bob.host.spread().await.unwrap();
        while bob.host.status().await.unwrap().sessions_in < 2 {
            let (_, message) = tokio::join!(alice.pays(&bob), async {
                bob.endpoint.recv().await.map(Pending::acknowledge)
            });
            assert_eq!(message.unwrap().body, "pay");
        }
        held.acknowledge();
    };
    let send = alice.endpoint.send_within(bob.address(), "held", PATIENCE);
    let (sent, held) = tokio::join!(send, timeout(PATIENCE, hold));
    assert_eq!((sent.err(), held), (None, Ok(())));
}

#[tokio::test]
async fn successors_with_other_numbers_of_threads_leave_none_unknown_and_none_twice() {
    let (lab, books) = (Lab::up(SMALL), Books::default());
    let mut bob = Party::spread(&lab, 4, None).await.booking(&books);
    let at = bob.address();
    let flows = Vec::from_iter(others(&lab, &books).await.into_iter().map(|it| (it.endpoint, at)));
    paying(&flows, &books, async {
        for threads in [MAX_THREADS, 1, 3] {
            bob.until("all pay it", |it| it.sessions_in >= OTHERS.len()).await;
            bob.endpoint.close().await;
            drop(bob);
            bob = Party::spread(&lab, threads, Some(at)).await.booking(&books);
        }
    })
    .await;
}

#[tokio::test]
async fn a_number_is_free_only_once_every_thread_has_closed_its_endpoint() {
    let lab = Lab::up(PAIR);
    let alice = Party::open(&lab.net("1-1"), 1, None).await;
    let bob = Party::open(&lab.net("1-2"), MAX_THREADS, None).await;
    bob.host.spread().await.unwrap();
    let reopen = || bob.host.endpoint(EndpointOptions { number: Some(0), ..Default::default() });
    let stop = async {
        let held = bob.endpoint.recv().await.unwrap();
        assert!(timeout(Duration::from_millis(300), bob.endpoint.close()).await.is_err());
        assert_eq!(reopen().await.err(), Some(HostError::NumberTaken(NumberTaken(0))));
        held.acknowledge();
        bob.endpoint.close().await;
    };
    tokio::join!(alice.endpoint.send_within(bob.address(), "last", PATIENCE), stop).0.unwrap();
    drop(reopen().await.unwrap());
    let bob = Party { endpoint: reopen().await.unwrap().into(), host: bob.host.clone() };
    assert!(alice.pays(&bob.booking(&Books::default())).await);
}

#[tokio::test]
async fn a_member_with_many_hosts_gets_one_share_of_the_inbox() {
    const SHARE: usize = 32 << 20;
    static BODY: [u8; 64 << 10] = [0; 64 << 10];
    let lab = Lab::up(SMALL);
    let (bob, mut floods) = (Party::spread(&lab, 4, None).await, JoinSet::new());
    for _ in 0..8 {
        let (greedy, to) = (Party::open(&lab.net(OTHERS[3]), 1, None).await, bob.address());
        for greedy in std::iter::repeat_n(greedy, SHARE / BODY.len() / 7) {
            floods.spawn(
                async move { greedy.endpoint.send_within(to, &BODY[..], 3 * PATIENCE).await },
            );
        }
    }
    let full = bob.until("it is refused", |it| it.stats.no_room > 0).await;
    assert!(full.inbox_bytes < SHARE + 2 * BODY.len(), "{}", full.inbox_bytes);
    let modest = Party::open(&lab.net(ALICE), 1, None).await;
    let mut held = Vec::new();
    let answer_modest = async {
        loop {
            match bob.endpoint.recv().await.unwrap() {
                pending if pending.message.from == modest.address() => break pending.acknowledge(),
                pending => held.push(pending),
            }
        }
    };
    let send = modest.endpoint.send_within(bob.address(), &BODY[..], PATIENCE);
    tokio::join!(send, timeout(PATIENCE, answer_modest)).0.unwrap();
}

#[tokio::test]
async fn every_thread_obeys_a_revocation_and_a_policy() {
    let (lab, books) = (Lab::up(SMALL), Books::default());
    let bob = Party::open(&lab.net(BOB), MAX_THREADS, None).await.booking(&books);
    let avoid = |rule: &str| bob.endpoint.set_policy(Policy::new(&[rule, "+"], None).unwrap());
    avoid("- 2-ff00:0:210");
    bob.host.spread().await.unwrap();
    let folder = new_host(&lab, "stolen");
    let stolen = Party::open(&folder, 1, None).await.booking(&books);
    let honest = Party::open(&lab.net(ALICE), 1, None).await.booking(&books);
    let paths = bob.endpoint.send_within(stolen.address(), "", PATIENCE).await.unwrap().paths;
    assert!(paths.iter().all(|path| !path.to_string().contains("2-ff00:0:210")));
    stolen.endpoint.send_within(bob.address(), "", PATIENCE).await.unwrap();

    lab.at(ALICE, &["pki", "host", "revoke"]).arg(folder.with_extension("pub")).succeeds();
    sleep(Duration::from_secs(5)).await;
    let paid =
        tokio::join!(stolen.pays(&bob), bob.pays(&stolen), honest.pays(&bob), bob.pays(&honest));
    assert_eq!((paid, books.lock().unwrap().len()), ((false, false, true, true), 4));

    avoid("- 1");
    let forbidden = bob.endpoint.send(honest.address(), "").await;
    assert!(matches!(forbidden, Err(SendError::NotSent(NotSent::NoPaths(_)))), "{forbidden:?}");
}

/// Only the `busy` flow meets the cut. The others' threads have sent nothing over it that could have told them.
async fn quiet_flows_keep_off_a_cut_link(has_replicas: bool) {
    let (lab, books) = (Lab::up(SMALL), Books::default());
    let (bob, others) = (Party::spread(&lab, MAX_THREADS, None).await, others(&lab, &books).await);
    let send =
        async |to: &Party| bob.endpoint.send_within(to.address(), "", PATIENCE).await.unwrap();
    let [busy, quiet] = [&others[0], &others[1]];
    let before = tokio::join!(send(quiet), send(busy)).0.paths;
    let cutting = async {
        // Routers also warn those who have used a link within 250 ms.
        sleep(Duration::from_millis(500)).await;
        if !has_replicas {
            lab.fault(r#"{do: kill, nodes: ["*/control-*"]}"#);
        }
        lab.fault(r#"{do: cut, link: "2-ff00:0:210#1"}"#);
        let is_known = |it: &Status| match has_replicas {
            true => it.avoided.iter().any(|it| it.declared_down),
            false => it.stats.hints > 0,
        };
        bob.until("it knows of the cut", is_known).await;
        sleep(Duration::from_millis(100)).await;
    };
    books.lock().unwrap().clear();
    let flow = (!has_replicas).then(|| (bob.endpoint.clone(), busy.address()));
    paying(flow.as_slice(), &books, cutting).await;
    let cut = ("2-ff00:0:210".parse().unwrap(), 1);
    assert!(before.iter().any(|path| path.links().any(|link| link.0.contains(&cut))));
    assert!(
        send(quiet).await.paths.iter().all(|path| path.links().all(|link| !link.0.contains(&cut)))
    );
}

#[tokio::test]
async fn a_link_state_reaches_every_thread() {
    quiet_flows_keep_off_a_cut_link(true).await;
}

#[tokio::test]
async fn so_does_a_routers_notice_to_one_of_them() {
    quiet_flows_keep_off_a_cut_link(false).await;
}

/// The first router answers to the thread's own socket, and no other router can tell of this cut.
#[tokio::test]
async fn a_side_thread_hears_its_first_routers_notice() {
    let (lab, books) = (Lab::up(PAIR), Books::default());
    let alice = Party::open(&lab.net("1-1"), 1, None).await.booking(&books);
    let bob = Party::open(&lab.net("1-2"), MAX_THREADS, None).await;
    bob.host.spread().await.unwrap();
    let send = || bob.endpoint.send_within(alice.address(), "", 2 * PATIENCE);
    send().await.unwrap();
    lab.fault(r#"{do: kill, nodes: ["*/control-*"]}"#);
    lab.fault(r#"{do: cut, link: "1-2#1"}"#);
    tokio::select! {
        sent = send() => panic!("it ended with no notice: {:?}", sent.err()),
        _ = bob.until("it has the notice", |it| it.stats.hints > 0) => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_peer_on_the_last_release_follows_to_another_thread() {
    let Some(release) = folder_from("TESSA_LAST_RELEASE") else { return };
    let (lab, books) = (Lab::up(SMALL), Books::default());
    let old = |args: &[&str]| {
        Command::new(&release).args(args).arg("--net").arg(lab.net(ALICE)).background()
    };
    let payer = crate::harness::http::Gateway::of(old(&["gateway", "--listen", "127.0.0.1:0"]));
    let mut payee = old(&["recv"]);
    let to = payee.line().parse().unwrap();
    let bob = Party::open(&lab.net(BOB), MAX_THREADS, None).await.booking(&books);
    for number in 0..100 {
        assert_eq!(payer.post(&format!("to={}", bob.address()), &[], b"pay").0, 200);
        bob.endpoint.send_within(to, "pay", PATIENCE).await.unwrap();
        if number == 10 {
            bob.host.spread().await.unwrap();
        }
    }
    let status = bob.host.status().await.unwrap();
    assert_eq!((status.sessions_in, status.sessions_out, status.stats.delivered), (2, 2, 100));
}
