//! A figure over time, as SVG, with the events marked.

use super::text::grouped;
use super::{EventReport, Timeline};

const WIDTH: f64 = 900.0;
const HEIGHT: f64 = 220.0;
const LEFT: f64 = 70.0;
const RIGHT: f64 = WIDTH - 16.0;
const TOP: f64 = 26.0;
const BOTTOM: f64 = HEIGHT - 26.0;

/// Draws each series, which has a value for each step, as a line of its class.
pub(super) fn svg(
    timeline: &Timeline,
    series: &[(&str, &[f64])],
    events: &[EventReport],
) -> String {
    let step_s = timeline.step_ms / 1000.0;
    let length_s = (timeline.failed.len() as f64 * step_s).max(1.0);
    let highest = series.iter().flat_map(|(_, values)| *values).fold(1.0, |max, v| v.max(max));
    let (y_step, x_step) = (round_step(highest / 4.0), round_step(length_s / 10.0));
    let top = (highest / y_step).ceil() * y_step;
    let x = |seconds: f64| LEFT + (RIGHT - LEFT) * (seconds / length_s).min(1.0);
    let y = |value: f64| BOTTOM - (BOTTOM - TOP) * value / top;

    let mut svg = format!(r#"<svg viewBox="0 0 {WIDTH} {HEIGHT}" role="img">"#);
    let mut free_from = 0.0;
    for (number, event) in (1..).zip(events) {
        let (from, to) = (x(event.at_s), x(event.at_s + event.for_s.unwrap_or(0.0)));
        svg += &format!(
            r#"<rect class="during" x="{from:.1}" y="{TOP}" width="{:.1}" height="{}"/>"#,
            to - from,
            BOTTOM - TOP
        );
        svg += &format!(
            r#"<line class="event" x1="{from:.1}" x2="{from:.1}" y1="{}" y2="{BOTTOM}"/>"#,
            TOP - 4.0
        );
        // Events at nearly the same time get their numbers side by side.
        let at = from.max(free_from);
        svg += &format!(
            r#"<text class="name" x="{at:.1}" y="{}" text-anchor="middle">{number}</text>"#,
            TOP - 9.0
        );
        free_from = if events.get(number).is_some_and(|next| next.at_s >= event.at_s) {
            at + 15.0
        } else {
            0.0
        };
    }
    for value in (0..=(top / y_step).round() as u64).map(|n| n as f64 * y_step) {
        let (at, label) = (y(value), grouped(value as u64));
        svg +=
            &format!(r#"<line class="grid" x1="{LEFT}" x2="{RIGHT}" y1="{at:.1}" y2="{at:.1}"/>"#);
        svg += &format!(
            r#"<text x="{}" y="{:.1}" text-anchor="end">{label}</text>"#,
            LEFT - 8.0,
            at + 4.0
        );
    }
    for seconds in (0..=(length_s / x_step + 1e-6) as u64).map(|n| n as f64 * x_step) {
        svg += &format!(
            r#"<text x="{:.1}" y="{}" text-anchor="middle">{seconds} s</text>"#,
            x(seconds),
            HEIGHT - 8.0
        );
    }
    for (class, values) in series {
        let point = |(step, value): (usize, &f64)| {
            format!("{:.1},{:.1} ", x((step as f64 + 0.5) * step_s), y(*value))
        };
        let points: String = values.iter().enumerate().map(point).collect();
        svg += &format!(r#"<polyline class="{class}" points="{points}"/>"#);
    }
    svg + "</svg>"
}

/// The smallest of 1, 2, 5, 10, 20, 50 and so on that is at least `rough`.
fn round_step(rough: f64) -> f64 {
    let decade = 10f64.powf(rough.max(1.0).log10().floor());
    [1.0, 2.0, 5.0]
        .into_iter()
        .map(|n| n * decade)
        .find(|step| *step >= rough)
        .unwrap_or(10.0 * decade)
}
