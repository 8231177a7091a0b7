//! The threads that keep syncs and long computations off the packet path.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender, TrySendError};
use std::time::{Duration, Instant};

use larkspur_protocol::{DiskError, DiskReply, DiskRequest, Input, Job};
use larkspur_store::{Sealer, Store};
use larkspur_wire::Time;
use parking_lot::Mutex;

use super::handle::Handle;
use super::heap;
use crate::tasks;

/// Requests that may wait for one disk thread. A working disk never has half as many.
const DISK_QUEUE_MAX: usize = 32;
/// How long the disks get to finish at a shutdown. To give up on them is as safe as a power cut.
/// The whole shutdown must fit in 10 s, with a second each for the HTTP port and the log.
const DISK_FINISH_MAX: Duration = Duration::from_secs(4);

/// Carries out a request, however long it takes, and gives the reply if it has one.
pub type Disk = Box<dyn FnMut(DiskRequest) -> Option<DiskReply> + Send>;

/// A node's two stores. Each gets a thread, so that a verdict never waits behind lines. A third scrubs.
pub struct Disks {
    /// The verdict log, which takes the requests for which [`DiskRequest::is_for_verdicts`].
    pub verdicts: Disk,
    /// The custody store, which takes all requests that the other two do not.
    pub custody: Disk,
    /// What takes [`DiskRequest::CompareFile`], so that no save waits for the scrubber.
    pub scrub: Disk,
}

impl Disks {
    /// The two parts of a store. `clock` is the one that the machine goes by.
    pub fn new(
        Store { mut verdicts, mut custody, .. }: Store,
        clock: impl Fn() -> Time + Send + 'static,
    ) -> Self {
        let checksums = custody.checksums();
        Self {
            scrub: Box::new(move |request| checksums.execute(request)),
            verdicts: Box::new(move |request| verdicts.execute_by(request, &clock)),
            custody: Box::new(move |request| custody.execute(request)),
        }
    }
}

pub(super) struct Workers<M: ?Sized> {
    handle: Handle<M>,
    /// The threads of the verdict log, of the custody store and of the scrubber.
    disks: Option<[DiskThread; 3]>,
    /// The jobs that no worker has begun, the earliest slot's first.
    jobs: Arc<Mutex<VecDeque<Job>>>,
    /// What bars a slot on the caller's thread. Without it, that waits its turn at the verdict log.
    pub(super) sealer: Option<Sealer>,
}

impl<M: ?Sized + 'static> Workers<M> {
    pub(super) fn new(handle: Handle<M>) -> Self {
        Self { handle, disks: None, jobs: Arc::default(), sealer: None }
    }

    pub(super) fn attach(&mut self, disks: Disks) -> io::Result<()> {
        let verdicts = DiskThread::spawn("verdicts", disks.verdicts, self.handle.clone())?;
        let custody = DiskThread::spawn("custody", disks.custody, self.handle.clone())?;
        let scrub = DiskThread::spawn("scrub", disks.scrub, self.handle.clone())?;
        self.disks = Some([verdicts, custody, scrub]);
        Ok(())
    }

    /// Queues `request`. If its queue is full, gives the reply that says so, without waiting.
    pub(super) fn ask_disk(&self, request: DiskRequest) -> Option<DiskReply> {
        if let (DiskRequest::BarSlot { slot }, Some(sealer)) = (&request, &self.sealer) {
            sealer.close(*slot);
            return None;
        }
        let [verdicts, custody, scrub] = self.disks.as_ref()?;
        let disk = match request {
            DiskRequest::CompareFile { .. } => scrub,
            _ if request.is_for_verdicts() => verdicts,
            _ => custody,
        };
        match disk.requests.try_send(request).err()? {
            TrySendError::Full(request) => request.refuse(DiskError::Hung),
            TrySendError::Disconnected(_) => panic!("a disk's thread has panicked"),
        }
    }

    /// Runs `job` on rayon's global pool, whose threads are started by the first job. A worker that
    /// becomes free takes the job whose slot is the earliest.
    pub(super) fn compute(&self, job: Job) {
        let mut waiting = self.jobs.lock();
        let place = waiting.partition_point(|earlier| earlier.slot <= job.slot);
        waiting.insert(place, job);
        let (handle, jobs) = (self.handle.clone(), self.jobs.clone());
        rayon::spawn(move || {
            let job = jobs.lock().pop_front().expect("each job has a turn");
            _ = handle.input(Input::Computed(job.run()));
        });
    }

    /// Waits for the requests that the disks have been given, unless they hang.
    pub(super) fn finish(self) {
        let give_up_at = Instant::now() + DISK_FINISH_MAX;
        for DiskThread { requests, ended, .. } in self.disks.into_iter().flatten() {
            drop(requests);
            _ = ended.recv_timeout(give_up_at.saturating_duration_since(Instant::now()));
        }
    }
}

struct DiskThread {
    requests: SyncSender<DiskRequest>,
    /// Closes when the thread has ended, and has let go of its disk.
    ended: Receiver<()>,
}

impl DiskThread {
    fn spawn<M: ?Sized + 'static>(name: &str, disk: Disk, to: Handle<M>) -> io::Result<Self> {
        let ((requests, asked), (running, ended)) =
            (mpsc::sync_channel(DISK_QUEUE_MAX), mpsc::channel());
        tasks::spawn_thread(name, move || {
            for reply in asked.into_iter().inspect(heap::trim_now_and_then).filter_map(disk) {
                _ = to.input(Input::Disk(reply));
            }
            drop(running);
        })?;
        Ok(Self { requests, ended })
    }
}
