//! One voter among scripted peers, who give it the data and then behave as the story needs.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use larkspur_grid::{LineId, Position};
use larkspur_protocol::{
    Counters, Endpoint, EventKind, Input, Machine, Node, NodeSettings, Op, Output, Work,
};
use larkspur_verdict::{Class, Timetable};
use larkspur_wire::{
    Band, Ground, Header, Message, NOTICE, Poll, Question, Reason, SLOT, SlotInfo, Time, Verdict,
};

use crate::support::{Fixtures, LINK, Population, TestNet, Who, answer_to, blob, ms};

const NODES: usize = 320;
const STEP: Duration = ms(10);

/// What a scripted peer does, with the time that its messages take to arrive.
#[derive(Clone, Copy)]
enum Peer {
    /// Answers polls with "yes".
    Holds(Duration),
    /// Says "not yet" once in a window, and when it is polled as a witness.
    Lacks(Duration),
    /// Answers polls with another header.
    HoldsRival,
    Silent,
}

struct Stage {
    net: TestNet,
    voter: Who,
    fixtures: Fixtures,
    sample: fn(&Fixtures, Position) -> Message,
    /// A band whose custodians serve no cells.
    dead_band: Option<Band>,
    /// Messages on their way: when they arrive, from whom, and what they say.
    flying: Vec<(Time, Who, Message)>,
    /// How long every message waits in the voter's socket.
    backlog: Duration,
    /// The true start of the slot, by which the scripted peers go.
    start: Time,
    /// How much later than by that the peers begin to speak unasked.
    speaks_after: Duration,
    /// Until when the voter's link holds all that comes.
    stalled_until: Time,
    /// The times between datagrams of 64 B of junk on the voter's link, which repeat.
    junk_gaps: Vec<Duration>,
    /// Whether the voter has said "yes" to anybody.
    has_said_yes: bool,
    /// The latest slot that each peer has been told of.
    epoch: fn(Who) -> u64,
}

fn timetable() -> Timetable {
    Timetable::new(Class::Member, NODES as u32)
}

impl Stage {
    fn new() -> Self {
        Self::with(|_| true, |net, _| net.begin(0))
    }

    /// A voter that `knows` some peers, and gets its manifest and columns once the slot has `begun`.
    fn with(knows: fn(Who) -> bool, begun: impl FnOnce(&mut TestNet, Who)) -> Self {
        let mut net = TestNet::new(Population::new(NODES));
        let (voter, fixtures) =
            (net.population.committee(0)[0], Fixtures::new(&net.population, 0, &blob(0)));
        net.start_node(voter, knows);
        begun(&mut net, voter);
        let (band, start) =
            (net.population.column_band(voter, 0), net.population.chain.start_of(0));
        fixtures.manifest().chain(fixtures.columns(band)).for_each(|it| net.say(NODES, voter, it));
        let (sample, flying) = (Fixtures::sample, Vec::new());
        Self {
            net,
            voter,
            fixtures,
            sample,
            dead_band: None,
            flying,
            backlog: ms(0),
            start,
            speaks_after: ms(0),
            stalled_until: start,
            junk_gaps: Vec::new(),
            has_said_yes: false,
            epoch: |_| 0,
        }
    }

    /// Plays the scripted peers for `span`.
    fn play(&mut self, span: Duration, peer: impl Fn(Who) -> Peer) {
        let end = self.net.now + span;
        while self.net.now < end {
            self.net.run_for(STEP);
            for sent in std::mem::take(&mut self.net.sent) {
                let who = self.net.population.at(sent.to).unwrap();
                sent.message().into_iter().for_each(|it| self.answer(who, peer(who), it));
            }
            self.speak(&peer);
            self.land_junk();
            self.land();
        }
    }

    fn answer(&mut self, who: Who, peer: Peer, message: Message) {
        let now = self.net.now;
        match (message, peer) {
            (Message::Ask { position, count, .. }, _)
                if self.dead_band != Some(self.net.population.column_band(who, 0)) =>
            {
                for column in (position.column.0..).take(count.into()) {
                    let position = LineId::Row(position.row).position(column);
                    self.flying.push((now, who, (self.sample)(&self.fixtures, position)));
                }
            }
            (Message::Poll(Poll { slot, nonce, .. }), Peer::Holds(delay)) => {
                self.flying.push((now + delay, who, Message::Yes { slot, nonce }));
            }
            (Message::Poll(Poll { slot, question: Question::Witness, .. }), Peer::Lacks(delay)) => {
                self.flying.push((now + delay, who, Message::NotYet { slot }));
            }
            (Message::Poll(Poll { slot, question: Question::Witness, .. }), Peer::HoldsRival) => {
                let header = Box::new(Fixtures::new(&self.net.population, 0, &blob(1)).header);
                self.flying.push((now + ms(300), who, Message::Header { slot, header }));
            }
            (Message::Yes { .. }, _) => self.has_said_yes = true,
            _ => {}
        }
    }

    /// Has those that lack their columns say so, each at its own moment of the window.
    fn speak(&mut self, peer: impl Fn(Who) -> Peer) {
        let (now, Timetable { speaks_from, window, .. }) = (self.net.now, timetable());
        if !(self.start + self.speaks_after + speaks_from..self.start + ms(4400)).contains(&now) {
            return;
        }
        let steps = (window.as_millis() / STEP.as_millis()) as usize;
        let step = (now.since(self.start).as_millis() / STEP.as_millis()) as usize;
        for who in (0..NODES).filter(|who| who / 5 % steps == step % steps && *who != self.voter) {
            if let Peer::Lacks(delay) = peer(who) {
                self.flying.push((now + delay, who, Message::NotYet { slot: 0 }));
            }
        }
    }

    /// Hands over the junk that has come off the link in the last step.
    fn land_junk(&mut self) {
        let (from, mut waited) = (self.net.population.address(NODES), STEP);
        for &gap in self.junk_gaps.iter().cycle() {
            let Some(since) = waited.checked_sub(gap) else { break };
            waited = since;
            let bytes = Bytes::from_static(&[0; 64]);
            self.net.give(self.voter, Input::Datagram { from, bytes, waited });
        }
    }

    fn land(&mut self) {
        let (population, now, waited) = (self.net.population.clone(), self.net.now, self.backlog);
        for (_, who, message) in
            self.flying.extract_if(.., |it| it.0.max(self.stalled_until) + waited <= now)
        {
            let bytes = population.datagram(who, self.voter, (self.epoch)(who), &message);
            self.net
                .give(self.voter, Input::Datagram { from: population.address(who), bytes, waited });
        }
    }

    fn play_out(&mut self, peer: impl Fn(Who) -> Peer) -> Verdict {
        while self.net.verdict(self.voter, 0).is_none() {
            assert!(self.net.now < self.start + 2 * NOTICE, "there is no verdict");
            self.play(STEP, &peer);
        }
        self.net.verdict(self.voter, 0).unwrap().clone()
    }
}

/// Three in five collude, and are next door. The rest are far away, and most of them got nothing.
fn withholding(who: Who) -> Peer {
    match who % 5 {
        0..3 => Peer::Holds(ms(0)),
        3 if who.is_multiple_of(2) => Peer::Holds(ms(300)),
        _ => Peer::Lacks(ms(300)),
    }
}

/// The same, where all that honest nodes send is lost.
fn only_colluders(who: Who) -> Peer {
    if who % 5 < 3 { withholding(who) } else { Peer::Silent }
}

/// An honest slot in which three in five say nothing.
fn silent_majority(who: Who) -> Peer {
    if who % 5 < 3 { Peer::Silent } else { Peer::Holds(ms(100)) }
}

#[test]
fn samples_and_yeses_make_available() {
    assert_eq!(
        Stage::new().play_out(|_| Peer::Holds(ms(100))).reason,
        Reason::Available(Ground::Counted)
    );
}

#[test]
fn silent_peers_do_not_stall_the_roll_call() {
    assert_eq!(Stage::new().play_out(silent_majority).reason, Reason::Available(Ground::Silence));
}

#[test]
fn a_truthful_no_that_is_never_taken_back_falls_out_of_the_window() {
    let mut stage = Stage::new();
    stage.play(ms(1500), |_| Peer::Lacks(ms(50)));
    assert_eq!(stage.play_out(silent_majority).reason, Reason::Available(Ground::Silence));
}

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
    assert_eq!(stage.play_out(yes).reason, Reason::Late);
    assert!(passed(&stage));
}

#[test]
fn no_vote_is_cast_late_by_a_node_that_stalls_just_as_its_verdict_is_synced() {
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

#[test]
fn a_victim_whose_samples_are_all_served_hears_the_honest_noes() {
    let verdict = Stage::new().play_out(withholding);
    assert_eq!((verdict.reason, verdict.missing.len()), (Reason::RollCallFailed, 0));
    assert!(verdict.heard.noes > verdict.heard.noes_allowed);
}

#[test]
fn a_victim_is_fooled_if_no_honest_node_can_reach_it() {
    assert_eq!(Stage::new().play_out(only_colluders).reason, Reason::Available(Ground::Silence));
}

#[test]
fn a_victim_whose_deniers_hold_another_blob_is_shown_its_header() {
    let with_rival = |who| if who == 4 { Peer::HoldsRival } else { only_colluders(who) };
    assert_eq!(Stage::new().play_out(with_rival).reason, Reason::Equivocation);
}

#[test]
fn the_roll_call_waits_for_a_rival_header_that_slow_workers_are_still_checking() {
    let unhindered = {
        let mut stage = Stage::new();
        stage.play_out(only_colluders);
        stage.net.now.since(stage.start)
    };
    let mut stage = Stage::new();
    stage.net.hosts[stage.voter].job_delay = unhindered + ms(500);
    let header = Box::new(Fixtures::new(&stage.net.population, 0, &blob(1)).header);
    stage.flying.push((stage.start + ms(100), 4, Message::Header { slot: 0, header }));
    assert_eq!(stage.play_out(only_colluders).reason, Reason::Equivocation);
}

#[test]
fn forged_headers_cost_the_packet_path_nothing_and_a_stream_of_them_does_not_stall_the_roll_call() {
    let mut stage = Stage::new();
    stage.net.hosts[stage.voter].job_delay = ms(50);
    let take_checks = |stage: &mut Stage| {
        stage.net.hosts[stage.voter].machine.as_mut().unwrap().take_work().get(Op::Verify)
    };
    stage.play(STEP, silent_majority);
    take_checks(&mut stage);
    // Some check is running at every moment until the deadline.
    let header =
        Header { signature: stage.fixtures.header.signature, ..Header::from_bytes(&[1; _]) };
    for (who, turn) in (0..NODES).filter(|who| who % 5 < 3 && *who != stage.voter).zip(2..) {
        let forgery = Message::Header { slot: 0, header: Box::new(header) };
        stage.flying.push((stage.start + ms(25) * turn, who, forgery));
    }
    assert_eq!(stage.play_out(silent_majority).reason, Reason::Available(Ground::Silence));
    assert_eq!(take_checks(&mut stage), 0);
}

#[test]
fn a_victim_that_hears_nobody_does_not_take_that_for_consent() {
    assert_eq!(Stage::new().play_out(|_| Peer::Silent).reason, Reason::RollCallFailed);
}

#[test]
fn a_victim_that_knows_only_colluders_does_not_take_their_word() {
    let mut stage = Stage::with(|who| who % 5 < 3, |net, _| net.begin(0));
    assert!(!stage.play_out(only_colluders).is_available());
}

#[test]
fn a_victim_that_is_paused_at_any_moment_is_not_fooled() {
    for before in [100, 700, 1300].map(ms) {
        let mut stage = Stage::new();
        stage.play(before, withholding);
        stage.net.hosts[stage.voter].paused_until = stage.net.now + ms(600);
        assert_eq!(stage.play_out(withholding).reason, Reason::RollCallFailed);
    }
}

#[test]
fn a_victim_that_is_cut_off_is_not_fooled_by_answers_that_were_saved_up() {
    let mut stage = Stage::new();
    stage.play(ms(900), withholding);
    // The noes are lost in the cut. Colluders time their answers for when it is over.
    stage.flying.clear();
    stage.play(ms(900), |who| if who % 5 < 3 { Peer::Holds(ms(900)) } else { Peer::Silent });
    assert_eq!(stage.play_out(withholding).reason, Reason::RollCallFailed);
}

#[test]
fn a_victim_whose_socket_overflows_is_not_fooled_by_what_gets_through() {
    let mut stage = Stage::new();
    for _ in 0..400 {
        stage.net.give(stage.voter, Input::Overrun);
        stage.play(STEP, only_colluders);
    }
    assert_eq!(stage.net.verdict(stage.voter, 0).unwrap().reason, Reason::RollCallFailed);
}

/// The time that 64 B of junk take on the voter's link, if that adds `framing` bytes to each packet.
fn junk_takes(framing: u64) -> Duration {
    Duration::from_nanos((64 + 28 + framing) * 8_000_000_000 / LINK.down_bits_per_s)
}

#[test]
fn a_victim_whose_link_is_full_of_small_junk_is_not_fooled_whatever_its_framing() {
    for framing in [0, 18, 38, 100] {
        let mut stage = Stage::new();
        stage.junk_gaps = vec![junk_takes(framing)];
        assert_eq!(stage.play_out(only_colluders).reason, Reason::RollCallFailed, "{framing} B");
    }
}

#[test]
fn small_junk_that_takes_half_of_its_link_does_not_keep_a_member_from_passing_by_silence() {
    let mut stage = Stage::new();
    stage.junk_gaps = vec![junk_takes(18), 3 * junk_takes(18)];
    assert_eq!(stage.play_out(silent_majority).reason, Reason::Available(Ground::Silence));
}

#[test]
fn a_victim_that_is_kept_behind_with_its_socket_is_not_fooled() {
    for backlog in [150, 250, 350].map(ms) {
        let verdict = Stage { backlog, ..Stage::new() }.play_out(withholding);
        assert_eq!(verdict.reason, Reason::RollCallFailed, "{backlog:?} behind");
    }
}

#[test]
fn a_victim_whose_clock_is_behind_stops_listening_before_the_deniers_stop_speaking() {
    let mut stage = Stage::with(
        |_| true,
        |net, voter| {
            net.hosts[voter].clock_lag = ms(3000);
            net.begin(0);
        },
    );
    assert_eq!(stage.play_out(withholding).reason, Reason::RollCallFailed);
}

/// A custodian among scripted peers whose clock is `behind`, and one of the members that listen to it.
fn custodian(behind: Duration) -> (TestNet, Who, Who) {
    let mut net = TestNet::new(Population::new(NODES));
    let [custodian, member] = [0, 1].map(|seat| net.population.committee(0)[seat]);
    net.hosts[custodian].clock_lag = behind;
    net.start_node(custodian, |_| true);
    net.begin(0);
    (net, custodian, member)
}

#[test]
fn a_custodian_that_hears_nothing_tells_every_member_so_in_every_window_whatever_its_clock_says() {
    for behind in [0, 3000].map(ms) {
        let (mut net, ..) = custodian(behind);
        net.run_for(timetable().speaks_from);
        while net.now + timetable().window < net.population.chain.slot(0).deadline() {
            net.sent.clear();
            net.run_for(timetable().window + 2 * STEP);
            let noes =
                net.sent.iter().filter(|it| it.message() == Some(Message::NotYet { slot: 0 }));
            let told: BTreeSet<_> = noes.filter_map(|sent| net.population.at(sent.to)).collect();
            assert!(net.population.committee(0)[1..].iter().all(|member| told.contains(member)));
        }
    }
}

#[test]
fn a_custodian_whose_clock_is_a_slot_behind_is_not_silenced_by_requests_about_that_slot() {
    let (mut net, custodian, _) = custodian(SLOT);
    let (fixtures, band) =
        (Fixtures::new(&net.population, 0, &blob(0)), net.population.column_band(custodian, 0));
    fixtures.manifest().chain(fixtures.columns(band)).for_each(|it| net.say(NODES, custodian, it));
    net.begin(1);
    net.run_for(timetable().speaks_from);
    net.sent.clear();
    let (position, end) = (band.lines().next().unwrap().position(0), net.now + timetable().window);
    let mut askers = (0..NODES).filter(|&who| who != custodian).cycle();
    while net.now < end + 2 * STEP {
        for who in askers.by_ref().take(20) {
            net.say(who, custodian, Message::Ask { slot: 0, position, count: 4 });
        }
        net.run_for(STEP);
    }
    for member in net.population.committee(1).into_iter().filter(|&it| it != custodian) {
        assert!(net.mail(member).contains(&Message::NotYet { slot: 1 }));
    }
}

#[test]
fn a_custodian_says_yes_only_after_its_sync_and_shows_its_header_to_whoever_has_another() {
    let (mut net, custodian, member) = custodian(ms(0));
    let [ours, theirs] = [0, 1].map(|flavour| Fixtures::new(&net.population, 0, &blob(flavour)));
    net.hosts[custodian].disk.delay = ms(400);
    let band = net.population.column_band(custodian, 0);
    ours.manifest().chain(ours.columns(band)).for_each(|it| net.say(NODES, custodian, it));
    let misled = net.population.committee(0)[2];
    for (who, fixtures) in [(member, &ours), (misled, &theirs)] {
        let (question, header) = (Question::Witness, fixtures.id.tag());
        net.say(who, custodian, Message::Poll(Poll { slot: 0, question, header, nonce: 7 }));
    }
    let mut answers = |wait| {
        net.run_for(wait);
        let is_answer = |it: &Message| matches!(it, Message::Yes { .. } | Message::Header { .. });
        [member, misled].map(|who| net.mail(who).into_iter().find(is_answer))
    };
    assert_eq!(answers(ms(399)), [None, None]);
    let shown = Message::Header { slot: 0, header: Box::new(ours.header) };
    assert_eq!(answers(ms(50)), [Some(Message::Yes { slot: 0, nonce: 7 }), Some(shown)]);
}

#[test]
fn a_holder_is_quiet_until_it_is_flooded_and_then_shows_its_header_unasked() {
    let (mut net, custodian, member) = custodian(ms(0));
    let (fixtures, band) =
        (Fixtures::new(&net.population, 0, &blob(0)), net.population.column_band(custodian, 0));
    fixtures.manifest().chain(fixtures.columns(band)).for_each(|it| net.say(NODES, custodian, it));
    let heard = |net: &mut TestNet, span| {
        net.run_for(span);
        let is_unasked =
            |it: &Message| matches!(it, Message::NotYet { .. } | Message::Header { .. });
        net.mail(member).into_iter().find(is_unasked)
    };
    assert_eq!(heard(&mut net, ms(1000)), None);
    let shown = Some(Message::Header { slot: 0, header: Box::new(fixtures.header) });
    for overrun in 0..3 {
        net.give(custodian, Input::Overrun);
        assert_eq!(heard(&mut net, ms(600)), shown, "after overrun {overrun}");
    }
    // Once a window has gone by with a clear link, polls reach it again. The slot is not over yet.
    assert_eq!(heard(&mut net, ms(1000)), None);
    assert!(net.now < net.population.chain.slot(0).deadline());
}

#[test]
fn the_samples_in_a_dead_band_are_rebuilt_from_their_rows() {
    let mut stage = Stage::new();
    let own = stage.net.population.column_band(stage.voter, 0);
    let dead = Band { index: own.index ^ 1, ..own };
    stage.dead_band = Some(dead);
    assert_eq!(stage.play_out(|_| Peer::Holds(ms(50))).reason, Reason::Available(Ground::Counted));
    let mut rebuilt = 0;
    for event in &stage.net.hosts[stage.voter].events {
        if let EventKind::SampleVerified(position, cell) = &event.kind {
            assert_eq!(cell[..], stage.fixtures.grid.cell(*position)[..]);
            rebuilt += usize::from(dead.contains(LineId::Column(position.column)));
        }
    }
    assert!(rebuilt > 0, "no sample fell in the dead band");
}

#[test]
fn yeses_do_not_make_up_for_samples_that_are_wrong_or_proven_in_a_row() {
    let corrupt = |fixtures: &Fixtures, position| {
        let Message::Cells(mut cells) = fixtures.sample(position) else { unreachable!() };
        cells.proven = cells.proven.iter().map(|byte| byte ^ 1).collect();
        Message::Cells(cells)
    };
    let in_row =
        |fixtures: &Fixtures, at: Position| fixtures.cells(LineId::Row(at.row), at.column.0, 1);
    for sample in [corrupt, in_row] {
        let verdict = Stage { sample, ..Stage::new() }.play_out(|_| Peer::Holds(ms(0)));
        assert_eq!(verdict.reason, Reason::SamplesMissing);
    }
}

/// A voter that knows only the colluders, until it meets the others at the time `met_at` gives.
fn meeting_the_honest(
    met_at: impl FnOnce(&mut TestNet),
    announced: impl FnOnce(&mut TestNet),
) -> Stage {
    let introduce = |net: &mut TestNet, voter| {
        met_at(net);
        for who in (0..NODES).filter(|&who| who % 5 >= 3 && who != voter) {
            net.give(voter, Input::Peer(net.population.contacts[who]));
            net.run_for(ms(1));
            for message in net.mail(who) {
                let Message::Hello(hello) = message else { continue };
                net.say(who, voter, answer_to(&hello).into());
            }
        }
        announced(net);
    };
    Stage::with(|who| who % 5 < 3, introduce)
}

#[test]
fn a_victim_does_not_count_on_witnesses_that_it_met_after_the_bands_were_known() {
    let late = |net: &mut TestNet| announce_late(net, ms(3000));
    let named = |net: &mut TestNet| {
        let set = net.population.chain.sets[0].clone();
        net.population
            .clone()
            .nodes()
            .for_each(|who| net.give(who, Input::Validators(set.clone())));
    };
    let known = |net: &mut TestNet| {
        named(net);
        net.run_until(net.population.chain.start_of(0) - NOTICE + ms(100));
    };
    assert!(meeting_the_honest(named, late).play_out(only_colluders).is_available());
    assert!(!meeting_the_honest(known, late).play_out(only_colluders).is_available());
    assert!(
        !meeting_the_honest(|net| net.begin(0), |_| {}).play_out(only_colluders).is_available()
    );
}

#[test]
fn a_count_does_not_pass_on_the_word_of_honest_nodes_that_colluders_have_picked() {
    let mut stage = meeting_the_honest(|net| net.begin(0), |_| {});
    let population = stage.net.population.clone();
    let held = population.column_band(stage.voter, 0);
    let picked = |who| match population.column_band(who, 0) == held {
        true => Peer::Holds(ms(0)),
        false => only_colluders(who),
    };
    assert!(!stage.play_out(picked).is_available());
}

#[test]
fn a_victim_whose_clock_has_stepped_takes_nothing_from_silence() {
    let mut stage = Stage::new();
    stage.net.give(stage.voter, Input::ClockStepped);
    assert_eq!(stage.play_out(only_colluders).reason, Reason::RollCallFailed);
}

#[test]
fn a_victim_is_not_fooled_by_a_stall_that_loses_nothing() {
    for (from, length) in [1700, 2000, 2300, 2600].into_iter().zip([100, 300, 500, 300]) {
        let mut stage = Stage::new();
        stage.play(ms(from), withholding);
        stage.stalled_until = stage.net.now + ms(length);
        assert_eq!(stage.play_out(withholding).reason, Reason::RollCallFailed);
    }
}

#[test]
fn a_member_passes_by_silence_though_its_chain_announces_the_slot_three_seconds_late() {
    let mut stage = Stage::with(|_| true, |net, _| announce_late(net, ms(3000)));
    assert_eq!(stage.play_out(silent_majority).reason, Reason::Available(Ground::Silence));
}

#[test]
fn a_victim_whose_clock_is_ahead_hears_the_deniers_before_they_speak_unasked() {
    // To the voter this is a late announcement. Its witnesses begin three seconds later than it thinks.
    let mut stage = Stage::with(|_| true, |net, _| announce_late(net, ms(3000)));
    stage.speaks_after = ms(3000);
    assert_eq!(stage.play_out(withholding).reason, Reason::RollCallFailed);
}

fn announce_late(net: &mut TestNet, lag: Duration) {
    let slot = net.population.chain.slot(0);
    net.run_until(slot.start - NOTICE + lag);
    net.population.clone().nodes().for_each(|who| net.give(who, Input::Slot(slot.clone())));
    net.run_until(slot.start);
}

#[test]
fn a_victim_that_has_moved_takes_nothing_from_silence() {
    let mut stage = Stage::new();
    let moved: std::net::SocketAddr = ([10, 0, 9, 9], 9).into();
    stage.net.give(stage.voter, Input::Addresses(moved.into()));
    assert_eq!(stage.play_out(only_colluders).reason, Reason::RollCallFailed);
}

#[test]
fn a_member_says_yes_to_other_nodes_on_a_count_and_never_on_silence() {
    let vouches = |peer: fn(Who) -> Peer| {
        let mut stage = Stage::new();
        let committee = stage.net.population.committee(0);
        let other = (0..NODES).find(|who| !committee.contains(who)).unwrap();
        let (question, header) = (Question::Member, stage.fixtures.id.tag());
        stage.net.say(
            other,
            stage.voter,
            Message::Poll(Poll { slot: 0, question, header, nonce: 7 }),
        );
        stage.play(ms(4000), peer);
        assert!(stage.net.verdict(stage.voter, 0).unwrap().is_available());
        stage.has_said_yes
    };
    assert!(vouches(|_| Peer::Holds(ms(100))));
    assert!(!vouches(silent_majority));
}

#[test]
fn a_victim_that_is_told_of_a_later_slot_too_soon_takes_nothing_from_silence() {
    // Slot numbers may skip. The honest peers' MACs are then too old for it, and colluders' are not.
    let mut stage = Stage::new();
    stage.play(ms(1000), withholding);
    let (chain, voter) = (&stage.net.population.chain, stage.voter);
    let next = SlotInfo { start: chain.start_of(1), ..(*chain.slot(2)).clone() };
    stage.net.give(voter, Input::Slot(next.into()));
    stage.epoch = |who| if who % 5 < 3 { 2 } else { 0 };
    assert_eq!(stage.play_out(withholding).reason, Reason::RollCallFailed);
}

#[test]
fn a_victim_does_not_count_on_witnesses_that_it_met_after_an_earlier_randomness() {
    let passes = |randomness_lead| {
        let restart = |net: &mut TestNet| {
            let (voter, set) =
                (net.population.committee(0)[0], net.population.chain.sets[0].clone());
            let setup = net.population.setup(voter, |who| who % 5 < 3);
            let settings =
                NodeSettings { randomness_lead, holdable_bytes: Some(0), ..<_>::default() };
            net.start(voter, Endpoint::new(setup, Node::new(settings)));
            net.give(voter, Input::Validators(set));
        };
        meeting_the_honest(restart, |net| net.begin(0)).play_out(only_colluders).is_available()
    };
    assert!(passes(ms(0)));
    assert!(!passes(ms(4000)));
}
