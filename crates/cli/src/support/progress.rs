//! Progress on standard error: a bar at a terminal, and an occasional line in a log.

use indicatif::{ProgressBar, ProgressStyle};
use std::time::{Duration, Instant};

const LINE_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct Progress {
    bar: ProgressBar,
    last_line: Option<Instant>,
}

impl Progress {
    pub(crate) fn new() -> Progress {
        let style = ProgressStyle::with_template("{elapsed:>4} [{bar:30}] {wide_msg}");
        let style = style.expect("the template is constant").progress_chars("=> ");
        let bar = ProgressBar::new(1).with_style(style);
        bar.enable_steady_tick(Duration::from_millis(500));
        Progress { bar, last_line: None }
    }

    /// The bar's length is the most work that ever remained.
    pub(crate) fn report(&mut self, remaining: u64, message: String) {
        let length = self.bar.length().unwrap_or_default().max(remaining);
        self.bar.set_length(length);
        self.bar.set_position(length - remaining);
        if self.bar.is_hidden() && self.last_line.is_none_or(|at| at.elapsed() >= LINE_INTERVAL) {
            self.last_line = Some(Instant::now());
            eprintln!("{message}");
        }
        self.bar.set_message(message);
    }

    pub(crate) fn seconds(&self) -> f64 {
        self.bar.elapsed().as_secs_f64()
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}
