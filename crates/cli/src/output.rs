//! What a command prints, and how it exits.

use std::error::Error;
use std::fmt::Display;
use std::io::{self, Write};
use std::process::ExitCode;

use serde::Serialize;
use serde_json::json;
use tidewater_client::{OutboxError, ReadError};
use tidewater_protocol::{Outcome, Timestamp};

use crate::commands::currency::Unnamed;

const UNREACHABLE: &str = "too few validators answer; `tidewater status` shows which are up. \
    If all that are known have left, give a present one with --seed";

/// The exit codes. Scripts may rely on them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Success = 0,
    Error = 1,
    WrongArguments = 2,
    Rejected = 3,
    Expired = 4,
    Refused = 5,
    Unknown = 6,
    Forged = 7,
    HoldEnded = 8,
    TooLate = 9,
}

impl Ending {
    pub const HELP: &str = "\
Exit codes:
  0  done; for a transfer, applied
  1  an error
  2  wrong arguments
  3  rejected: in the log, and moved nothing
  4  expired: this order never took effect; use the same reference again
  5  refused: correct the cause, and use the same reference; after `submit`, sign anew once it has expired
  6  outcome not known yet: look it up again, and do not sign anew
  7  the proof is false
  8  the hold was settled or released before, or a draft came after its expiry: `tidewater hold-status` tells which
  9  `cancel` came too late: the reference has been paid";
}

impl From<Ending> for ExitCode {
    fn from(ending: Ending) -> Self {
        Self::from(ending as u8)
    }
}

/// The context of a failure that says nothing about a reference, which an earlier run may have paid.
#[derive(Debug, derive_more::Display)]
#[display("the outcome is not known; correct this, and run the same command again")]
pub struct MayBePaid;

#[derive(Clone, Copy)]
pub struct Output {
    pub json: bool,
}

impl Output {
    /// Prints one result: as a line of JSON, or as `text`.
    pub fn show(self, value: &impl Serialize, text: impl Display) -> anyhow::Result<()> {
        let line = if self.json { serde_json::to_string(value)? } else { text.to_string() };
        Ok(writeln!(io::stdout(), "{line}")?)
    }

    /// Prints the one result of a command that has succeeded.
    pub fn done(self, value: &impl Serialize, text: impl Display) -> anyhow::Result<Ending> {
        self.show(value, text).map(|()| Ending::Success)
    }

    /// Prints what only a person needs.
    pub fn say(self, text: impl Display) -> anyhow::Result<()> {
        Ok(if self.json { Ok(()) } else { writeln!(io::stdout(), "{text}") }?)
    }

    pub fn failed(self, error: &anyhow::Error) -> Ending {
        let contexts = error.chain().take_while(|it| !it.is::<ReadError>());
        let context: String = contexts.map(|it| format!("{it}: ")).collect();
        let message = match error.downcast_ref() {
            // Only a call that reached nobody has a cause of its own.
            Some(ReadError::Call(status)) if status.source().is_some() => {
                format!("{context}{UNREACHABLE} (last error: {})", error.root_cause())
            }
            Some(ReadError::Timeout) => format!("{context}{UNREACHABLE}"),
            _ => format!("{error:#}"),
        };
        match error.downcast_ref::<io::Error>().map(io::Error::kind) {
            // Whoever was reading, such as `head`, has seen enough.
            Some(io::ErrorKind::BrokenPipe) => {}
            _ if self.json => note(format_args!("{}\n", json!({ "error": message }))),
            _ => note(format_args!("error: {message}\n")),
        }
        match error.downcast_ref() {
            Some(OutboxError::Unchecked(_) | OutboxError::Forbidden(_)) => Ending::Unknown,
            Some(OutboxError::Disk(..) | OutboxError::Upgrading) => Ending::Unknown,
            Some(OutboxError::Unclear(..)) => Ending::Unknown,
            _ if error.is::<MayBePaid>() => Ending::Unknown,
            _ if error.is::<Unnamed>() => Ending::WrongArguments,
            _ if matches!(error.downcast_ref(), Some(ReadError::NotKnown(..))) => Ending::Unknown,
            _ => Ending::Error,
        }
    }
}

/// Writes to standard error, if it can. On a full disk `eprint!` would panic, and a script would take
/// that exit code for a failed payment.
pub fn note(text: impl Display) {
    let _ = write!(io::stderr(), "{text}");
}

pub fn date(timestamp: Timestamp) -> impl Display {
    humantime::format_rfc3339_millis(timestamp.system_time())
}

pub fn outcome(outcome: Outcome) -> String {
    match outcome {
        Outcome::Applied => "applied".into(),
        Outcome::Rejected { .. } => outcome.to_string(),
    }
}

/// Somebody else's text, without anything that could move the cursor or hide other text.
pub fn plain(text: &str) -> String {
    const HARMLESS: [char; 3] = ['\\', '\'', '"'];
    let spell = |piece: &str| {
        let (rest, end) = piece.split_at(piece.trim_end_matches(HARMLESS).len());
        format!("{}{end}", rest.escape_debug())
    };
    text.split_inclusive(HARMLESS).map(spell).collect()
}

/// Lines up rows of [plain] cells in columns.
pub fn table<const COLUMNS: usize>(rows: &[[String; COLUMNS]]) -> String {
    let rows = Vec::from_iter(rows.iter().map(|row| row.each_ref().map(|cell| plain(cell))));
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let widths: [usize; COLUMNS] = std::array::from_fn(width);
    let line = |row: &[String; COLUMNS]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}
