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
use larkspur_wire::{Keys, PublicKey, SlotInfo, Time, Validator, ValidatorSet};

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
    /// The number of the keys' owner, if a set may give it a network key.
    owner: Option<Validator>,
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
        Ok(Self { tasks, latest: Weak::new(), owner: None })
    }

    /// The same, for the network keys that the sets give `owner`.
    pub fn of(self, owner: Validator) -> Self {
        Self { owner: Some(owner), ..self }
    }

    /// Queues an agreement with everybody whom `set` names.
    pub fn meet(&mut self, set: &Arc<ValidatorSet>) {
        if !std::mem::replace(&mut self.latest, Arc::downgrade(set)).ptr_eq(&self.latest) {
            let (set, own) = (set.clone(), self.own_key(set));
            self.queue(move |keys| {
                let named = set.builders().iter().copied().chain(set.iter());
                let own = own.unwrap_or_else(|| keys.public());
                for peer in named.filter_map(|party| set.network_key(party.validator)) {
                    keys.shared_as(&own, peer);
                }
            });
        }
    }

    /// Has the thread run `task` after all that is queued now.
    pub fn queue(&self, task: impl FnOnce(&dyn Keys) + Send + 'static) {
        self.tasks.send(Box::new(task)).expect("the thread ends only by a panic");
    }

    fn announced(&mut self, info: &SlotInfo) {
        let (builder, own) = (info.builder.key, self.own_key(&info.validators));
        self.queue(move |keys| _ = keys.shared_as(&own.unwrap_or_else(|| keys.public()), &builder));
        self.meet(&info.validators);
    }

    fn own_key(&self, set: &ValidatorSet) -> Option<PublicKey> {
        set.network_key(self.owner?).copied()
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
