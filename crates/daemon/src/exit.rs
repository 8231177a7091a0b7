//! How a command ends: one clear line on standard error, and an exit status.

use std::fmt::Display;
use std::io::{self, Write};
use std::process::ExitCode;

use clap::Parser;
use clap::error::ErrorKind;
use larkspur_text::escape_controls;
use larkspur_text::secret::hide_passwords;

/// What every subcommand returns.
pub type Outcome<T = ()> = Result<T, Failure>;

/// Why a command did not succeed.
#[derive(Debug)]
pub enum Failure {
    /// A wrong option, file or scenario. Exit status 2.
    BadInput(String),
    /// The input was fine, but the work could not be done. Exit status 1.
    Failed(String),
    /// A check or an expectation does not hold, and standard output has said which. Exit status 1.
    ChecksFailed,
}

impl Failure {
    /// Blames the input, as in `.map_err(Failure::bad_input)?`.
    pub fn bad_input(problem: impl Display) -> Self {
        Self::BadInput(problem.to_string())
    }

    /// Blames the circumstances, as in `.map_err(Failure::failed)?`.
    pub fn failed(problem: impl Display) -> Self {
        Self::Failed(problem.to_string())
    }

    /// Tells the user, and gives the exit status.
    fn announce(self) -> ExitCode {
        let (problem, status) = match self {
            Self::BadInput(problem) => (problem, 2),
            Self::Failed(problem) => (problem, 1),
            Self::ChecksFailed => return ExitCode::FAILURE,
        };
        warn(format!("larkspur: {}", problem.split_whitespace().collect::<Vec<_>>().join(" ")));
        ExitCode::from(status)
    }
}

/// Writes a line of a command's result. If standard output cannot take it, the error has the line,
/// since the work may be done and cannot be asked for again.
pub fn print(line: impl Display) -> Outcome {
    let line = Vec::from_iter(line.to_string().split('\n').map(escape_controls)).join("\n");
    writeln!(io::stdout(), "{line}").map_err(|error| {
        Failure::failed(format!("cannot write to standard output ({error}); it was to say: {line}"))
    })
}

/// Writes a line to standard error, if that can take it.
pub fn warn(line: impl Display) {
    _ = writeln!(io::stderr(), "{}", escape_controls(&hide_passwords(&line.to_string())));
}

/// Parses the command line and runs `command` on it. The status is 0 for success, 1 for a failure
/// and 2 for bad input.
pub fn run<A: Parser>(command: impl FnOnce(A) -> Outcome) -> ExitCode {
    let outcome = match A::try_parse() {
        Ok(arguments) => command(arguments),
        Err(error) if asks_for_help(&error) => error.exit(),
        Err(error) => Err(Failure::bad_input(first_paragraph(&error))),
    };
    outcome.map_or_else(Failure::announce, |()| ExitCode::SUCCESS)
}

fn asks_for_help(error: &clap::Error) -> bool {
    !error.use_stderr() || error.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand
}

/// What clap says is wrong, without the usage text that it appends.
fn first_paragraph(error: &clap::Error) -> String {
    let text = error.to_string();
    text.trim_start_matches("error: ").split("\n\n").next().unwrap_or_default().to_owned()
}
