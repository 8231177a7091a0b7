//! What every behaviour of a malicious builder implements.

use bytes::Bytes;
use larkspur_protocol::{Builder, Computed, Env, Input, Party, Role};
use larkspur_wire::{Message, Time};

/// One way to mishandle a slot. `honest` is the builder within, and the defaults leave it be.
pub(super) trait BuilderStrategy: Send {
    /// Takes the slot's blob.
    fn publish(&mut self, env: &mut Env, honest: &mut Builder, slot: u64, blob: Bytes) {
        honest.publish(env, slot, blob, None);
    }

    fn computed(&mut self, env: &mut Env, honest: &mut Builder, result: Computed) {
        honest.handle(env, Input::Computed(result));
    }

    fn receive(&mut self, env: &mut Env, honest: &mut Builder, from: Party, message: Message) {
        honest.receive(env, from, message);
    }

    fn next_message(&mut self, env: &mut Env, honest: &mut Builder) -> Option<(Party, Message)> {
        honest.next_message(env)
    }

    fn tick(&mut self, _: &mut Env) {}

    fn wake_at(&self) -> Option<Time> {
        None
    }
}
