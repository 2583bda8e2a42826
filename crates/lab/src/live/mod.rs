//! The live map: one page on loopback that shows a lab while it runs, and plays faults in it.
//!
//! ```text
//!                      ┌─ the fault table and the keeper: what has been broken
//! page <─> server <────┼─ survey: what the routers count, and what they have noticed
//!                      └─ flow: messages between the two members that were picked
//! ```

mod flow;
mod server;
mod survey;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, TcpListener};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use self::flow::Flow;
use self::survey::Survey;
use crate::emulate::FaultTable;
use crate::events;
use crate::keeper::State;
use crate::launch::Lab;
use crate::scenario::Event;

/// The page's address is taken before the lab starts, so that a port in use costs no wait.
pub struct Door(TcpListener);

/// The page's view of a lab. Its threads end with the process.
pub struct Live {
    lab: Lab,
    faults: FaultTable,
    /// What a request must show. Only the page's address has it.
    token: String,
    url: String,
    began: Instant,
    /// When a page last asked.
    watched: Mutex<Option<Instant>>,
    survey: Mutex<Survey>,
    flow: Mutex<Option<Flow>>,
}

/// How things stand. `web/live.js` reads it.
#[derive(Serialize)]
struct Standing {
    now: f64,
    #[serde(flatten)]
    survey: Survey,
    played: BTreeMap<usize, &'static str>,
    ailing: BTreeMap<usize, String>,
    flow: Option<flow::Seen>,
}

impl Door {
    /// With port 0, any that is free.
    pub fn open(port: u16) -> Result<Door> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port));
        listener.map(Door).with_context(|| format!("cannot serve the map at port {port}"))
    }

    /// Serves the map of the lab that is up in `dir`.
    pub fn serve(self, dir: &Path) -> Result<Arc<Live>> {
        let (lab, mut secret) = (Lab::attach(dir)?, [0; 16]);
        ensure!(!lab.layout.is_plan(), "--ui shows only a lab on one machine");
        aws_lc_rs::rand::fill(&mut secret).expect("the system has a random source");
        let token = hex::encode(secret);
        let live = Arc::new(Live {
            faults: FaultTable::open(&lab.dir.faults())?,
            lab,
            url: format!("http://{}/#{token}", self.0.local_addr()?),
            token,
            began: Instant::now(),
            watched: Mutex::default(),
            survey: Mutex::default(),
            flow: Mutex::default(),
        });
        server::start(self.0, live.clone())?;
        let surveyed = live.clone();
        thread::Builder::new().name("survey".into()).spawn(move || survey::keep_up(&surveyed))?;
        Ok(live)
    }
}

impl Live {
    /// What to open in a browser. Whoever has it can play faults.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// Returns once a page has been opened.
    pub fn await_page(&self) -> Result<()> {
        while lock(&self.watched).is_none() {
            self.lab.keeper.status()?;
            thread::sleep(Duration::from_millis(100));
        }
        Ok(())
    }

    /// Returns once the lab has been stopped.
    pub fn await_end(&self) {
        while self.lab.keeper.status().is_ok() {
            thread::sleep(Duration::from_millis(250));
        }
    }

    fn standing(&self) -> Result<Standing> {
        *lock(&self.watched) = Some(Instant::now());
        let (layout, mut ailing) = (&self.lab.layout, BTreeMap::<usize, Vec<String>>::new());
        let states = self.lab.keeper.status()?.nodes;
        for (index, (node, state)) in layout.nodes.iter().zip(states).enumerate() {
            let how = match state {
                State::Killed | State::Died(_) => "dead",
                State::Paused(_) => "paused",
                _ if self.faults.is_isolated(index) => "isolated",
                _ => continue,
            };
            let member = layout.topology.networks.iter().position(|it| it.isd_as == node.network);
            let words = format!("{} is {how}", node.local_name());
            member.into_iter().for_each(|at| ailing.entry(at).or_default().push(words.clone()));
        }
        let played = (0..layout.topology.links.len()).filter_map(|link| {
            let ends = [2 * link, 2 * link + 1];
            let is_degraded = || ends.iter().any(|end| self.faults.degradation(*end).is_some());
            match ends.iter().any(|end| self.faults.is_cut(*end)) {
                true => Some((link, "cut")),
                false => is_degraded().then_some((link, "degraded")),
            }
        });
        Ok(Standing {
            now: self.began.elapsed().as_secs_f64(),
            survey: lock(&self.survey).clone(),
            played: played.collect(),
            ailing: ailing.into_iter().map(|(member, all)| (member, all.join(", "))).collect(),
            flow: lock(&self.flow).as_ref().map(Flow::seen),
        })
    }

    /// Plays an event as `tessa lab fault` does.
    fn play(&self, event: &str) -> Result<String> {
        events::play_now(&self.lab, &Event::parse(event, &self.lab.layout.topology)?)
    }

    /// Sends between the members at these places from now on, and no longer between the last two.
    fn follow(&self, ends: [usize; 2]) -> Result<()> {
        let flow = Flow::start(&self.lab, ends, self.began)?;
        *lock(&self.flow) = Some(flow);
        Ok(())
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
