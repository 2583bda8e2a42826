//! `tessa lab run`, `plan`, `report` and `check`: playing a scenario on one machine or on many.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use tessa_clock::Wall;
use tessa_lab::Scenario;
use tessa_lab::launch::Progress;
use tessa_lab::plan::Fleet;
use tessa_lab::remote::{self, Machines};
use tessa_lab::report::{self, Part, Report};
use tessa_lab::run::Options;

use super::{Dir, Ui, UnderlayArgs, workloads};

#[derive(clap::Args)]
pub struct RunArgs {
    /// A file, or a workload from `tessa lab list`. Without one: a built-in scenario that fits two cores.
    scenario: Option<PathBuf>,
    /// The lab's folder, kept afterwards. A lab that is up there is used and left up.
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    #[command(flatten)]
    output: Output,
    /// Write what clients sent and got back, one JSON object a line.
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    #[command(flatten)]
    changes: Changes,
    #[command(flatten)]
    underlay: UnderlayArgs,
    #[command(flatten)]
    ui: Ui,
    /// Start even if the lab is not expected to fit this machine's memory.
    #[arg(long)]
    ignore_memory: bool,
    /// Leave out the harm to machines, and report as if it had been done.
    #[arg(long, conflicts_with = "machine")]
    control: bool,
    /// Play it on the machines that FILE lists, one a line. They are reached by ssh.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["machine", "dir", "history", "control", "ignore_memory", "ui"])]
    machines: Option<PathBuf>,
    /// Replaces ~/.ssh/config for those.
    #[arg(long, value_name = "FILE", requires = "machines")]
    ssh_config: Option<PathBuf>,
    /// Play this machine's share of the plan in DIR, and write its part to the --report file.
    #[arg(long, value_name = "NAME", requires_all = ["dir", "report"], conflicts_with_all = ["seed", "html", "time", "ui"])]
    machine: Option<String>,
    /// Time 0 on every machine, whether or not all are there and ready [default: when they are].
    #[arg(long, value_name = "UNIX_TIME", requires = "machine", value_parser = at_least_0)]
    start_at: Option<f64>,
}

#[derive(clap::Args)]
pub struct PlanArgs {
    /// A file, or a workload from `tessa lab list`.
    scenario: PathBuf,
    /// Host names or addresses.
    #[arg(long, value_name = "A,B,…", value_delimiter = ',', required = true)]
    machines: Vec<String>,
    /// How many cores each machine has, or one number for all [default: 4].
    #[arg(long, value_name = "8,2,…", value_delimiter = ',')]
    cores: Vec<u16>,
    /// How fast each machine's cores and line are, in any unit, if they are not alike.
    #[arg(long, value_name = "1,0.6,…", value_delimiter = ',')]
    speeds: Vec<f64>,
    /// Where each machine stands. The heaviest traffic is kept within a site.
    #[arg(long, value_name = "EAST,WEST,…", value_delimiter = ',')]
    sites: Vec<String>,
    #[command(flatten)]
    dir: Dir,
    #[command(flatten)]
    changes: Changes,
    #[command(flatten)]
    underlay: UnderlayArgs,
}

#[derive(clap::Args)]
pub struct ReportArgs {
    /// What each machine wrote with --report. Without one, the report covers the rest.
    #[arg(value_name = "PART", required = true)]
    parts: Vec<PathBuf>,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Args)]
struct Changes {
    /// Replaces the scenario's load.messages_per_s; with load.scale_flows, its total rate.
    #[arg(long, value_name = "N", value_parser = at_least_0)]
    rate: Option<f64>,
    /// Replaces the scenario's seed.
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
}

#[derive(clap::Args)]
struct Output {
    /// Write the report as JSON.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Write it as one self-contained page, with charts.
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Also print where the time went: that of processes, of hosts in each phase, and of messages.
    #[arg(long)]
    time: bool,
}

pub fn run(args: RunArgs) -> Result<ExitCode> {
    let progress = Progress::start();
    let origin = args.scenario.as_deref().map(workloads::find).transpose()?;
    let scenario = origin.map(|origin| origin.scenario()).transpose()?;
    for path in [&args.output.report, &args.output.html, &args.history].into_iter().flatten() {
        check_writable(path)?;
    }
    if let Some(list) = &args.machines {
        let (machines, config) = (Machines::read(list)?, args.ssh_config.as_deref());
        let mut scenario = scenario.unwrap_or_else(Scenario::built_in);
        scenario.replace(args.changes.rate, args.changes.seed);
        let underlay = args.underlay.underlay().unwrap_or_default();
        let parts = remote::run(&scenario, &machines, underlay, config, &progress)?;
        return conclude(parts, &args.output);
    }
    let time_0 = args.start_at.map(|seconds| Wall((seconds * 1e9) as u64));
    let share = args.machine.map(|name| (name, time_0));
    let part_file = args.output.report.as_ref().filter(|_| share.is_some());
    let options = Options {
        scenario,
        dir: args.dir,
        messages_per_s: args.changes.rate,
        seed: args.changes.seed,
        underlay: args.underlay.underlay(),
        ignore_memory: args.ignore_memory,
        control: args.control,
        history: args.history,
        ui: args.ui.open()?,
        share,
    };
    let part = tessa_lab::run::run(options, &progress)?;
    let Some(path) = part_file else { return conclude(vec![part], &args.output) };
    part.save(path)?;
    writeln!(
        tessa_ops::stdout(),
        "This machine's part is in {0}, beside {0}.ledgers; merge all with `tessa lab report`.",
        path.display()
    )?;
    Ok(ExitCode::SUCCESS)
}

pub fn plan(args: PlanArgs) -> Result<()> {
    let mut scenario = workloads::find(&args.scenario)?.scenario()?;
    scenario.replace(args.changes.rate, args.changes.seed);
    let underlay = args.underlay.underlay().unwrap_or_default();
    let fleet =
        Fleet { names: args.machines, cores: args.cores, speeds: args.speeds, sites: args.sites };
    let plan = tessa_lab::plan::write(&scenario, &fleet, underlay, &args.dir.path)?;
    Ok(write!(tessa_ops::stdout(), "{plan}")?)
}

pub fn report(args: ReportArgs) -> Result<ExitCode> {
    conclude(args.parts.iter().map(|path| Part::load(path)).collect::<Result<_>>()?, &args.output)
}

pub fn check(histories: &[PathBuf]) -> Result<ExitCode> {
    let verdict = report::check_histories(histories)?;
    write!(tessa_ops::stdout(), "{}", report::promises_text(&verdict.promises, &verdict.messages))?;
    Ok(if verdict.held() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn conclude(parts: Vec<Part>, output: &Output) -> Result<ExitCode> {
    let report = Report::merge(parts)?;
    if let Some(path) = &output.report {
        report.save(path)?;
    }
    if let Some(path) = &output.html {
        fs::write(path, report.html())
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    if output.time {
        write!(tessa_ops::stdout(), "\n{}", report.time.text())?;
    }
    write!(tessa_ops::stdout(), "\n{report}")?;
    Ok(if report.promises_held { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// A run is too long to lose to a mistyped folder.
fn check_writable(path: &Path) -> Result<()> {
    let check = || {
        let existed = path.exists();
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        File::options().create(true).append(true).open(path)?;
        if existed { Ok(()) } else { fs::remove_file(path) }
    };
    check().with_context(|| format!("cannot write {}", path.display()))
}

fn at_least_0(text: &str) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number: &f64| number.is_finite() && *number >= 0.0);
    number.ok_or_else(|| "give a number that is 0 or more".to_owned())
}
