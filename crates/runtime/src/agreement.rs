//! Key agreement, off the packet path.
//!
//! The chain names a key at least 8 s before its owner has a part in a slot. The secret shared with
//! it is worked out then, once, on a thread of the lowest priority, and [`Keys`] remembers it. If a
//! machine needs a secret before that thread has come to it, it computes it itself. So all the
//! packets in the world cannot cause more agreements than there are validators.

use std::io;
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Weak};

use larkspur_protocol::Input;
use larkspur_wire::{Keys, SlotInfo, Time, ValidatorSet};

use super::observer::Observer;
use crate::tasks;

/// The niceness of a thread that should get only the time that nobody else wants.
const LOWEST_PRIORITY: i32 = 19;

type Task = Box<dyn FnOnce(&dyn Keys) + Send>;

/// Agrees on a secret with everybody whom the chain names to the machine that it observes.
#[derive(Debug)]
pub struct KeyAgreement {
    tasks: Sender<Task>,
    /// The last set that was handed to the thread. Most slots have the set of the slot before.
    latest: Weak<ValidatorSet>,
}

impl KeyAgreement {
    /// Starts the thread, which ends once this is dropped and its work is done.
    pub fn start(keys: Arc<dyn Keys>) -> io::Result<Self> {
        let (tasks, queue) = mpsc::channel::<Task>();
        tasks::spawn_thread("keys", move || {
            // On Linux a priority belongs to one thread. The secrets are as good if it is refused.
            let thread = Some(rustix::thread::gettid());
            _ = rustix::process::setpriority_process(thread, LOWEST_PRIORITY);
            queue.into_iter().for_each(|task| task(&*keys));
        })?;
        Ok(Self { tasks, latest: Weak::new() })
    }

    /// Queues an agreement with everybody whom `set` names.
    pub fn meet(&mut self, set: &Arc<ValidatorSet>) {
        if !std::mem::replace(&mut self.latest, Arc::downgrade(set)).ptr_eq(&self.latest) {
            let set = set.clone();
            self.queue(move |keys| {
                let named = set.builders().iter().copied().chain(set.iter());
                named.for_each(|it| _ = keys.shared(&it.key));
            });
        }
    }

    /// Has the thread run `task` after all that is queued now.
    pub fn queue(&self, task: impl FnOnce(&dyn Keys) + Send + 'static) {
        self.tasks.send(Box::new(task)).expect("the thread ends only by a panic");
    }

    fn announced(&mut self, info: &SlotInfo) {
        let builder = info.builder.key;
        self.queue(move |keys| _ = keys.shared(&builder));
        self.meet(&info.validators);
    }
}

impl Observer for KeyAgreement {
    fn input(&mut self, _: Time, input: &Input) {
        match input {
            Input::Validators(set) => self.meet(set),
            Input::Slot(info) => self.announced(info),
            Input::Joined(slots) => slots.iter().rev().for_each(|info| self.announced(info)),
            _ => {}
        }
    }
}
