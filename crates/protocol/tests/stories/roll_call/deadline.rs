//! A node that stalls at the worst moment neither records "available" nor votes after the deadline.

use larkspur_protocol::{Counters, EventKind, Input, Machine, Output, Work};
use larkspur_wire::{Message, Reason, Time};

use super::stage::{Peer, Stage};
use crate::support::ms;

/// A machine that takes in its inputs, but is not polled until some time.
struct Stalled(Box<dyn Machine>, Time);

impl Machine for Stalled {
    fn handle(&mut self, now: Time, input: Input) {
        self.0.handle(now, input);
    }

    fn poll(&mut self, now: Time) -> Option<Output> {
        if now < self.1 { None } else { self.0.poll(now) }
    }

    fn wake_at(&self) -> Option<Time> {
        self.0.wake_at().max(Some(self.1))
    }

    fn take_work(&mut self) -> Work {
        self.0.take_work()
    }

    fn counters(&self) -> &Counters {
        self.0.counters()
    }
}

#[test]
fn available_is_not_written_late_by_a_node_that_stalls_just_as_it_is_convinced() {
    cov_mark::check!(available_is_too_late_to_write);
    let yes = |_| Peer::Holds(ms(100));
    let passed = |stage: &Stage| {
        let events = &stage.net.hosts[stage.voter].events;
        events.iter().any(|event| matches!(event.kind, EventKind::RollCallPassed(_)))
    };
    // A rehearsal runs one step ahead, and shows when the roll call is about to pass.
    let (mut rehearsal, mut stage) = (Stage::new(), Stage::new());
    rehearsal.play(ms(10), yes);
    while !passed(&rehearsal) {
        [&mut rehearsal, &mut stage].into_iter().for_each(|it| it.play(ms(10), yes));
    }
    let (until, voter) = (stage.net.now + ms(4000), &mut stage.net.hosts[stage.voter]);
    voter.machine = Some(Box::new(Stalled(voter.machine.take().unwrap(), until)));
    stage.play(ms(100), yes);
    // Any message has it judge the yeses that have come.
    stage.net.say(stage.net.population.committee(0)[1], stage.voter, Message::Greet { slot: 0 });
    assert_eq!(stage.play_out(yes).reason, Reason::Late);
    assert!(passed(&stage));
}

#[test]
fn no_vote_is_cast_late_by_a_node_that_stalls_just_as_its_verdict_is_synced() {
    cov_mark::check!(vote_is_too_late_to_sign);
    let mut stage = Stage::new();
    stage.net.hosts[stage.voter].disk.delay = ms(50);
    while stage.net.verdict(stage.voter, 0).is_none() {
        stage.play(ms(10), |_| Peer::Holds(ms(100)));
    }
    let (until, voter) = (stage.net.now + ms(4000), &mut stage.net.hosts[stage.voter]);
    voter.machine = Some(Box::new(Stalled(voter.machine.take().unwrap(), until)));
    stage.net.run_until(until + ms(100));
    assert!(stage.net.hosts[stage.voter].votes.is_empty());
}
