//! A node whose timers fire late, as they do where many share a few processors.

use std::time::Duration;

use larkspur_protocol::tuning::{BEAT_MIN, LOOK_OTHERS_ANSWERS, LOOK_OTHERS_END};
use larkspur_protocol::wire::{Message, Poll, Status};
use larkspur_protocol::{Counters, Input, Machine, Output, Time, Work};

use crate::support::{Cast, Net, Wares, Who, blob, ms};

const NODES: usize = 1200;

/// A machine that is woken some time after it asked to be.
struct Late(Box<dyn Machine>, Duration);

impl Machine for Late {
    fn handle(&mut self, now: Time, input: Input) {
        self.0.handle(now, input);
    }

    fn poll(&mut self, now: Time) -> Option<Output> {
        self.0.poll(now)
    }

    fn wake_at(&self) -> Option<Time> {
        self.0.wake_at().map(|at| at + self.1)
    }

    fn take_work(&mut self) -> Work {
        self.0.take_work()
    }

    fn counters(&self) -> &Counters {
        self.0.counters()
    }
}

/// A node outside the committee that has its columns at the start of slot 0.
fn bystander(late: Duration) -> (Net, Who) {
    let mut net = Net::new(Cast::new(NODES));
    let (committee, wares) = (net.cast.committee(0), Wares::new(&net.cast, 0, &blob(0)));
    let node = net.cast.nodes().find(|who| !committee.contains(who)).unwrap();
    net.start_node(node, |_| true);
    net.begin(0);
    let band = net.cast.column_band(node, 0);
    wares.manifest().chain(wares.columns(band)).for_each(|it| net.say(NODES, node, it));
    let host = &mut net.hosts[node];
    host.machine = Some(Box::new(Late(host.machine.take().unwrap(), late)));
    net.sent.clear();
    (net, node)
}

/// How many peers it polls within `span`, if all of them say "yes".
fn polled(late: Duration, span: Duration) -> usize {
    let ((mut net, node), mut peers) = (bystander(late), std::collections::BTreeSet::new());
    let end = net.now + span;
    while net.now < end {
        // Inputs run the timers too, so they come no more often than those do.
        net.run_for(ms(40) + late);
        for sent in std::mem::take(&mut net.sent) {
            if let Some(Message::Poll(Poll { slot, nonce, .. })) = sent.message() {
                let peer = net.cast.at(sent.to).unwrap();
                peers.insert(peer);
                net.say(
                    peer,
                    node,
                    Message::Status(Status { slot, nonce, holds: true, age_ms: 0 }),
                );
            }
        }
    }
    peers.len()
}

#[test]
fn late_timers_do_not_stretch_the_beats() {
    let (mut net, node) = bystander(ms(8));
    let member = net.cast.committee(0)[0];
    let beat_ms = BEAT_MIN.as_millis() as u8;
    net.say(member, node, Message::Poll(Poll { slot: 0, header: [0; 20], nonce: 1, beat_ms }));
    net.run_for(20 * BEAT_MIN);
    let beats = net.mail(member).iter().filter(|it| matches!(it, Message::Status(_))).count();
    assert!(beats >= 20, "{beats} beats");
}

#[test]
fn a_bystander_gives_way_while_it_has_time_and_still_asks_enough() {
    let [prompt, late] = [ms(0), ms(20)].map(|late| polled(late, ms(1200)));
    assert!(2 * late < prompt, "{late} polls when late, and {prompt} otherwise");
    let [prompt, late] = [ms(0), ms(20)].map(|late| polled(late, LOOK_OTHERS_END));
    assert!(
        prompt < LOOK_OTHERS_ANSWERS && late >= prompt,
        "{late} polls when late, and {prompt} otherwise"
    );
}
