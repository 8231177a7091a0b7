//! Just enough SVG and HTML. Colours and fonts are classes in `style.css`.

use std::fmt::Display;

/// A picture that scales to the width that it is given.
pub(super) struct Svg(String);

impl Svg {
    pub(super) fn new(width: f64, height: f64, label: &str) -> Self {
        Self(format!(r#"<svg viewBox="0 0 {width} {height}" role="img" aria-label="{label}">"#))
    }

    pub(super) fn line(&mut self, class: &str, (x1, y1): (f64, f64), (x2, y2): (f64, f64)) {
        self.path(class, &format!("M{x1:.1} {y1:.1}L{x2:.1} {y2:.1}"));
    }

    pub(super) fn path(&mut self, class: &str, steps: &str) {
        self.0 += &format!(r#"<path class="{class}" d="{steps}"/>"#);
    }

    pub(super) fn dot(&mut self, class: &str, (x, y): (f64, f64), radius: f64) {
        self.0 += &format!(r#"<circle class="{class}" cx="{x:.1}" cy="{y:.1}" r="{radius:.1}"/>"#);
    }

    pub(super) fn text(&mut self, class: &str, (x, y): (f64, f64), text: impl Display) {
        self.0 += &format!(r#"<text class="{class}" x="{x:.1}" y="{y:.1}">{text}</text>"#);
    }

    pub(super) fn finish(self) -> String {
        self.0 + "</svg>"
    }
}

/// Makes text from the records safe to put in a page.
pub(super) fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;").replace('"', "&quot;")
}

/// A key to the colours, from pairs of a class and a name.
pub(super) fn legend<'a>(keys: impl IntoIterator<Item = (&'a str, &'a str)>) -> String {
    let key = |(class, name)| format!(r#"<span><i class="{class}"></i>{name}</span>"#);
    format!(r#"<p class="legend">{}</p>"#, keys.into_iter().map(key).collect::<String>())
}

/// A time in seconds, where `None` is never.
pub(super) fn seconds(time_ms: Option<i64>) -> String {
    time_ms.map_or("∞".into(), |time_ms| format!("{:.2} s", time_ms as f64 / 1000.0))
}

/// A count with its thousands set apart.
pub(super) fn count(number: impl Into<u64>) -> String {
    match number.into() {
        small @ 0..1000 => small.to_string(),
        large => format!("{},{:03}", count(large / 1000), large % 1000),
    }
}

/// An amount of bytes, in a unit that suits it.
pub(super) fn bytes(amount: u64) -> String {
    match amount {
        0..1000 => format!("{amount} B"),
        1000..1_000_000 => format!("{:.0} kB", amount as f64 / 1e3),
        _ => format!("{:.2} MB", amount as f64 / 1e6),
    }
}
