//! Shows how far a step has come: a bar on a terminal, and a line now and then in a log.

use std::io::IsTerminal;
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressStyle};

const LINE_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) struct Meter {
    bar: ProgressBar,
    last_line_at: Instant,
}

impl Meter {
    pub fn new(step: &'static str, length: u64) -> Self {
        let style = ProgressStyle::with_template("{prefix:<12}{bar:24} {elapsed:>4}  {wide_msg}");
        let bar = ProgressBar::new(length).with_prefix(step);
        Self { bar: bar.with_style(style.expect("a sound template")), last_line_at: Instant::now() }
    }

    pub fn show(&mut self, position: u64, message: String) {
        if !std::io::stderr().is_terminal() && self.last_line_at.elapsed() >= LINE_INTERVAL {
            self.last_line_at = Instant::now();
            eprintln!("{:<12}{:>3} s  {message}", self.bar.prefix(), self.bar.elapsed().as_secs());
        }
        self.bar.set_position(position);
        self.bar.set_message(message);
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}
