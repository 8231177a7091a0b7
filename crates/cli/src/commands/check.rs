//! `larkspur check`: judges a finished run from its records alone.

use std::path::{Path, PathBuf};

use clap::Args;
use larkspur_lab::breakdown::Breakdown;
use larkspur_lab::check::{Judgement, Removal, Scope, Slot, judge};
use larkspur_lab::records::Run;

use larkspur_daemon::exit::{Failure, Outcome};

/// More tables than this would scroll the findings' context away. The report covers every slot.
const BREAKDOWNS_MAX: u64 = 12;

#[derive(Debug, Args)]
pub struct Arguments {
    #[command(flatten)]
    records: Records,
    /// Also write nodes.csv and summary.json for all hosts together into this folder
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

/// Where a run's records are.
#[derive(Debug, Args)]
pub struct Records {
    /// The run's folder, or one folder for each of its hosts
    #[arg(required = true, value_name = "DIR")]
    pub folders: Vec<PathBuf>,
    /// Hosts that the test itself took away, whose nodes are therefore not misses: I for the
    /// whole run, or I@FROM or I@FROM-TO, as in 3@20s-35s, counting from the start of slot 0
    #[arg(long, value_name = "I,J", value_delimiter = ',')]
    removed_hosts: Vec<Removal>,
}

impl Records {
    /// Opens the run, and says how much of it to judge.
    pub fn open(&self) -> Outcome<(Run, Scope)> {
        let run = Run::open(&self.folders).map_err(Failure::bad_input)?;
        if let Some(index) =
            self.removed_hosts.iter().map(|it| it.host).find(|&index| index >= run.setup.hosts)
        {
            return Err(Failure::bad_input(format!("the run has no host {index}")));
        }
        Ok((run, Scope { own_host_only: false, removed_hosts: self.removed_hosts.clone() }))
    }
}

/// How a run's outcome is told, before the last line.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ending {
    /// A table for each slot, and every check by name.
    Tables,
    /// A few sentences for a newcomer. Failed checks are still told in full.
    Sentences {
        /// Whether the run was `devnet --slots 0`, which then need not be recommended.
        was_endless: bool,
    },
}

pub fn run(arguments: Arguments) -> Outcome {
    let (run, scope) = arguments.records.open()?;
    judge_aloud(&run, &scope, arguments.out.as_deref(), Ending::Tables)
}

/// Ends a run of `sim` or `devnet`: checks `folder`, and writes `nodes.csv` and `summary.json`.
pub fn conclude(folder: &Path, ending: Ending) -> Outcome {
    let run = Run::open(&[folder]).map_err(Failure::failed)?;
    let scope = Scope { own_host_only: run.setup.hosts > 1, removed_hosts: Vec::new() };
    judge_aloud(&run, &scope, Some(folder), ending)
}

fn judge_aloud(run: &Run, scope: &Scope, out: Option<&Path>, ending: Ending) -> Outcome {
    let show = |slot: &Slot| {
        if ending == Ending::Tables && slot.number < BREAKDOWNS_MAX {
            print!("{}", Breakdown::of(slot));
        }
    };
    let judgement = judge(run, scope, out, show).map_err(Failure::bad_input)?;
    for warning in &judgement.warnings {
        println!("warning: {warning}");
    }
    match (ending, out) {
        (Ending::Sentences { was_endless }, Some(folder)) => {
            tell_in_sentences(&judgement, folder);
            if !was_endless {
                println!(
                    "To put your own data, run `larkspur devnet --slots 0`, and `larkspur put FILE` beside it."
                );
            }
        }
        _ => print!("{}", judgement.findings),
    }
    println!("{}", judgement.summary);
    if judgement.passed() { Ok(()) } else { Err(Failure::ChecksFailed) }
}

fn tell_in_sentences(Judgement { summary, findings, .. }: &Judgement, folder: &Path) {
    println!();
    if let Some(ms) = summary.committee_p99_ms {
        println!(
            "99% of the committee had \"available\" on disk within {ms} ms of a slot's start."
        );
    }
    if summary.checks.values().all(|&holds| holds) {
        println!("All {} checks of the run passed.", summary.checks.len());
    } else {
        print!("{findings}");
    }
    let folder = folder.display();
    println!("For details, run `larkspur check {folder}` or `larkspur report {folder}`.");
}
