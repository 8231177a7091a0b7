//! Yeses that come without a poll.

use larkspur_verdict::{Class, Question};
use larkspur_wire::vouching::{Ring, arc};
use larkspur_wire::{Ground, HeaderTag, Message, Reason, Validator, Verdict};

use super::stage::{NODES, Peer, Stage};
use crate::support::{Who, ms};

/// Whether `who` is a voucher of the member `listener`.
fn vouches(stage: &Stage, who: Who, listener: Who) -> bool {
    let population = &stage.net.population;
    let (info, band) = (population.chain.slot(0), population.column_band(who, 0));
    let mates = (0..NODES).filter(|&mate| population.column_band(mate, 0) == band);
    let mates: Vec<_> = mates.map(|mate| Validator(mate as u32)).collect();
    let ring = Ring::new(&info, &mates, arc(&population.network, &info, Class::Member));
    who != listener && ring.vouchers(Validator(listener as u32)).any(|it| it.0 as usize == who)
}

/// The verdict of a member whose polls go unanswered, and to which the vouchers that `speak` vouch twice.
fn verdict(question: Question, header: Option<HeaderTag>, speak: fn(Who) -> bool) -> Verdict {
    let mut stage = Stage::without_silence(Class::Member);
    let header = header.unwrap_or(stage.fixtures.id.tag());
    for who in (0..NODES).chain(0..NODES) {
        if speak(who) && vouches(&stage, who, stage.voter) {
            stage.flying.push((stage.net.now, who, Message::Vouch { slot: 0, question, header }));
        }
    }
    stage.play_out(|_| Peer::Silent)
}

#[test]
fn vouchers_alone_pass_a_healthy_count() {
    let verdict = verdict(Question::Custodian, None, |_| true);
    assert_eq!(verdict.reason, Reason::Available(Ground::Counted));
    assert!(verdict.heard.polled < verdict.heard.answered / 10, "{:?}", verdict.heard);
}

#[test]
fn a_vouch_for_another_header_or_question_counts_for_nothing() {
    assert_eq!(verdict(Question::Custodian, Some([1; 20]), |_| true).heard.answered, 0);
    assert_eq!(verdict(Question::Member, None, |_| true).heard.answered, 0);
}

#[test]
fn colluding_vouchers_pass_no_count() {
    assert_eq!(verdict(Question::Custodian, None, |who| who % 5 < 3).reason, Reason::Unproven);
}

#[test]
fn a_count_that_its_vouchers_fail_takes_few_polls() {
    let heard = verdict(Question::Custodian, None, |who| who % 5 >= 3).heard;
    assert!((1..NODES / 3).contains(&(heard.polled as usize)), "{heard:?}");
}

#[test]
fn a_custodian_vouches_once_to_just_the_members_that_count_on_it() {
    let mut stage = Stage::without_silence(Class::Other);
    stage.net.run_for(ms(1000));
    let (members, header) = (stage.net.population.committee(0), stage.fixtures.id.tag());
    let vouch = Message::Vouch { slot: 0, question: Question::Custodian, header };
    let mut sent = 0;
    for who in 0..NODES {
        let got = stage.net.mail(who).iter().filter(|&message| *message == vouch).count();
        assert_eq!(got, usize::from(members.contains(&who) && vouches(&stage, stage.voter, who)));
        sent += got;
    }
    assert!(sent > 0);
}
