//! `larkspur search`: looks for the mix of tricks that makes a slot slowest.

use std::fs;
use std::path::PathBuf;

use clap::Args;
use larkspur_lab::search::{self, Search};
use larkspur_lab::sim::Options;

use crate::run_options::RunOptions;
use larkspur_daemon::exit::{Failure, Outcome};

#[derive(Debug, Args)]
pub struct Arguments {
    /// The scenario file, whose malicious groups are the starting point
    scenario: PathBuf,
    #[command(flatten)]
    run: RunOptions,
    /// How many mixes to simulate
    #[arg(long, value_name = "N", default_value_t = 100)]
    trials: u32,
    /// Decides which mixes are tried
    #[arg(long, value_name = "N", default_value_t = 0)]
    search_seed: u64,
}

pub fn run(Arguments { scenario, run, trials, search_seed }: Arguments) -> Outcome {
    let start = run.load(&scenario)?;
    let scaled = run.population_of(start.clone())?.scenario().clone();
    let is_timed = (0..scaled.slots).any(|slot| scaled.expect.available.contains(slot));
    if start.malicious.is_empty() || !is_timed {
        let need = "a search needs a malicious group, a last slot, and `expect.available`";
        return Err(Failure::bad_input(need));
    }
    let folder = run.out_dir("search");
    let (records, best) = (folder.join("trial"), folder.join("best.toml"));
    let timing = scaled.timing();
    let until = Some(search::trial_end(timing, scaled.slots));
    let options =
        Options { name: "search".into(), settings: run.settings(), until, ..Options::default() };
    let mut search = Search::new(start, search_seed);
    for number in 0..trials {
        let mix = search.propose();
        let summary = search::trial(run.population_of(mix.clone())?, &options, &records);
        let score = search::score(timing, &summary.map_err(Failure::failed)?);
        let groups: Vec<_> = mix.malicious.iter().map(search::describe).collect();
        let text = mix.to_toml();
        let is_best = search.record(mix, score);
        let mark = if is_best { '*' } else { ' ' };
        println!("{number:>4} {mark} {score:>5} ms  {}", groups.join(" | "));
        if is_best {
            fs::write(&best, text).map_err(Failure::failed)?;
        }
    }
    println!("the slowest mix, not scaled down, is in {}", best.display());
    Ok(())
}
