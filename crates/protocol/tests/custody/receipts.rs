//! A holder's word to its client that a blob has been handed on.

use std::collections::BTreeSet;

use larkspur_grid::Axis;
use larkspur_protocol::{DiskReply, EventKind, Input};
use larkspur_wire::{Message, Poll, Question};

use crate::stage::{NODE, colludes, full_blob, half, hand_on, play, population, secs, stage};
use crate::support::{Fixtures, TestNet, Who, ms};

/// Plays slot 0 with no blob, and then puts one on the disk of `NODE`.
fn hold(net: &mut TestNet) -> Fixtures {
    let fixtures = full_blob(net, 0, 0);
    net.begin(0);
    play(net, secs(6), |_, _, _| {});
    net.hosts[NODE].disk.blobs.insert(0, half(&fixtures));
    let result = Ok(Some(fixtures.id));
    net.give(NODE, Input::Disk(DiskReply::ColumnsHeld { slot: 0, result }));
    fixtures
}

fn words(net: &TestNet) -> usize {
    net.hosts[NODE].events.iter().filter(|it| matches!(it.kind, EventKind::HandedOn(_))).count()
}

/// How often the word is said in a minute, if everybody accepts and those who `say_yes` answer polls.
fn words_among_ten_thousand(says_yes: impl Fn(Who, u16) -> bool) -> usize {
    let mut net = stage(10_000, 512);
    net.start_node(NODE, |_| true);
    hold(&mut net);
    let mut offered = BTreeSet::new();
    play(&mut net, secs(60), |net, who, message| match message {
        Message::Offer { slot, .. } if offered.len() < 128 && offered.insert(who) => {
            net.say(who, NODE, Message::Accept { slot, lacks_manifest: true });
        }
        Message::Poll(Poll { slot: 0, nonce, .. })
            if says_yes(who, net.population.column_band(who, 0).index) =>
        {
            net.say(who, NODE, Message::Yes { slot: 0, nonce });
        }
        _ => {}
    });
    words(&net)
}

#[test]
fn the_word_is_said_once_if_nine_in_ten_have_their_columns() {
    assert_eq!(words_among_ten_thousand(|who, _| who % 10 != 0), 1);
}

#[test]
fn the_word_is_not_said_on_silence_or_on_holders_that_are_few_enough_to_crash() {
    assert_eq!(words_among_ten_thousand(|_, _| false), 0);
    assert_eq!(
        words_among_ten_thousand(|who, band| band < 63 || colludes(who) || who % 100 < 23),
        0
    );
}

/// Every node runs. When the word comes, each band must be on more disks than may crash.
#[test]
fn a_holder_among_real_custodians_says_the_word_once_they_have_the_blob() {
    let mut net = TestNet::new(population(80, 16));
    (0..80).for_each(|who| net.start_node(who, |_| true));
    let accepted = Some(hold(&mut net).id);
    (0..80).for_each(|who| net.give(who, Input::Decided { slot: 0, accepted }));
    for _ in 0..1200 {
        if words(&net) == 0 {
            play(&mut net, ms(100), |_, _, _| {});
        }
    }
    assert_eq!(words(&net), 1);
    let bands = net.hosts[1..].iter().filter_map(|it| it.disk.bands.get(&(0, Axis::Column)));
    let firsts: Vec<_> = bands.map(|it| it.lines[0].id()).collect();
    let is_safe = |first: &&_| firsts.iter().filter(|it| it == first).count() > 4;
    let safe = firsts.iter().filter(is_safe).collect::<BTreeSet<_>>().len();
    assert!(2 * safe >= net.population.context(0).bands.into());
}

#[test]
fn a_custodian_says_yes_after_the_slot_only_of_its_own_header_and_once_that_is_synced() {
    let mut net = stage(320, 16);
    let (fixtures, rival) = (full_blob(&net, 0, 0), full_blob(&net, 0, 1));
    net.start_node(NODE, |_| true);
    net.begin(0);
    play(&mut net, secs(18), |_, _, _| {});
    let says_yes = |net: &mut TestNet, question, of: &Fixtures| {
        net.say(1, NODE, Message::Poll(Poll { slot: 0, question, header: of.id.tag(), nonce: 7 }));
        net.run_for(ms(10));
        net.mail(1).contains(&Message::Yes { slot: 0, nonce: 7 })
    };
    assert!(!says_yes(&mut net, Question::Custodian, &fixtures));
    net.hosts[NODE].disk.delay = ms(500);
    net.say(1, NODE, Message::Offer { slot: 0, header: fixtures.id.tag() });
    hand_on(&mut net, 1, &fixtures);
    for _ in 0..2 {
        net.run_for(ms(400));
        assert!(!says_yes(&mut net, Question::Custodian, &fixtures));
    }
    net.run_for(secs(2));
    assert!(says_yes(&mut net, Question::Custodian, &fixtures));
    assert!(!says_yes(&mut net, Question::Custodian, &rival));
    assert!(!says_yes(&mut net, Question::Member, &fixtures));
}
