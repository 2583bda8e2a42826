//! The report as one page that needs no other file.

use super::text::{PROMISES, held_text, verdict};
use super::{Report, chart};
use crate::page::Page;

impl Report {
    /// The page.
    pub fn html(&self) -> String {
        let (class, headline) = match self.promises.held() {
            true if self.missing.is_some() => ("unsure", held_text(&self.messages.counts)),
            true => ("held", held_text(&self.messages.counts)),
            false => ("BROKEN", "A promise was broken".to_owned()),
        };
        let summary = self.summary().into_iter();
        let summary: String =
            summary.map(|(label, text)| format!("<tr><th>{label}<td>{}", escaped(&text))).collect();
        let line = &self.timeline;
        let failed: Vec<_> =
            line.failed.iter().map(|n| *n as f64 * 1000.0 / line.step_ms).collect();
        let delays = [("longest", &line.max_delay_ms[..]), ("main", &line.mean_delay_ms)];
        let rates = [("failed", &failed[..]), ("main", &line.delivered_per_s)];
        let stories = self.slowest.iter().chain(&self.failed).map(|story| story.to_string());
        let map = self.map.html();
        let body = format!(
            r#"<main>
<p class="quiet">Tessa lab report</p>
<h1 class="{class}">{headline}</h1>
<table class="summary">{summary}</table>
{remarks}
<h2>Promises</h2>
<table class="promises">{promises}</table>
<h2>Delay</h2>
<p class="quiet">In milliseconds, by when messages were due, in steps of {step} ms:
<b class="longest">the longest</b> and <b class="main">the mean</b>. Numbers mark the events.</p>
{delays}
<h2>Throughput</h2>
<p class="quiet">Messages a second: <b class="main">delivered</b>, and
<b class="failed">refused or of unknown outcome</b>.</p>
{rates}
{events}
{machines}
<h2>Where the time went</h2>
<pre>{time}</pre>
{map}
<details><summary>The slowest messages, and the first that failed</summary><pre>{stories}</pre></details>
</main>"#,
            remarks = list(&self.remarks),
            promises = self.promise_rows(),
            step = line.step_ms,
            delays = chart::svg(line, &delays, &self.events),
            rates = chart::svg(line, &rates, &self.events),
            events = self.event_list(),
            machines = String::from_iter(
                self.machine_tables().map(|it| format!("<pre>{}</pre>", escaped(&it)))
            ),
            time = escaped(&self.time.text()),
            stories = escaped(&stories.collect::<Vec<_>>().join("\n\n")),
        );
        let (title, style) =
            (&format!("Tessa lab: {headline}"), include_str!("../../web/report.css"));
        let script = if map.is_empty() { "" } else { include_str!("../../web/report.js") };
        Page { title, style, body: &body, scripts: &[script] }.html()
    }

    fn promise_rows(&self) -> String {
        let rows = self.promises.all().into_iter().zip(PROMISES).map(|((name, tally), meaning)| {
            let (word, checks) = verdict(tally, &self.messages.counts);
            let examples = list(&tally.examples);
            format!(r#"<tr><td class="{word}">{word}<td>{meaning}{examples}<td><code>{name}</code><td class="quiet">{checks}"#)
        });
        rows.collect()
    }

    fn event_list(&self) -> String {
        let items = self
            .events
            .iter()
            .map(|e| format!("<li><b>{}</b>{}", escaped(&e.title()), list(&e.findings())));
        let items: String = items.collect();
        if items.is_empty() { items } else { format!("<h2>Events</h2><ol>{items}</ol>") }
    }
}

fn list(items: &[String]) -> String {
    let items: String = items.iter().map(|item| format!("<li>{}", escaped(item))).collect();
    if items.is_empty() { items } else { format!("<ul>{items}</ul>") }
}

/// Text that stays text between tags.
fn escaped(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}
