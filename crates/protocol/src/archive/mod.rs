//! The part of a node that outlives a slot. So far it keeps nothing.

use crate::wire::Message;
use crate::{Custody, Env, Input, Party, Time};

pub(crate) struct Archive;

impl Archive {
    pub fn new() -> Self {
        Self
    }
    pub fn handle(&mut self, _: &mut Env, _: &Input) {}
    pub fn learn(&mut self, _: &mut Env, _: Custody) {}
    pub fn receive(&mut self, _: &mut Env, _: Party, _: Message) {}
    pub fn tick(&mut self, _: &mut Env) {}
    pub fn wake_at(&self) -> Option<Time> {
        None
    }
    pub fn next_message(&mut self, _: &mut Env) -> Option<(Party, Message)> {
        None
    }
}
