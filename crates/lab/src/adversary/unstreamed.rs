//! An honest node on a network whose streams get nowhere.
//!
//! A small grid has so few bands that a link which brings a node its own columns brings it the blob too. This
//! stands in for downlinks that are too narrow for a long blob, in a run that is scaled down.

use larkspur_protocol::{Env, Input, Node, Party, Role};
use larkspur_wire::{Contact, Message, Time};

/// A node that no member's request for a stream reaches.
pub(super) struct Unstreamed(pub Node);

impl Role for Unstreamed {
    fn receive(&mut self, env: &mut Env, from: Party, message: Message) {
        if !matches!(message, Message::Want(_)) {
            self.0.receive(env, from, message);
        }
    }

    fn handle(&mut self, env: &mut Env, input: Input) {
        self.0.handle(env, input);
    }

    fn tick(&mut self, env: &mut Env) {
        self.0.tick(env);
    }

    fn wake_at(&self) -> Option<Time> {
        self.0.wake_at()
    }

    fn next_message(&mut self, env: &mut Env) -> Option<(Party, Message)> {
        self.0.next_message(env)
    }

    fn next_idle_message(&mut self, env: &mut Env) -> Option<(Party, Message)> {
        self.0.next_idle_message(env)
    }

    fn peers_to_keep(&self, env: &Env) -> Vec<Contact> {
        self.0.peers_to_keep(env)
    }
}
