//! A packet-level model of the transport, for journal/busy-notices.md. Times are in ms, rates in messages per ms.
//! Build it with `rustc --edition 2021 -O`. Usage: model SEEDS SCENARIO,... VARIANT...   A variant is `key=value,...` over the defaults in `Cfg`.
use std::collections::{BinaryHeap, VecDeque};
use std::sync::{atomic::AtomicUsize, atomic::Ordering::Relaxed, Mutex};

macro_rules! cfg_struct { ($($k:ident = $v:expr),* $(,)?) => {
    #[derive(Clone, Copy)] struct Cfg { $($k: f64),* }
    impl Cfg { fn parse(s: &str) -> Cfg {
        let mut c = Cfg { $($k: $v as f64),* };
        for (k, v) in s.split(',').filter_map(|p| p.split_once('=')) {
            match k { $(stringify!($k) => c.$k = v.parse().unwrap(),)* _ => panic!("no key {k}") }
        }
        c
    } }
} }
cfg_struct! {
    // The 18 constants.
    target = 10, bound = 50, stale = 400, every = 100, doubt = 40,
    margin = 50, patience = 200, gain = 0.0625, eps = 0.002, pen = 5000, apart = 250, probe = 16,
    run = 4, drain = 300, add = 0.003, grow = 500, memory = 3000, hold = 250,
    // Switches that the design has on. sig: 0 routers say nothing of queues, 1 they stamp the packet, 2 they send a notice back.
    sig = 2, prio = 1, shrink = 1, hostdrop = 1, disjoint = 1, fan = 1, backoff = 1, replay = 1, share = 1, relapse = 1, usual = 1,
    limit = 1, calm = 1.25, toll = 1, see = 1, guess = 1, refute = 1, credit = 1, debt = 100, least = 0.75,
    // Switches that it has off. plain: a window for each peer, and nothing shared.
    bounce = 0, trim = 0, arq = 0, pace = 0, spray = 0, protect = 0, plain = 0, trace = 0,
    // scope: 1 a report holds only for paths with the same members before the part. signed: a notice for another's part is refused. ration: packets for each notice.
    scope = 0, signed = 0, ration = 0,
}

const CORES: usize = 24; const LEAVES: usize = 200; const NODES: usize = CORES + LEAVES; const HOSTS: usize = 60;
const LINK0: usize = NODES + LEAVES; // resources: nodes' CPUs, then inboxes, then one-way links in pairs
const PATHS: usize = 24; const FAULT: f64 = 1000.; const MID: f64 = 4000.; const END: f64 = 7000.; const DEADLINE: f64 = 5000.;
const NEVER: f64 = 1e18; const DEEP: f64 = 1000.; // an unmanaged queue

#[derive(Clone)] struct Rng(u64);
impl Rng {
    fn f(&mut self) -> f64 {
        self.0 = self.0.wrapping_add(0x9E3779B97F4A7C15);
        let z = (self.0 ^ self.0 >> 30).wrapping_mul(0xBF58476D1CE4E5B9);
        let z = (z ^ z >> 27).wrapping_mul(0x94D049BB133111EB);
        ((z ^ z >> 31) >> 11) as f64 / (1u64 << 53) as f64
    }
    fn n(&mut self, n: usize) -> usize { (self.f() * n as f64) as usize }
    fn exp(&mut self) -> f64 { -(1. - self.f()).ln() }
}

// ---------- The world: 6 regions of 4 core routers, 200 members, of which 60 send to all the others ----------
struct Path { res: Vec<usize>, rtt: f64 } // host, link, router, ..., link, host, inbox
struct Peer { host: usize, dst: usize, rate: f64, far: bool }
struct World { ends: Vec<(usize, usize)>, delay: Vec<f64>, paths: Vec<Path>, peers: Vec<Peer>, load: Vec<f64>, cum: Vec<f64> }
fn back(r: usize) -> usize { if r >= LINK0 { r ^ 1 } else { r } }
impl World {
    fn long(&self, r: usize) -> bool { let (a, b) = self.ends[r]; r >= LINK0 && a < CORES && b < CORES && a / 4 != b / 4 }
    /// `direct`: no path crosses a third region, so that the spare room is known exactly.
    fn new(seed: u64, direct: bool) -> World {
        let mut g = Rng(seed * 7919);
        let (mut ends, mut delay, mut out) = (vec![(0, 0); LINK0], vec![0.; LINK0], vec![vec![]; NODES]);
        let mut link = |a: usize, b: usize, d: f64| for (x, y) in [(a, b), (b, a)] { out[x].push(ends.len()); ends.push((x, y)); delay.push(d) };
        let at = [(0., 0.), (35., 10.), (70., -5.), (20., 55.), (100., 45.), (120., -15.)];
        for a in 0..CORES { for b in a + 1..CORES { if a / 4 == b / 4 { link(a, b, 1. + 4. * g.f()) } } }
        for a in 0..6 { for b in a + 1..6 {
            let (i, j, d) = (g.n(4), g.n(4), f64::hypot(at[a].0 - at[b].0, at[a].1 - at[b].1));
            for k in 0..3 { link(a * 4 + (i + k) % 4, b * 4 + (j + k) % 4, d * (1. + 0.2 * g.f())) }
        } }
        for l in 0..LEAVES { let i = g.n(4); for k in 0..2 + g.n(2) { link(CORES + l, l % 6 * 4 + (i + k) % 4, 1. + 4. * g.f()) } }
        let mut w = World { load: vec![0.; ends.len()], ends, delay, paths: vec![], peers: vec![], cum: vec![] };
        let mut walks: Vec<Vec<Vec<usize>>> = vec![vec![]; CORES * CORES];
        let mut todo: Vec<Vec<usize>> = (0..CORES).map(|c| vec![c]).collect();
        while let Some(p) = todo.pop() {
            let last = p[p.len() - 1];
            if p.len() < 7 { for &l in &out[last] { let n = w.ends[l].1; if n < CORES && !p.contains(&n) { todo.push([&p[..], &[l, n]].concat()) } } }
            if p.iter().filter(|&&r| w.long(r)).count() <= if direct { 1 } else { 2 } { walks[p[0] * CORES + last].push(p) }
        }
        let len = |p: &[usize]| p.iter().map(|&r| w.delay[r] + if r < NODES { 1. } else { 0. }).sum::<f64>();
        for v in &mut walks { v.sort_by(|a, b| len(a).total_cmp(&len(b))); v.truncate(16) }
        let mut fame: Vec<f64> = (0..LEAVES).map(|i| 1. / (i as f64 + 3.)).collect();
        for i in 0..LEAVES { fame.swap(i, g.n(LEAVES)) }
        let (mut paths, mut peers) = (vec![], vec![]);
        for host in 0..HOSTS {
            let first = peers.len();
            for dst in (0..LEAVES).filter(|&d| d != host) {
                let mut all = vec![];
                for &u in &out[CORES + host] { for &d in &out[CORES + dst] { for m in &walks[w.ends[u].1 * CORES + w.ends[d].1] {
                    let res = [&[CORES + host, u], &m[..], &[d ^ 1, CORES + dst, NODES + dst]].concat();
                    all.push(Path { rtt: 2. * len(&res), res });
                } } }
                let (mut used, mut kept) = (vec![0.; w.ends.len()], vec![]);
                while kept.len() < PATHS { // the fastest, then those that share least
                    let cost = |p: &Path| p.rtt + p.res.iter().map(|&r| used[r]).sum::<f64>();
                    let i = (0..all.len()).min_by(|&a, &b| cost(&all[a]).total_cmp(&cost(&all[b]))).unwrap();
                    let p = if all.len() > 1 { all.swap_remove(i) } else { Path { res: all[0].res.clone(), rtt: all[0].rtt } };
                    for &r in &p.res { used[r] += if w.long(r) { 30. } else { 8. } }
                    kept.push(p);
                }
                kept.sort_by(|a, b| a.rtt.total_cmp(&b.rtt));
                paths.extend(kept);
                peers.push(Peer { host, dst, rate: fame[dst] * (0.2 + g.exp()), far: host % 6 != dst % 6 });
            }
            let sum: f64 = peers[first..].iter().map(|p| p.rate).sum();
            for p in &mut peers[first..] { p.rate *= 0.75 / sum }
        }
        for _ in 0..6 { let i = g.n(peers.len()); peers[i].rate = 0.5 } // heavy flows
        for (i, p) in peers.iter().enumerate() {
            w.cum.push(w.cum.last().unwrap_or(&0.) + p.rate);
            for &r in &paths[i * PATHS].res { w.load[r] += p.rate; w.load[back(r)] += p.rate * if r >= LINK0 { 0.3 } else if r < NODES { 1. } else { 0. } }
        }
        World { paths, peers, ..w }
    }
}

// ---------- State ----------
#[derive(Clone, Copy, Default)] struct Rate { v: f64, at: f64 }
impl Rate {
    fn get(&self, now: f64, tau: f64) -> f64 { self.v * ((self.at - now) / tau).exp() }
    fn add(&mut self, now: f64, tau: f64, x: f64) { *self = Rate { v: self.get(now, tau) + x / tau, at: now } }
}
#[derive(Clone, Copy, PartialEq, Default)] enum Lie { #[default] No, Drops(f64), Sly, Loud, Mute, Frames, Delays }
#[derive(Clone, Default)]
struct Res { cap: f64, busy: f64, stock: bool, dead: f64, bad: f64, noise: f64, lie: Lie, doubted: bool, longer: f64, came: Rate, recent: Vec<(f64, u32)>, told: std::collections::HashMap<usize, f64>, credit: f64 }
/// What a host knows of one link, router, receiving host or inbox.
#[derive(Clone, Default)]
struct Know { q: f64, limit: f64, set: f64, proven: f64, tokens: f64, paid: f64, wait: f64, heard: f64, slow: f64, sent: Rate, got: Rate, line: VecDeque<(usize, usize)>, again: usize, awake: bool, guessed: bool, down: f64, fell: f64, falls: i32, probed: f64 }
struct Msg { peer: usize, born: f64, tried: u32, tries: u32, out: u32, arrived: bool, done: bool }
struct Pkt { msg: usize, path: usize, sent: f64, again: bool, probe: bool, open: bool, gone: bool, claim: (usize, f64) }
#[derive(Clone, Default)] struct Flow { losses: Vec<(usize, f64)>, stayed: bool, cur: usize, cwnd: f64, thresh: f64, fly: f64, cut: f64, srtt: f64, var: f64, queue: VecDeque<usize> }
#[derive(Clone, Copy, PartialEq)]
enum K { Gen, Wake, Timer, Doubt, Trust, Pause, Data, Trimmed, Receipt, NoRoom, Nack, Down, Busy, Bounce }
#[derive(Clone, Copy)] struct Ev { t: f64, k: K, id: u32, pos: u8, at: u8, wait: f32, share: f32 }
impl PartialEq for Ev { fn eq(&self, o: &Ev) -> bool { self.t == o.t } }
impl Eq for Ev {}
impl PartialOrd for Ev { fn partial_cmp(&self, o: &Ev) -> Option<std::cmp::Ordering> { Some(self.cmp(o)) } }
impl Ord for Ev { fn cmp(&self, o: &Ev) -> std::cmp::Ordering { o.t.to_bits().cmp(&self.t.to_bits()) } }
#[derive(Clone, Default)]
struct Out { worst: f64, p99: f64, mean: f64, hit: f64, last: f64, stay: f64, refused: f64, unknown: f64, copies: f64, good: f64, floor: f64, notes: f64, wronged: f64, records: f64 }
struct Sim<'a> {
    w: &'a World, c: Cfg, g: Rng, now: f64, heap: BinaryHeap<Ev>, res: Vec<Res>, know: Vec<Know>, alone: Vec<f32>, msgs: Vec<Msg>, pkts: Vec<Pkt>,
    flows: Vec<Flow>, fly: Vec<VecDeque<u32>>, usual: Vec<f64>, slowest: (f64, usize), deep: f64, before: f64, jitter: f64, watch: Vec<bool>, ideal: f64, delays: Vec<f32>, struck: Vec<bool>, ids: Vec<Vec<usize>>, liar: usize, liar2: usize, o: Out, series: Vec<[f64; 6]>,
}

impl<'a> Sim<'a> {
    fn at(&mut self, t: f64, k: K, id: usize) { self.heap.push(Ev { t, k, id: id as u32, pos: 0, at: 0, wait: 0., share: 1. }) }
    fn kn(&self, peer: usize, r: usize) -> usize { self.w.peers[peer].host * self.res.len() + r }
    fn tick(&mut self, i: usize, x: f64) { let s = &mut self.series[((self.now / 100.) as usize).min(399)][i]; *s = if i == 5 { s.max(x) } else { *s + x } }

    // ---------- Routers, links and the receiver ----------
    fn notice(&mut self, t: f64, k: K, id: u32, pos: usize, at: usize, wait: f64, share: f64) {
        self.o.notes += 1.;
        let from = if pos % 2 == 1 { pos - 1 } else { pos }; // the node that owns the queue
        let r = self.w.paths[self.pkts[id as usize].path].res[from];
        let t = if k == K::Down { t.max(self.res[r].busy) } else { t };
        self.res[r].busy += 1. / self.res[r].cap;
        self.heap.push(Ev { t, k, id, pos: from.saturating_sub(1) as u8, at: at as u8, wait: wait as f32, share: share as f32 });
    }
    fn hop(&mut self, mut e: Ev) {
        let (w, c, now, pos) = (self.w, self.c, self.now, e.pos as usize);
        let p = &self.pkts[e.id as usize];
        let (path, again, probe, msg, sent) = (&w.paths[p.path].res, p.again, p.probe, p.msg, p.sent);
        let (peer, fwd) = (p.path / PATHS, matches!(e.k, K::Data | K::Trimmed));
        let (host, r) = (w.peers[peer].host, if fwd { path[pos] } else { back(path[pos]) });
        let (is_link, is_host) = (r >= LINK0, (CORES..NODES).contains(&r));
        let who = self.ids[p.path][pos];
        let x = &mut self.res[r];
        x.credit = (x.credit + 1.).min(64. * c.ration);
        let size = if is_link && e.k != K::Data { 0.3 } else { 1. };
        let wait = (x.busy - now).max(0.);
        x.came.add(now, 25., size);
        let share = (x.cap / x.came.v).min(4.);
        let managed = !x.stock && x.lie != Lie::Mute && c.bound > 0. && (!is_host || c.hostdrop > 0. && pos > 0);
        let most = if !managed { if x.stock { self.deep } else { DEEP } } else if c.shrink > 0. && share > 1. { c.stale } else if c.prio > 0. && (again || e.k != K::Data) { c.stale } else { c.bound };
        let over = wait > most;
        let trimmed = over && managed && c.trim > 0. && e.k == K::Data && wait < 2. * c.bound;
        // To read a packet and drop it costs a router a quarter of forwarding it.
        let work = if trimmed { if is_link { 0.3 } else { 1. } } else if !over { size } else if is_link || wait > DEEP { 0. } else { 0.25 };
        x.busy = x.busy.max(now) + work / x.cap;
        let mut t = if over && is_link && !trimmed { now } else { x.busy };
        let lying = now >= x.bad;
        let (lie, stock, dead, noise, doubted) = (if lying { x.lie } else { Lie::No }, x.stock, t + w.delay[r] / 2. >= x.dead, x.noise, x.doubted);
        if now >= FAULT { t += x.longer }
        if e.k == K::Data && !stock {
            x.recent[host] = (now, e.id);
            let (said, named, share) = match lie { Lie::Loud => (200., pos, 0.1), Lie::Frames | Lie::Delays if c.signed == 0. => (200., path.len() - 3, 0.1), Lie::Mute => (0., pos, 1.), _ => (wait, pos, share) };
            if lie == Lie::Delays { t += 200. }
            let who = if doubted { usize::MAX - host } else { who };
            let due = x.told.get(&who).is_none_or(|t| now - t >= c.every);
            let told = if is_link { now } else { t };
            if due && (doubted || lie == Lie::Loud && self.g.f() < 0.5) { x.told.insert(who, now); self.notice(now, K::Down, e.id, pos, pos, 0., 1.) }
            else if c.sig == 2. && said > c.target && !(is_host && pos > 0) { if due && x.credit >= c.ration { x.credit -= c.ration; x.told.insert(who, now); self.notice(told, K::Busy, e.id, pos, named, said, share) } }
            else if c.sig > 0. && said > e.wait as f64 { (e.wait, e.at, e.share) = (said as f32, named as u8, share as f32) }
            if over && managed && c.bounce > 0. && wait < DEEP { self.notice(told, K::Bounce, e.id, pos, pos, wait, share) }
        }
        if trimmed { e.k = K::Trimmed } else if over { self.tick(3, 1.); return }
        let lost = dead || match lie { Lie::Drops(p) => self.g.f() < p, Lie::Sly => e.k == K::Data && !probe, _ => false };
        if dead || matches!(lie, Lie::Drops(_) | Lie::Sly) { if e.k == K::Data && !probe {
            let (since, f) = (self.res[r].bad.min(self.res[r].dead), &mut self.flows[peer]);
            self.o.last = self.o.last.max(now - since);
            let first = f.losses.iter().find(|l| l.0 == r).map(|l| l.1);
            f.stayed |= first.is_some_and(|t| sent > t + 1000.);
            if lost { self.struck[msg] = true; if first.is_none() { f.losses.push((r, now)) } }
            if dead && !again { // the least delay for a sender that must first be told: out, across, back, and the best other way
                let there: f64 = path[..pos].iter().map(|&r| w.delay[r] + if r < NODES { 1. } else { 0. }).sum();
                let other = w.paths[peer * PATHS..][..PATHS].iter().find(|p| p.res.iter().all(|&r| self.res[r].dead == NEVER));
                if let Some(o) = other { self.o.floor = self.o.floor.max(2. * there + w.delay[r] + o.rtt / 2.) }
            }
        } }
        if lost { return }
        while noise > 0. && self.g.f() < noise { if c.arq > 0. && !stock { t += 2. * w.delay[r] + 3. } else { return } }
        t += if is_link { w.delay[r] } else { self.g.f() * if now >= FAULT { self.jitter } else { 2. } };
        e.t = t;
        if !fwd && pos == 0 { e.pos = 255 } else if !fwd { e.pos -= 1 } else if pos + 2 < path.len() { e.pos += 1 } else {
            e.k = if e.k == K::Trimmed { K::Nack } else { K::Receipt };
            if e.k == K::Receipt && !probe && !self.msgs[msg].arrived {
                let inbox = &mut self.res[path[pos + 1]];
                let wait = (inbox.busy - now).max(0.);
                inbox.came.add(now, 25., 1.);
                if c.credit > 0. && wait > c.target && wait > e.wait as f64 { (e.wait, e.at, e.share) = (wait as f32, e.pos + 1, (inbox.cap / inbox.came.v).min(4.) as f32) }
                if wait > 500. { e.k = K::NoRoom } else {
                    inbox.busy = inbox.busy.max(now) + 1. / inbox.cap;
                    let (done, m) = (inbox.busy.max(t), &mut self.msgs[msg]);
                    m.arrived = true;
                    let delay = done - m.born;
                    if m.born > FAULT - 400. { self.delays.push(delay as f32) }
                    if delay > self.slowest.0 { self.slowest = (delay, msg) }
                    if self.struck[msg] { self.o.hit = self.o.hit.max(delay) }
                    if self.watch[peer] && (FAULT + 1000.0..END).contains(&done) { self.o.good += 1. }
                    self.tick(0, 1.); self.tick(5, delay);
                }
            }
        }
        self.heap.push(e);
    }
    fn doubt(&mut self, r: usize) {
        if self.res[r].stock { return }
        self.res[r].doubted = true;
        for h in 0..HOSTS {
            let (t, id) = self.res[r].recent[h];
            if t > 0. && self.now - t < 250. {
                let pos = self.w.paths[self.pkts[id as usize].path].res.iter().position(|&x| x == r).unwrap();
                self.res[r].told.insert(usize::MAX - h, self.now);
                self.notice(self.now, K::Down, id, pos, pos, 0., 1.);
            }
        }
    }

    // ---------- The sender ----------
    fn rate(&self, k: &Know) -> f64 { if k.limit == 0. || self.now - k.set > self.c.memory { NEVER } else { k.limit * ((k.proven - k.set).max(0.) / self.c.grow).exp2() } }
    fn tokens(&self, k: &Know) -> f64 { (k.tokens + self.rate(k) * (self.now - k.paid + 1e-9)).min(2.) }
    /// How long a message would wait for this limit. Resends wait only for each other.
    fn owed(&self, k: &Know, fresh: bool) -> f64 { ((if fresh { k.line.len() } else { k.again } as f64 + 1. - self.tokens(k)) / self.rate(k)).max(0.) }
    fn queue(&self, k: &Know) -> f64 { if self.now - k.heard < self.c.drain + k.wait { k.wait } else { 0. } }
    fn margin(&self, peer: usize) -> f64 { self.c.margin + 1.5 * self.c.usual * self.usual[self.w.peers[peer].host] }
    /// The waits that routers have reported on a path, and the one that the host infers.
    fn waits(&self, path: usize) -> (f64, f64) {
        let res = &self.w.paths[path].res;
        self.ids[path][..res.len() - 1].iter().map(|&i| &self.know[i]).fold((0., 0.), |(t, g), k| if k.guessed { (t, self.queue(k).max(g)) } else { (t + self.queue(k), g) })
    }
    fn timer(&mut self, mut e: Ev) {
        let p = &self.pkts[e.id as usize];
        if e.at == 1 && self.w.paths[p.path].res.iter().all(|&r| self.know[self.kn(p.path / PATHS, r)].down == 0.) { return }
        let ((told, guessed), peer) = (self.waits(p.path), p.path / PATHS);
        let due = p.sent + self.w.paths[p.path].rtt + self.margin(peer) + (2. * told).min(self.c.patience).max(guessed);
        let busy = self.res[CORES + self.w.peers[peer].host].busy; // a host reads its socket before it fires a timer
        if e.at == 0 && self.c.plain == 0. && due > self.now + 1. { e.t = due.min(self.now + 50.) }
        else if busy > self.now + 5. && e.pos == 0 { (e.t, e.pos) = (busy + 2., 1) }
        else { return self.lost(e.id as usize, e.at == 0, e.at == 1) }
        self.heap.push(e)
    }
    /// With no word from a router, a run of late answers counts against each part that no timely answer clears.
    fn late(&mut self, path: usize, sent: f64, extra: Option<f64>) {
        let (c, now, res) = (self.c, self.now, &self.w.paths[path].res);
        for at in 1..res.len() - if c.sig == 0. { 1 } else { 2 } {
            let (r, i) = (res[at], self.ids[path][at]);
            let k = &mut self.know[i];
            k.slow += 1.;
            if k.slow < c.run { continue }
            if let Some(extra) = extra { (k.wait, k.heard, k.guessed) = (extra, now, true) }
            let share = k.got.get(now, c.every) / k.sent.get(now, c.every).max(1e-9);
            if c.guess > 0. && (self.res[r].stock || c.sig == 0.) { self.congested(i, sent, extra.unwrap_or(0.), share) }
        }
    }
    fn suspicion(&self, peer: usize, r: usize) -> f64 {
        let k = &self.know[self.kn(peer, r)];
        (if k.down > 0. { 1. } else { k.q }) + if self.c.share > 0. { 0. } else { self.alone[peer * self.res.len() + r] as f64 }
    }
    /// The cheapest path, and how long its limits would hold a new message.
    fn choose(&mut self, peer: usize, tried: u32, fresh: bool) -> (usize, f64) {
        let (w, c) = (self.w, self.c);
        let all = &w.paths[peer * PATHS..][..PATHS];
        let avoid: Vec<usize> = (0..PATHS).filter(|i| tried >> i & 1 == 1).flat_map(|i| all[i].res.iter().copied()).collect();
        let mut best = (0, 0., NEVER);
        for (i, p) in all.iter().enumerate() {
            let mut cost = p.rtt / 2. + if tried >> i & 1 == 1 { 1000. } else { 0. };
            if cost >= best.2 { continue }
            if c.spray > 0. { cost += self.g.f() * c.spray }
            let (mut held, mut queue) = (0f64, 0f64);
            for (&r, &id) in p.res.iter().zip(&self.ids[peer * PATHS + i]) {
                let k = &self.know[id];
                if k.limit > 0. { held = self.owed(k, fresh).max(held); if self.now - k.set < c.memory { cost += c.apart * c.toll } }
                if k.guessed { queue = queue.max(self.queue(k)) }
                let q = self.suspicion(peer, r);
                cost += c.pen * q + if q > 0.9 { 1e5 } else { 0. };
                if c.disjoint > 0. && !avoid.is_empty() { cost += c.apart * avoid.iter().filter(|&&a| a == r).count().min(2) as f64 }
            }
            cost += held + queue * c.see;
            if cost < best.2 { best = (i, held, cost) }
        }
        (peer * PATHS + best.0, best.1)
    }
    /// Sends, or waits in line at the first limit that has no token: resends ahead of new messages.
    fn offer(&mut self, msg: usize, path: usize, from: usize) {
        let (peer, again) = (path / PATHS, self.msgs[msg].tries > 0);
        let blocks = |k: &Know, i| k.limit > 0. && (self.tokens(k) < 1. || from == usize::MAX && i != from && if again { k.again > 0 } else { !k.line.is_empty() });
        match self.ids[path].iter().copied().find(|&i| blocks(&self.know[i], i)) {
            Some(i) if !again || self.c.pace > 0. => {
                if self.liar < CORES && !self.w.paths[path].res.iter().any(|&r| r == self.liar || r == self.liar2) { self.o.wronged += 1. }
                let k = &mut self.know[i];
                if again { k.line.insert(k.again, (msg, path)); k.again += 1 } else { k.line.push_back((msg, path)) }
                if !std::mem::replace(&mut k.awake, true) { self.at(self.now, K::Wake, i) }
            }
            _ => {
                self.send(msg, path, false);
                if self.c.protect > 0. && !again { let (p, held) = self.choose(peer, 1 << (path % PATHS), true); if held == 0. { self.send(msg, p, false) } }
            }
        }
    }
    fn wake(&mut self, i: usize) {
        while self.tokens(&self.know[i]) >= 1. {
            let k = &mut self.know[i];
            let Some((msg, mut path)) = k.line.pop_front() else { k.awake = false; return };
            k.again = k.again.saturating_sub(1);
            let (m, peer) = (&self.msgs[msg], path / PATHS);
            if m.done || self.now > m.born + DEADLINE && m.tries > 0 { continue }
            if m.tries == 0 && self.now > m.born + 2. * self.c.hold { self.refuse(msg); continue }
            if self.w.paths[path].res.iter().any(|&r| self.suspicion(peer, r) > 0.25) { path = self.choose(peer, m.tried, m.tries == 0).0 }
            self.offer(msg, path, i);
        }
        let k = &self.know[i];
        self.at(self.now + ((1. - self.tokens(k)) / self.rate(k)).clamp(0.01, 20.), K::Wake, i);
    }
    fn send(&mut self, msg: usize, path: usize, probe: bool) {
        let (peer, now, c, id) = (path / PATHS, self.now, self.c, self.pkts.len());
        let m = &mut self.msgs[msg];
        if !probe { m.tried |= 1 << (path % PATHS); m.out += 1 }
        let tries = m.tries;
        self.pkts.push(Pkt { msg, path, sent: now, again: tries > 0 && !probe, probe, open: true, gone: false, claim: (0, 0.) });
        for at in 0..self.ids[path].len() {
            let i = self.ids[path][at];
            if self.know[i].limit > 0. { self.know[i].tokens = (self.tokens(&self.know[i]) - 1.).max(-c.debt * self.rate(&self.know[i])); self.know[i].paid = now }
            self.know[i].sent.add(now, c.every, 1.);
        }
        let (rtt, f) = (self.w.paths[path].rtt, &self.flows[peer]);
        let timer = if c.plain > 0. { (rtt + f.srtt + (4. * f.var).max(c.margin)) * (1 << tries.saturating_sub(1).min(3)) as f64 } else { rtt + self.margin(peer) + if tries > 2 && !probe { c.backoff * c.margin * (1 << (tries - 2).min(4)) as f64 } else { 0. } };
        self.at(now + timer, K::Timer, id);
        self.at(now, K::Data, id);
        let fly = &mut self.fly[self.w.peers[peer].host];
        while fly.front().is_some_and(|&p| !self.pkts[p as usize].open) { fly.pop_front(); }
        fly.push_back(id as u32);
        if now > FAULT { self.o.copies += 1. }
        self.tick(if tries > 0 || probe { 2 } else { 4 }, 1.);
    }
    fn refuse(&mut self, msg: usize) { self.msgs[msg].done = true; self.o.refused += 1.; self.tick(1, 1.) }
    fn submit(&mut self, msg: usize) {
        let (peer, c) = (self.msgs[msg].peer, self.c);
        if c.plain > 0. { self.flows[peer].queue.push_back(msg); return self.pump(peer) }
        let (path, held) = self.choose(peer, 0, true);
        if held > c.hold { return self.refuse(msg) }
        self.offer(msg, path, usize::MAX);
        if path % PATHS > 0 && c.probe > 0. { // a faster path that is suspect earns its way back
            let other = peer * PATHS + self.g.n(path % PATHS);
            let res = &self.w.paths[other].res;
            let extra: f64 = res.iter().filter(|r| !self.w.paths[path].res.contains(r)).map(|&r| self.suspicion(peer, r)).sum();
            let worst = res.iter().copied().max_by(|&a, &b| self.suspicion(peer, a).total_cmp(&self.suspicion(peer, b))).unwrap();
            let worst = self.kn(peer, worst);
            let due = self.now - self.know[worst].probed > c.probe * (1. + 3. * c.relapse).powi(self.know[worst].falls);
            if due && extra * c.pen > 1. && self.ids[other].iter().all(|&i| self.owed(&self.know[i], true) == 0.) { self.know[worst].probed = self.now; self.send(msg, other, true) }
        }
    }
    /// One step of online EM: a loss is shared among a path's parts by how suspect each is already.
    fn evidence(&mut self, path: usize, lost: bool, message: bool) {
        let (peer, c, res) = (path / PATHS, self.c, &self.w.paths[path].res);
        let res = &res[1..res.len() - 1];
        let sum: f64 = if lost { res.iter().map(|&r| self.suspicion(peer, r) + c.eps).sum() } else { 1. };
        for &r in res {
            let (i, q) = (self.kn(peer, r), self.suspicion(peer, r));
            let mine = if c.share > 0. { self.know[i].q } else { q };
            let step = if lost { c.gain * (1. - mine).max(0.) * (q + c.eps) / sum } else { -c.gain * mine };
            if c.share > 0. { self.know[i].q += step } else {
                let a = &mut self.alone[peer * self.res.len() + r];
                if lost { *a += step as f32 } else { *a *= 1. - c.gain as f32 }
            }
            let k = &mut self.know[i];
            if lost && message && k.probed > k.fell { (k.fell, k.falls) = (self.now, k.falls + 1) }
        }
    }
    /// The one congestion rule. `share` is the part of the queue's arrivals that it can serve.
    fn congested(&mut self, i: usize, sent: f64, wait: f64, share: f64) {
        let (c, now) = (self.c, self.now);
        let (rate, tokens) = (self.rate(&self.know[i]), self.tokens(&self.know[i]));
        let k = &mut self.know[i];
        if c.limit == 0. || sent < k.set { return }
        let factor = share * (1. - (wait - c.target) / c.drain).max(c.least);
        if share > c.calm && rate == NEVER { return } // the queue is draining by itself, as after a stall
        k.limit = k.sent.get(now, c.every).min(rate) * factor.min(2.) + c.add;
        (k.set, k.paid, k.tokens) = (now, now, tokens);
    }
    fn lost(&mut self, id: usize, blame: bool, early: bool) {
        let p = &mut self.pkts[id];
        if !p.open { return }
        p.open = early; // a packet that goes again on a notice is no evidence before its own timer
        let gone = std::mem::replace(&mut p.gone, true);
        let (msg, path, probe, sent, peer, c) = (p.msg, p.path, p.probe, p.sent, p.path / PATHS, self.c);
        if blame && c.plain == 0. { self.evidence(path, true, !probe) }
        if blame && c.plain == 0. && self.pkts[id].again { self.late(path, sent, None) }
        let m = &mut self.msgs[msg];
        if probe || gone { return }
        m.out -= 1;
        if m.done || m.out > 0 { return }
        if self.now > m.born + DEADLINE { self.flows[peer].fly -= 1.; return self.pump(peer) }
        m.tries += 1;
        let tries = m.tries;
        if c.plain > 0. { // halve the window, and move the peer to the path that shares least
            if sent > self.flows[peer].cut {
                let next = self.choose(peer, self.msgs[msg].tried, false).0 % PATHS;
                let f = &mut self.flows[peer];
                f.cwnd = (f.cwnd.min(f.fly) / 2.).max(1.);
                (f.thresh, f.cut, f.cur) = (f.cwnd, self.now, next);
            }
            return self.send(msg, peer * PATHS + self.flows[peer].cur, false);
        }
        for n in 0..if c.fan == 2. || c.fan == 1. && tries > 1 { 2 } else { 1 } {
            let (path, held) = self.choose(peer, self.msgs[msg].tried, false);
            // Further copies go only where no queue has been reported.
            if n > 0 && (held > 0. || self.ids[path].iter().map(|&i| &self.know[i]).any(|k| k.limit > 0. && self.now - k.set < c.memory)) { break }
            self.offer(msg, path, usize::MAX);
            self.msgs[msg].tried |= 1 << (path % PATHS);
        }
    }
    fn pump(&mut self, peer: usize) {
        while let Some(&m) = self.flows[peer].queue.front() {
            let f = &mut self.flows[peer];
            if self.now - self.msgs[m].born > 1000. { f.queue.pop_front(); self.refuse(m) }
            else if f.fly < f.cwnd { f.queue.pop_front(); f.fly += 1.; let p = peer * PATHS + f.cur; self.send(m, p, false) } else { break }
        }
    }
    fn heard(&mut self, e: Ev) {
        let (w, c, now, id) = (self.w, self.c, self.now, e.id as usize);
        let Pkt { msg, path, sent, probe, .. } = self.pkts[id];
        let (peer, res, wait) = (path / PATHS, &w.paths[path].res, e.wait as f64);
        let named = if e.k == K::Down { self.kn(peer, res[e.at as usize]) } else { self.ids[path][e.at as usize] };
        if wait > c.target && c.plain == 0. {
            let k = &mut self.know[named];
            (k.wait, k.heard, k.guessed) = (wait, now, false);
            if e.k == K::Busy && e.at > 0 && res[e.at as usize] >= LINK0 { self.pkts[id].claim = (named, wait) }
            self.congested(named, sent, wait, e.share as f64);
        }
        match e.k {
            K::Bounce | K::Nack => self.lost(id, false, false),
            K::Down if self.know[named].down == 0. => {
                self.know[named].down = sent;
                let r = res[e.at as usize];
                // What left less than `age` ago is lost, and goes again at its old pace. The rest keeps its timer.
                for p in self.fly[w.peers[peer].host].clone() {
                    let k = &self.pkts[p as usize];
                    let way = &w.paths[k.path].res;
                    let Some(pos) = way.iter().position(|&x| x == r).filter(|_| k.open) else { continue };
                    let age = 2. * way[..pos].iter().map(|&r| w.delay[r] + 1.).sum::<f64>() + w.delay[r] + c.doubt + 10.;
                    let t = if c.replay == 0. { now } else { k.sent + age - 10. };
                    if t + 10. > now { self.heap.push(Ev { t: t.max(now), k: K::Timer, id: p, pos: 0, at: 1, ..e }) }
                }
            }
            K::Receipt | K::NoRoom => {
                let extra = now - sent - w.paths[path].rtt;
                if c.plain == 0. {
                    let (liar, claim) = self.pkts[id].claim; // a packet that came back sooner than a notice said it would
                    let refuted = c.refute > 0. && extra < claim - 20.;
                    if refuted { (self.know[liar].limit, self.know[liar].wait) = (0., 0.) }
                    self.evidence(path, refuted, !probe);
                    let told = 2. * self.waits(path).0;
                    let usual = &mut self.usual[w.peers[peer].host];
                    *usual = (*usual + 0.5f64.copysign(extra - told - *usual)).clamp(0., 100.); // a running median
                    let late = extra - told > self.margin(peer);
                    for at in 1..res.len() {
                        let i = self.kn(peer, res[at]);
                        if sent >= self.know[i].down { self.know[i].down = 0. }
                        let k = &mut self.know[self.ids[path][at]];
                        k.got.add(now, c.every, 1.);
                        k.proven = k.proven.max(sent);
                        if sent >= k.down { k.down = 0. }
                        if !late { k.slow = 0.; if k.guessed { k.wait = 0. } }
                    }
                    if late { self.late(path, sent, Some(extra)) }
                }
                if std::mem::take(&mut self.pkts[id].open) && !probe && !self.pkts[id].gone { self.msgs[msg].out -= 1 }
                let m = &mut self.msgs[msg];
                if probe || m.done || now > m.born + DEADLINE { return }
                if e.k == K::NoRoom { self.refuse(msg) } else { m.done = true }
                if c.plain > 0. {
                    let f = &mut self.flows[peer];
                    f.var += ((extra - f.srtt).abs() - f.var) / 4.;
                    f.srtt += (extra - f.srtt) / 8.;
                    if 2. * f.fly >= f.cwnd { f.cwnd += if f.cwnd < f.thresh { 1. } else { 1. / f.cwnd } }
                    f.fly -= 1.;
                    self.pump(peer);
                }
            }
            _ => {}
        }
    }

    // ---------- Scenarios ----------
    fn cut(&mut self, r: usize, t: f64) {
        let (l, c) = (self.w.delay[r], self.c);
        for r in [r, r ^ 1] { // cut half way along: each end hears silence half a delay later
            self.res[r].dead = t;
            if c.doubt > 0. { self.at(t + l / 2. + c.doubt, K::Doubt, r) }
            if c.arq > 0. { self.at(t + 1.5 * l + 10., K::Doubt, r) }
        }
    }
    fn pause(&mut self, node: usize, t: f64, long: f64) {
        self.heap.push(Ev { t, k: K::Pause, id: node as u32, pos: 0, at: 0, wait: long as f32, share: 1. });
        let (w, c) = (self.w, self.c);
        for r in (LINK0..w.ends.len()).filter(|&r| w.ends[r].1 == node && node < CORES) {
            let after = (if c.doubt > 0. { c.doubt } else { NEVER }).min(if c.arq > 0. { w.delay[r] + 10. } else { NEVER });
            if after < long { self.at(t + w.delay[r] + after, K::Doubt, r); self.at(t + w.delay[r] + long, K::Trust, r) }
        }
    }
    fn stage(&mut self, name: &str) {
        let w = self.w;
        let n = w.ends.len();
        let by_load = |f: &dyn Fn(usize) -> bool| { let mut v: Vec<usize> = (0..n).filter(|&r| f(r)).collect(); v.sort_by(|&a, &b| w.load[b].total_cmp(&w.load[a])); v };
        let (long, cores, hub) = (by_load(&|r| w.long(r)), by_load(&|r| r < CORES), by_load(&|r| (NODES..LINK0).contains(&r))[0] - NODES);
        let (top, trunk) = (long[0], by_load(&|r| r >= LINK0 && w.ends[r].0 < CORES && w.ends[r].1 < CORES)[0]);
        for r in 0..n {
            let (a, b) = w.ends[r];
            self.res[r].cap = if r < CORES { w.load[cores[0]] / 0.5 } else if r < NODES { (w.load[r] * 4.).max(10.) } else if r < LINK0 { 1000. }
                else if w.long(r) { w.load[top] / 0.7 } else if a.max(b) < CORES { w.load[trunk].max(w.load[top]) / 0.5 } else { w.load[a.max(b)].max(2.) };
        }
        let twins = |r: usize| -> Vec<usize> { long.iter().copied().filter(|&x| x != r && w.ends[x].0 / 4 == w.ends[r].0 / 4 && w.ends[x].1 / 4 == w.ends[r].1 / 4).collect() };
        let total = w.cum[w.cum.len() - 1];
        self.ideal = total;
        for part in name.split('+') {
            let mut lie = |r: usize, lie: Lie| for r in [r, r ^ 1] { (self.res[r].lie, self.res[r].bad) = (lie, FAULT) };
            match part {
                "calm" => {}
                "cut" => self.cut(top, FAULT),
                "midcut" => { self.cut(top, MID); if name.starts_with("links") { self.ideal -= (w.load[top] + w.load[top ^ 1]) / 1.3 / 2. * 0.6 } }
                "room2" | "room1.1" => { for r in [top, top ^ 1] { for x in twins(r) { self.res[x].cap = w.load[x] + part[4..].parse::<f64>().unwrap() * w.load[top] / 2. } } self.cut(top, FAULT) }
                "links" => { // every long link is offered twice its rate, after a leap of four times
                    for &r in &long { self.res[r].cap = (w.load[r] / 2.).max(0.25) }
                    self.watch = w.peers.iter().map(|p| p.far).collect();
                    (self.before, self.ideal) = (0.25, long.iter().map(|&r| self.res[r].cap).sum::<f64>() / 1.3);
                }
                "cpus" => { for r in 0..CORES { self.res[r].cap = w.load[r] / 2. } (self.before, self.ideal) = (0.25, total / 2.) }
                "cpu" => { self.res[cores[0]].cap = w.load[cores[0]] / 2.; self.before = 0.25 }
                "hub" | "slowapp" => {
                    let r = if part == "hub" { CORES + hub } else { NODES + hub };
                    self.res[r].cap = w.load[r] / 2.;
                    self.watch = w.peers.iter().map(|p| p.dst == hub).collect();
                    (self.before, self.ideal) = (0.25, w.load[NODES + hub] / 2.);
                }
                "thin" => { // sixty hosts share lines that carry 100 messages a second each
                    let lines: Vec<usize> = (LINK0..n).filter(|&r| w.ends[r].1 == CORES + hub).collect();
                    for &r in &lines { self.res[r].cap = 0.1 + if hub < HOSTS { 0.1 } else { 0. } }
                    self.watch = w.peers.iter().map(|p| p.dst == hub).collect();
                    (self.before, self.ideal) = (0.1, 0.1 * lines.len() as f64);
                }
                "leap" => self.before = 0.25,
                "hostile1" => lie(top, Lie::Drops(0.25)),
                "hostile3" => { lie(top, Lie::Drops(1.)); lie(twins(top)[0], Lie::Drops(0.5)); lie(trunk, Lie::Drops(0.25)) }
                "sly" => lie(top, Lie::Sly),
                "loud" => lie(top, Lie::Loud),
                "mute" => { lie(top, Lie::Mute); self.res[top].cap = w.load[top] / 2.; self.before = 0.25 }
                "frames" | "delays" => { lie(top, if part == "frames" { Lie::Frames } else { Lie::Delays }); (self.liar, self.liar2) = w.ends[top] }
                "noise" => for r in LINK0..n { self.res[r].noise = 0.01 },
                "jitter" => self.jitter = 16.,
                "longer" => for r in twins(top).into_iter().chain([top]) { self.res[r].longer = 150. },
                "shallow" => self.deep = 50.,
                "stock" => for r in 0..n { self.res[r].stock = r < CORES || r >= LINK0 },
                "pauserouter" => self.pause(cores[0], FAULT, 300.),
                "pausehost" => self.pause(CORES + hub, FAULT, 300.),
                "stalls" => for node in 0..NODES { // every router and host loses its core for 20 to 100 ms, every 2 s
                    let mut t = 500.;
                    loop { t += 100. + 1900. * self.g.exp(); if t > END { break } let d = 20. + 80. * self.g.f(); self.pause(node, t, d) }
                },
                "carrier" => for &r in &long { if r % 2 == 0 && ((r - LINK0) / 2) % 3 == ((top - LINK0) / 2) % 3 { self.cut(r, FAULT) } }, // a third of the long links
                _ => panic!("no scenario {part}"),
            }
        }
    }
    fn run(w: &'a World, c: Cfg, name: &str, seed: u64) -> Out {
        let n = w.ends.len();
        let res = Res { dead: NEVER, bad: NEVER, recent: vec![(0., 0); HOSTS], ..Default::default() };
        let flows = w.peers.iter().enumerate().map(|(i, p)| Flow { cwnd: 10f64.max(2. * p.rate * w.paths[i * PATHS].rtt), thresh: NEVER, ..Default::default() }).collect();
        let mut s = Sim { w, c, g: Rng(seed), now: 0., heap: BinaryHeap::new(), res: vec![res; n], know: vec![Know::default(); HOSTS * n],
            alone: vec![0.; if c.share > 0. { 0 } else { w.peers.len() * n }], msgs: vec![], pkts: vec![], flows, fly: vec![VecDeque::new(); HOSTS], usual: vec![0.; HOSTS], slowest: (0., 0), deep: DEEP, before: 1., jitter: 2.,
            watch: vec![true; w.peers.len()], ideal: 0., delays: vec![], struck: vec![], ids: vec![], liar: usize::MAX, liar2: 0, o: Out::default(), series: vec![[0.; 6]; 400] };
        let mut seen = std::collections::HashMap::new();
        for (i, p) in w.paths.iter().enumerate() {
            let ids = (0..p.res.len()).map(|at| {
                let r = p.res[at];
                let mut before: Vec<usize> = p.res[..=at].iter().copied().filter(|&x| x < NODES).collect();
                before.sort();
                if c.scope == 0. || at + 2 >= p.res.len() { before.clear() } // receipts are sealed
                let plain = s.kn(i / PATHS, r);
                *seen.entry((plain, before)).or_insert_with(|| if c.scope == 0. { plain } else { s.know.push(Know::default()); s.know.len() - 1 })
            }).collect();
            s.ids.push(ids);
        }
        s.o.records = (seen.len() / HOSTS) as f64;
        s.stage(name);
        s.at(0., K::Gen, 0);
        let (total, mut load) = (w.cum[w.cum.len() - 1], Rng(seed + 99));
        while let Some(e) = s.heap.pop() {
            s.now = e.t;
            let id = e.id as usize;
            match e.k {
                K::Gen => {
                    let x = load.f() * total;
                    s.msgs.push(Msg { peer: w.cum.partition_point(|&c| c < x), born: s.now, tried: 0, tries: 0, out: 0, arrived: false, done: false });
                    s.struck.push(false);
                    s.submit(s.msgs.len() - 1);
                    if s.now < END { s.at(s.now + load.exp() / total / if s.now < FAULT { s.before } else { 1. }, K::Gen, 0) }
                }
                K::Wake => s.wake(id),
                K::Timer if s.pkts[id].open => s.timer(e),
                K::Timer => {}
                K::Doubt => s.doubt(id),
                K::Trust => s.res[id].doubted &= s.res[id].dead < s.now,
                K::Pause => s.res[id].busy = s.res[id].busy.max(s.now) + e.wait as f64,
                _ if e.pos == 255 => s.heard(e),
                _ => s.hop(e),
            }
        }
        let offered = s.msgs.iter().filter(|m| m.born > FAULT).count() as f64;
        let waiting: usize = s.flows.iter().map(|f| f.queue.len()).sum();
        s.delays.sort_by(f32::total_cmp);
        if c.trace > 0. { for p in s.pkts.iter().filter(|p| p.msg == s.slowest.1 && !p.probe) {
            println!("slowest {:.0} ms: born {:.0} sent {:.0} rtt {:.0} {:?}", s.slowest.0, s.msgs[p.msg].born, p.sent, w.paths[p.path].rtt, w.paths[p.path].res.iter().map(|&r| if s.res[r].dead < NEVER { -(r as i32) } else { r as i32 }).collect::<Vec<_>>());
        } }
        if c.trace > 1. { for (i, x) in s.series[8..75].iter().enumerate() { println!("{:5} got {:5} refused {:5} extra {:5} dropped {:5} new {:5} worst {:5.0}", i * 100 + 800, x[0], x[1], x[2], x[3], x[4], x[5]) } }
        let (d, o) = (&s.delays, &s.o);
        Out { worst: d[d.len() - 1] as f64, p99: d[d.len() * 99 / 100] as f64, mean: d.iter().map(|&x| x as f64).sum::<f64>() / d.len() as f64,
            stay: s.flows.iter().filter(|f| f.stayed).count() as f64,
            unknown: (s.msgs.iter().filter(|m| !m.done).count() - waiting) as f64, refused: o.refused + waiting as f64, copies: o.copies / (offered - o.refused),
            good: 100. * o.good / (s.ideal * (END - FAULT - 1000.)), notes: o.notes / offered, ..o.clone() }
    }
}

fn main() {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let (from, to) = args[0].split_once("..").map(|(a, b)| (a.parse::<u64>().unwrap(), b.parse::<u64>().unwrap())).unwrap();
    let (names, variants, seeds): (Vec<&str>, _, Vec<u64>) = (args[1].split(',').collect(), &args[2..], (from..=to).collect());
    let worlds: Vec<[std::sync::OnceLock<World>; 2]> = seeds.iter().map(|_| Default::default()).collect();
    let (next, outs) = (AtomicUsize::new(0), Mutex::new(vec![Out::default(); names.len() * variants.len() * seeds.len()]));
    std::thread::scope(|t| for _ in 0..std::thread::available_parallelism().unwrap().get() { t.spawn(|| loop {
        let j = next.fetch_add(1, Relaxed);
        let (s, v, Some(name)) = (j % seeds.len(), j / seeds.len() % variants.len(), names.get(j / seeds.len() / variants.len())) else { break };
        let direct = name.contains("room") || name.contains("longer");
        let out = Sim::run(worlds[s][direct as usize].get_or_init(|| World::new(seeds[s], direct)), Cfg::parse(&variants[v]), name, seeds[s]);
        outs.lock().unwrap()[j] = out;
    }); });
    println!("worst, hit, last, floor: mean over seeds of each run's maximum; max: the worst seed. Other columns are means.");
    println!("{:20} {:30} {:>5} {:>5} {:>5} {:>5} {:>4} {:>4} {:>5} {:>5} {:>7} {:>6} {:>6} {:>5} {:>5} wronged records", "scenario", "variant", "worst", "max", "hit", "floor", "p99", "mean", "last", "stay", "refused", "unkn", "copies", "good%", "notes");
    for (j, runs) in outs.lock().unwrap().chunks(seeds.len()).enumerate() {
        let m = |f: fn(&Out) -> f64| runs.iter().map(f).sum::<f64>() / runs.len() as f64;
        println!("{:20} {:30} {:5.0} {:5.0} {:5.0} {:5.0} {:4.0} {:4.0} {:5.0} {:5.1} {:7.0} {:6.0} {:6.3} {:5.0} {:5.3} {:7.0} {:7.0}", names[j / variants.len()], variants[j % variants.len()],
            m(|o| o.worst), runs.iter().map(|o| o.worst).fold(0., f64::max), m(|o| o.hit), m(|o| o.floor), m(|o| o.p99), m(|o| o.mean), m(|o| o.last), m(|o| o.stay), m(|o| o.refused), m(|o| o.unknown), m(|o| o.copies), m(|o| o.good), m(|o| o.notes), m(|o| o.wronged), m(|o| o.records));
    }
}
