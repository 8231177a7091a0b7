//! `larkspur sim`: runs a scenario in virtual time.

use std::ops::ControlFlow;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use clap::Args;
use indicatif::{ProgressBar, ProgressStyle};
use larkspur_lab::population::LabTime;
use larkspur_lab::scenario::Span;
use larkspur_lab::sim::{self, Options, Progress, SimError};
use larkspur_wire::Timing;
use signal_hook::consts::{SIGINT, SIGTERM};

use super::check::{Ending, conclude};
use crate::run_options::RunOptions;
use larkspur_daemon::exit::{Failure, Outcome};

#[derive(Debug, Args)]
pub struct Arguments {
    /// The scenario file
    scenario: PathBuf,
    #[command(flatten)]
    run: RunOptions,
    /// How many threads to use, which changes nothing but the wait [default: as many as help]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    threads: Option<u16>,
    /// Cuts the run short this long after slot 0 starts, such as 4.1s, for its times alone. The
    /// checks that need a rebuild then fail
    #[arg(long, value_name = "TIME")]
    until: Option<Span>,
}

pub fn run(Arguments { scenario, run, threads, until }: Arguments) -> Outcome {
    let population = run.population(&scenario)?;
    let name = scenario.file_stem().unwrap_or_default().to_string_lossy().into_owned();
    let (folder, slots) = (run.out_dir(&name), population.scenario().slots);
    let threads = threads.map_or(0, usize::from);
    let timing = population.timing();
    let until = until.map(|span| timing.slot_start(0) + span.0);
    let options = Options { name, settings: run.settings(), threads, until, ..Options::default() };

    let stop = if slots == 0 { stop_on_signal()? } else { Arc::default() };
    let (mut display, began) = (Display::new(slots), Instant::now());
    let finished = sim::run(population, &options, &folder, |progress| {
        display.show(timing, progress);
        if stop.load(Ordering::Relaxed) {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
    });
    display.bar.finish_and_clear();
    let finished = finished.map_err(|error| match error {
        SimError::Folder(_) => Failure::bad_input(error),
        _ => Failure::failed(error),
    })?;
    println!(
        "simulated {} packets in {:.1} s; trace hash {}; records in {}",
        finished.packets,
        began.elapsed().as_secs_f64(),
        finished.trace_hash,
        folder.display()
    );
    conclude(&folder, Ending::Tables)
}

/// The first signal ends the run in good order, and a second one at once.
pub fn stop_on_signal() -> Outcome<Arc<AtomicBool>> {
    let stop = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_default(signal, stop.clone())
            .and_then(|_| signal_hook::flag::register(signal, stop.clone()))
            .map_err(Failure::failed)?;
    }
    Ok(stop)
}

/// A progress bar on a terminal, and a line for each slot anywhere else.
struct Display {
    bar: ProgressBar,
    slots: u64,
    stage: String,
}

impl Display {
    fn new(slots: u64) -> Self {
        let style = ProgressStyle::with_template("{msg:22} {wide_bar} {elapsed:>4}");
        let bar = ProgressBar::no_length().with_style(style.expect("the template is sound"));
        Self { bar, slots, stage: String::new() }
    }

    fn show(&mut self, timing: Timing, Progress { now, end }: Progress) {
        let slot = timing.slot_at(now);
        let stage = match self.slots {
            _ if now < timing.slot_start(0) => "greeting".into(),
            0 => format!("slot {slot}"),
            slots if slot < slots => format!("slot {slot} of {slots}"),
            _ => "audits and rebuilds".into(),
        };
        if stage != self.stage {
            if self.bar.is_hidden() {
                eprintln!("{:>6.1} s  {stage}", self.bar.elapsed().as_secs_f64());
            }
            self.bar.set_message(stage.clone());
            self.stage = stage;
        }
        self.bar.update(|state| {
            state.set_len(end.unwrap_or(timing.slot_start(slot + 1)).as_millis() as u64);
            state.set_pos(now.as_millis() as u64);
        });
    }
}
