//! Random links, restarts and applications. Whatever a sender is told must be true.

use fastrand::Rng;
use tessa_endpoint::MAX_LATENESS;

use super::*;

/// What the receiving applications did with one message, over all their lives.
#[derive(Clone, Copy, Debug, Default)]
struct Fate {
    /// How often it was handed over, and not given back or declined.
    taken: i32,
    acknowledged: u32,
}

struct Chaos {
    net: Net,
    random: Rng,
    /// The shares of packets that are lost, held back and sent twice.
    trouble: [f64; 3],
    travelling: BTreeMap<Mono, Vec<Vec<u8>>>,
    /// By tag.
    messages: BTreeMap<u64, (Mono, Fate)>,
    unanswered: Vec<(u64, Delivery)>,
    /// Alice's endpoints, and Bob's.
    endpoints: u16,
    /// How Bob's application stops taking messages.
    stall: Application,
    /// Whether every message with an even tag is a call. Most of Bob's lives then answer calls.
    has_calls: bool,
}

impl Chaos {
    fn send(&mut self) {
        let len = [8, 8, 256, 256, 3000, 70_000][self.random.usize(..6)];
        let (timeout, mut body) = (ms(self.random.u64(1..6000)), vec![0; len]);
        body[..8].copy_from_slice(&(self.net.sent + 1).to_be_bytes());
        let (protected, plain) = (self.random.u8(..8) == 0, Submission::new(0, address(BOB), body));
        let mut submission = Submission { timeout, protected, ..plain };
        submission.is_call = self.has_calls && (self.net.sent + 1).is_multiple_of(2);
        if self.endpoints > 1 {
            [submission.from, submission.to.endpoint] =
                [(); 2].map(|()| self.random.u16(..self.endpoints));
            submission.reserve = timeout * self.random.u32(..3) / 3;
        }
        let tag = self.net.submit(ALICE, submission);
        self.messages.insert(tag, (self.net.now.mono + timeout, Fate::default()));
    }

    fn open_others(&mut self, member: IsdAs) {
        let now = self.net.now;
        (1..self.endpoints)
            .for_each(|_| _ = self.net.host(member).engine.add_endpoint(Default::default(), now));
    }

    fn upset(&mut self) {
        let (now, random) = (self.net.now, &mut self.random);
        let bob = self.net.host(BOB);
        match random.u8(..10) {
            0 => bob.engine.close_endpoint(0, now),
            1 => bob.engine.remove_endpoint(0, now),
            2 => {
                _ = bob.engine.add_endpoint(Default::default(), now).map(|it| {
                    (it.endpoint != 0).then(|| bob.engine.remove_endpoint(it.endpoint, now))
                })
            }
            3 | 4 => {
                self.net.answers_calls = self.has_calls && self.random.u8(..4) > 0;
                self.net.start(BOB);
                self.open_others(BOB);
                self.unanswered.clear();
            }
            5 => bob.application = self.stall,
            6 => (bob.application, bob.skew) = (Application::Keeps, ms(random.u64(..5000))),
            _ => self.trouble = [(); 3].map(|()| [0.0, 0.0, 0.05, 0.4, 1.0][random.usize(..5)]),
        }
    }

    /// Plays the network and Bob's application for a millisecond.
    fn step(&mut self) {
        let Chaos { net, random, trouble: [loss, delay, repeat], .. } = self;
        let now = net.now.mono;
        net.hosts.values_mut().for_each(|host| host.held = Some(Vec::new()));
        if net.host(BOB).application == Application::Acknowledges {
            net.host(BOB).application = Application::Keeps;
        }
        net.travelling
            .extend(self.travelling.remove(&now).into_iter().flatten().map(|it| (now, it)));
        net.run(ms(1));
        for packet in net.hosts.values_mut().flat_map(|host| host.held.take().unwrap()) {
            for _ in 0..u8::from(random.f64() >= *loss) + u8::from(random.f64() < *repeat) {
                let held =
                    if random.f64() < *delay { random.u64(..1 << 13) >> random.u8(..8) } else { 0 };
                self.travelling.entry(now + ONE_WAY + ms(held)).or_default().push(packet.clone());
            }
        }
        let answers_calls = net.answers_calls;
        let bob = net.host(BOB);
        for (at, delivery) in bob.received.drain(..) {
            let tag = u64::from_be_bytes(*delivery.body.first_chunk().unwrap());
            let (deadline, fate) = self.messages.get_mut(&tag).unwrap();
            assert_eq!(delivery.is_call, self.has_calls && tag.is_multiple_of(2));
            assert!(answers_calls || !delivery.is_call, "message {tag} is a call");
            fate.taken += 1;
            assert!(fate.taken == 1 && at <= *deadline + MAX_LATENESS, "message {tag}: {fate:?}");
            self.unanswered.push((tag, delivery));
        }
        for (tag, delivery) in
            self.unanswered.extract_if(.., |_| random.u8(..8) == 0).collect::<Vec<_>>()
        {
            let fate = &mut self.messages.get_mut(&tag).unwrap().1;
            let (answer, taken, acknowledged): (fn(&mut Engine, _), _, _) = match random.u8(..20) {
                0 => (Engine::decline, -1, 0),
                1 => (Engine::give_back, -1, 0),
                2 => (Engine::discard, 0, 0),
                _ => (Engine::acknowledge, 0, 1),
            };
            if delivery.is_call && acknowledged == 1 {
                bob.engine.reply(delivery.token, reply_for(tag));
            } else {
                answer(&mut bob.engine, delivery.token);
            }
            (fate.taken, fate.acknowledged) =
                (fate.taken + taken, fate.acknowledged + acknowledged);
        }
    }
}

fn play(seed: u64, endpoints: u16, stall: Application, has_calls: bool) {
    let (mut net, random) = (Net::new(&[ALICE]), Rng::with_seed(seed));
    net.answers_calls = has_calls;
    net.start(BOB);
    let (trouble, travelling, messages, unanswered) = Default::default();
    let mut it = Chaos {
        net,
        random,
        trouble,
        travelling,
        messages,
        unanswered,
        endpoints,
        stall,
        has_calls,
    };
    [ALICE, BOB].into_iter().for_each(|member| it.open_others(member));
    let gap = [3, 30, 300][it.random.usize(..3)];
    for _ in 0..10_000 {
        if it.random.u32(..gap) == 0 {
            it.send();
        }
        if it.random.u32(..400) == 0 {
            it.upset();
        }
        it.step();
    }
    it.trouble = [0.0; 3];
    it.net.host(BOB).application = Application::Keeps;
    (0..9000).for_each(|_| it.step());
    for (&tag, &(deadline, fate)) in &it.messages {
        let is_true = match it.net.outcome(tag) {
            Outcome::Acknowledged => {
                let reply = (has_calls && tag.is_multiple_of(2)).then(|| reply_for(tag));
                fate.acknowledged == 1 && it.net.settled[&tag].1.reply == reply.unwrap_or_default()
            }
            Outcome::NotSent(_) => fate.taken == 0,
            Outcome::Unknown(_) => true,
        };
        assert!(is_true, "message {tag}: {fate:?}, but {:?}", it.net.outcome(tag));
        assert!(it.net.settled[&tag].0 <= deadline + ms(100), "message {tag} was settled late");
    }
    // The pair is left fit for use, and nothing stays in the inbox.
    let (now, net) = (it.net.now, &mut it.net);
    let options = EndpointOptions { number: Some(0), ..Default::default() };
    _ = net.host(BOB).engine.add_endpoint(options, now);
    net.host(BOB).application = Application::Acknowledges;
    net.run(ms(50));
    let tag = net.send(ALICE, BOB, 256, 5 * SECOND);
    net.run(3 * SECOND);
    assert_eq!(net.outcome(tag), Outcome::Acknowledged);
    let later = net.now + 60 * SECOND;
    net.host(BOB).engine.advance(later);
    assert_eq!(net.host(BOB).engine.status(later).inbox_bytes, 0);
}

/// `TESSA_SEEDS=FIRST..END` plays others.
fn play_seeds(endpoints: u16, has_calls: bool) {
    let seeds = std::env::var("TESSA_SEEDS").unwrap_or("0..40".into());
    let (first, end) = seeds.split_once("..").expect("seeds are given as FIRST..END");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        for stall in STALLS {
            let played = std::panic::catch_unwind(|| play(seed, endpoints, stall, has_calls));
            assert!(played.is_ok(), "seed {seed}, {stall:?}");
        }
    }
}

#[test]
fn every_outcome_is_true() {
    play_seeds(1, false);
}

#[test]
fn every_outcome_and_reply_is_true_among_calls() {
    play_seeds(1, true);
}

/// One session's welcome speaks for others, and many sessions are quiet.
#[test]
fn every_outcome_is_true_among_many_sessions() {
    play_seeds(4, false);
}
