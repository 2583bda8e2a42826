//! `tessa name show`.

use std::process::ExitCode;

use anyhow::{Result, ensure};
use serde_json::json;
use tessa_clock::Clock;
use tessa_config::Member;
use tessa_endpoint::Service;
use tessa_ops::note;
use tessa_trust::names::{Bic, Book, Name, Unresolved};

use super::{Held, Net};
use crate::commands::print;

#[derive(clap::Args)]
pub struct Args {
    /// One name, or all of one BIC [default: all].
    #[arg(value_name = "SERVICE@BIC|BIC", value_parser = parse_asked)]
    asked: Option<Asked>,
    #[command(flatten)]
    net: Net,
    /// Print JSON.
    #[arg(long)]
    json: bool,
}

#[derive(Clone)]
enum Asked {
    Name(Name),
    Bic(Bic),
}

/// A name, or a BIC that has none, and what it leads to.
type Row = (String, Result<Service, String>);

/// Exits with 1 if what was asked for leads nowhere.
pub fn run(args: &Args) -> Result<ExitCode> {
    let (pins, now) =
        (Member::load(&args.net.dir)?.settings.pinned_bics, Clock::system().now().wall);
    let (mut held, dir) = (Held::new(args.net.installed(now)?), args.net.dir.display());
    ensure!(held.trust.domains().next().is_some(), "{dir}/certs has no TRC to verify names with");
    let answers = held.learn(&args.net)?;
    let failures = answers.failures();
    ensure!(!answers.given.is_empty(), "no replica has told its names: {failures}");
    if !answers.is_majority() {
        note!("no majority of the replicas has answered, so this may be out of date: {failures}");
    }
    let book = Book::new(&held.table, &pins, &held.trust, now);
    let rows = match &args.asked {
        Some(Asked::Name(name)) => vec![row(&book, name)],
        Some(Asked::Bic(bic)) => rows_of(&book, *bic),
        None => book.bics().flat_map(|bic| rows_of(&book, bic)).collect(),
    };
    print(&match args.json {
        true => format!("{}\n", json!({ "names": Vec::from_iter(rows.iter().map(as_json)) })),
        false => rows.iter().map(as_text).collect(),
    })?;
    Ok(u8::from(args.asked.is_some() && rows.iter().any(|it| it.1.is_err())).into())
}

fn row(book: &Book, name: &Name) -> Row {
    (name.to_string(), book.resolve(name).map(Service::from).map_err(|why| why.to_string()))
}

fn rows_of(book: &Book, bic: Bic) -> Vec<Row> {
    let owner = book.owner(bic);
    let names = owner.iter().flat_map(|&it| book.listed_by(it)).filter(|name| name.bic == bic);
    let rows = Vec::from_iter(names.map(|name| row(book, name)));
    if !rows.is_empty() {
        return rows;
    }
    let idle = |owner| format!("it is given to {owner}, which publishes no service under it");
    vec![(bic.to_string(), Err(owner.as_ref().map_or_else(Unresolved::to_string, idle)))]
}

/// A name's line is what `tessa name publish` takes.
fn as_text((name, found): &Row) -> String {
    match found {
        Ok(service) => {
            let instances = service.instances().map(|(to, weight)| format!(" {to}={weight}"));
            format!("{name}{}\n", String::from_iter(instances))
        }
        Err(why) => format!("{name}: {why}\n"),
    }
}

fn as_json((name, found): &Row) -> serde_json::Value {
    match found {
        Ok(service) => {
            let each = service
                .instances()
                .map(|(to, weight)| json!({ "address": to.to_string(), "weight": weight }));
            json!({ "name": name, "member": service.member(), "instances": Vec::from_iter(each) })
        }
        Err(why) => json!({ "name": name, "reason": why }),
    }
}

fn parse_asked(text: &str) -> Result<Asked> {
    Ok(if text.contains('@') { Asked::Name(text.parse()?) } else { Asked::Bic(text.parse()?) })
}
