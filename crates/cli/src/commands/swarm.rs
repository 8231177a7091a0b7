//! `larkspur swarm`: many small simulations, with faults and adversaries drawn at random.

use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::{fs, thread};

use clap::Args;
use indicatif::ProgressBar;
use larkspur_lab::swarm;

use larkspur_daemon::exit::{Failure, Outcome};

#[derive(Debug, Args)]
pub struct Arguments {
    /// How many runs to make
    #[arg(long, value_name = "N", default_value_t = 2000)]
    runs: u64,
    /// Draw networks that assume an honest two thirds, which must be on time on any links that the doctor accepts
    #[arg(long)]
    shares: bool,
    /// The first run's seed; the others count up from it
    #[arg(long, value_name = "N", default_value_t = 0)]
    seed: u32,
    /// Folder that keeps the scenario and the records of each run that fails
    #[arg(long, value_name = "DIR", default_value = "runs/swarm")]
    out: PathBuf,
    /// How many runs to make at once [default: one for each core]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    threads: Option<u16>,
}

pub fn run(Arguments { runs, shares, seed, out, threads }: Arguments) -> Outcome {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let (begun, failed, bar) = (AtomicU64::new(0), AtomicU64::new(0), ProgressBar::new(runs));
    let work = || -> Outcome {
        while let Some(index) = Some(begun.fetch_add(1, Relaxed)).filter(|&index| index < runs) {
            if let Some(report) = trial(u64::from(seed) + index, shares, &out)? {
                failed.fetch_add(1, Relaxed);
                bar.suspend(|| println!("{report}"));
            }
            bar.inc(1);
        }
        Ok(())
    };
    thread::scope(|scope| {
        let threads = 0..threads.map_or(cores, usize::from);
        let workers: Vec<_> = threads.map(|_| scope.spawn(work)).collect();
        workers.into_iter().try_for_each(|worker| worker.join().expect("a trial catches panics"))
    })?;
    bar.finish_and_clear();
    let failed = failed.into_inner();
    println!("runs={runs} failed={failed}");
    if failed == 0 { Ok(()) } else { Err(Failure::ChecksFailed) }
}

/// Makes one run. If it fails, keeps its folder and says how to replay it.
fn trial(seed: u64, shares: bool, out: &Path) -> Outcome<Option<String>> {
    let folder = out.join(format!("seed-{seed}"));
    let (scenario, flag) = match shares {
        true => (swarm::shares::scenario(seed), " --shares"),
        false => (swarm::scenario(seed), ""),
    };
    let Some(problem) = swarm::trial(scenario.clone(), &folder).map_err(Failure::failed)? else {
        return fs::remove_dir_all(&folder).map(|()| None).map_err(Failure::failed);
    };
    let file = folder.join("scenario.toml");
    fs::write(&file, scenario.to_toml()).map_err(Failure::failed)?;
    Ok(Some(format!(
        "seed {seed} failed: {problem}\n  \
         replay: larkspur swarm{flag} --runs 1 --seed {seed}, or larkspur sim {}",
        file.display()
    )))
}
