//! A real node's process, from the inside and from the outside.

use std::io::{self, Read};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::{fs, thread};

use larkspur_lab::participants::Participants;
use larkspur_lab::population::Who;
use larkspur_protocol::{Endpoint, Input, Node, NodeSettings};
use larkspur_runtime::{Disks, KeyAgreement, Runtime, Udp, system_time};
use larkspur_store::{RealFolder, Store, VerdictLog};
use larkspur_wire::{NOTICE, Time};
use tempfile::TempDir;

use crate::{Result, address};

/// Names the folder that is the node's disk.
const DISK: &str = "LARKSPUR_NODE_COST_DISK";

/// Runs a node until its standard input is closed.
pub fn run(participants: Participants, number: u32, boot: Time) -> Result {
    let setup = participants.setup(Who::Node(number), 0);
    KeyAgreement::start(setup.keys.clone())?.meet(participants.chain().validators(0));
    let mut udp = Udp::bind(address(Who::Node(number)))?.frugal(setup.link.down_bits_per_s)?;
    udp.receive_runs();
    let store = Store::open(Arc::new(RealFolder::open(std::env::var(DISK)?)?))?;
    let runtime = Runtime::with_disks(Disks::new(store, system_time))?;
    let (inputs, handle, chain) =
        (runtime.handle(), runtime.handle(), participants.chain().clone());
    thread::spawn(move || {
        thread::sleep(boot.since(system_time()));
        inputs.input(Input::Joined(Vec::new()))?;
        (0..).try_for_each(|slot| {
            thread::sleep((chain.start_of(slot) - NOTICE).since(system_time()));
            inputs.input(Input::Slot(chain.slot(slot)))
        })
    });
    thread::spawn(move || {
        _ = io::stdin().read(&mut [0]);
        handle.stop();
    });
    let mut node = Endpoint::new(setup, Node::new(NodeSettings::default())).threaded();
    Ok(runtime.run(&mut node, &mut udp, &mut ())?)
}

/// What a process has used so far.
pub struct Usage {
    /// All its threads, in and out of the kernel.
    pub cpu_ms: f64,
    /// How often the thread of its event loop has slept.
    pub wake_ups: f64,
    /// The most that it has had resident, its program and libraries counted in full.
    pub peak_mib: f64,
}

pub struct Process {
    child: Child,
    disk: TempDir,
}

impl Process {
    pub fn start(arguments: [&str; 2], number: u32, boot: Time) -> Result<Self> {
        let (mut command, disk) = (Command::new(std::env::current_exe()?), TempDir::new()?);
        command.args(arguments).args([number.to_string(), boot.0.to_string()]);
        Ok(Self { child: command.env(DISK, disk.path()).stdin(Stdio::piped()).spawn()?, disk })
    }

    pub fn usage(&self) -> Result<Usage> {
        let folder = format!("/proc/{}", self.child.id());
        let mut cpu_ms = 0.0;
        for thread in fs::read_dir(format!("{folder}/task"))? {
            cpu_ms += first_number(&fs::read_to_string(thread?.path().join("schedstat"))?)? / 1e6;
        }
        let status = fs::read_to_string(format!("{folder}/status"))?;
        let field = |name| first_number(status.split_once(name).ok_or("a figure is missing")?.1);
        let wake_ups = field("\nvoluntary_ctxt_switches:")?;
        Ok(Usage { cpu_ms, wake_ups, peak_mib: field("VmHWM:")? / 1024.0 })
    }

    /// Stops it, and makes sure that it has done a node's whole work in each of `slots`.
    pub fn finish(mut self, slots: u64) -> Result {
        self.child.wait()?;
        let verdicts = VerdictLog::inspect(&RealFolder::open(self.disk.path())?)?;
        for slot in 0..slots {
            let verdict =
                verdicts.iter().find(|it| it.slot == slot).ok_or("a verdict is missing")?;
            if !verdict.is_available() {
                return Err(format!("slot {slot} was {verdict}").into());
            }
            fs::metadata(self.disk.path().join(format!("{slot:010}.rows")))?;
        }
        Ok(())
    }
}

fn first_number(text: &str) -> Result<f64> {
    Ok(text.split_whitespace().next().unwrap_or_default().parse()?)
}
