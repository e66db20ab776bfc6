//! An audit reads either a disk or a running validator.
//!
//! `clap` would find a conflict with a value from the environment too. But the variables that name a
//! validator are set for a whole shell, and say nothing about this audit.

use clap::builder::Resettable;
use clap::error::ErrorKind;
use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Args, Command, Error, FromArgMatches};

const ON_DISK: [&str; 4] = ["data", "config", "archive", "pieces"];
const REMOTE: [&str; 5] = ["seed", "validator", "url", "token", "authority"];
const NEEDING_A_VALIDATOR: [&str; 2] = ["url", "token"];

/// It has no option of its own, and fails to parse if the others name two sources.
pub struct OneSource;

/// Leaves it to [`OneSource`] to demand `--validator`.
pub fn needing_no_validator(option: Arg) -> Arg {
    let needs_one = NEEDING_A_VALIDATOR.contains(&option.get_id().as_str());
    if needs_one { option.requires(Resettable::Reset) } else { option }
}

impl FromArgMatches for OneSource {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, Error> {
        let is_given = |name: &&str| matches.contains_id(name);
        let is_typed = |name: &&str| matches.value_source(name) == Some(ValueSource::CommandLine);
        match (ON_DISK.into_iter().find(is_given), REMOTE.into_iter().find(is_typed)) {
            (Some(disk), Some(remote)) => Err(Error::raw(
                ErrorKind::ArgumentConflict,
                format!("the argument '--{disk}' cannot be used with '--{remote}'"),
            )),
            (Some(_), None) => Ok(Self),
            (None, _) => match NEEDING_A_VALIDATOR.into_iter().find(is_given) {
                Some(name) if !is_given(&"validator") => Err(Error::raw(
                    ErrorKind::MissingRequiredArgument,
                    format!("--{name}, or TIDEWATER_{}, needs --validator", name.to_uppercase()),
                )),
                _ => Ok(Self),
            },
        }
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), Error> {
        Self::from_arg_matches(matches).map(drop)
    }
}

impl Args for OneSource {
    fn augment_args(command: Command) -> Command {
        command
    }

    fn augment_args_for_update(command: Command) -> Command {
        command
    }
}
