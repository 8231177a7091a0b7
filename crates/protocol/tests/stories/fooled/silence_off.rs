//! Some or all of the nodes have the default configuration, in which silence is off.

use larkspur_verdict::Class;
use larkspur_wire::{Ground, Reason, Verdict};

use super::world::{Link, SEEDS, SOUND, Setting, World, available};
use crate::support::{Who, ms};

/// The verdict on a withheld blob, whose colluders serve the samples and answer every ping.
fn withheld(
    (setting, class, link): (&'static Setting, Class, &Link),
    has_silence_off: fn(&World, Who) -> bool,
    seed: usize,
) -> Verdict {
    let mut world = World::new(setting, class, link.clone(), seed, -40_000);
    world.has_silence_off = has_silence_off;
    world.start(world.listener, 0, |_| true);
    world.start_deniers();
    world.run_until(-8000);
    world.tell_deniers(&setting.info);
    world.tell_listener(&setting.info);
    world.run_until(0);
    world.seed(world.listener, &setting.withheld);
    world.play_out()
}

/// Checks that a member on this `link` is not fooled by default, and that it is the link which would
/// fool one that trusts silence.
fn only_trust_is_fooled(link: Link) {
    let member = (Setting::full(), Class::Member, &link);
    for seed in 0..SEEDS {
        let verdict = withheld(member, |_, _| true, seed);
        assert_eq!((verdict.reason, verdict.has_sampled()), (Reason::Unproven, true));
    }
    let control = withheld(member, |_, _| false, 0);
    assert_eq!(control.reason, Reason::Available(Ground::Silence), "the control");
}

/// The member sees what it would see of an honest slot in which the same peers keep silent.
#[test]
fn a_member_that_hears_no_honest_peer_is_not_fooled() {
    only_trust_is_fooled(Link { cut: (0..0, 0..10_000), ..SOUND });
}

#[test]
fn a_member_is_not_fooled_by_a_long_detour_that_spares_colluders() {
    only_trust_is_fooled(Link { detour: (2500, ms(800)), ..SOUND });
}

/// Colluders are next door, and the refusals of honest peers take almost the longest round trip.
const FAR_AWAY: Link = Link { one_way_ms: (185, 199), ..SOUND };

/// The deniers say no "not yet". The honest holders do answer pings, which is the worse case.
#[test]
fn a_node_that_trusts_silence_does_not_take_peers_that_have_it_off_to_consent() {
    let all = |world: &World, who| who != world.listener;
    let half = |world: &World, who: Who| who != world.listener && (who / 5).is_multiple_of(2);
    for class in [Class::Member, Class::Other] {
        for link in [SOUND, FAR_AWAY, Link { loss: 0.1, ..SOUND }] {
            let story = (Setting::small(), class, &link);
            let fooled = |off| available("a mixed network", |seed| withheld(story, off, seed));
            assert_eq!([all, half].map(fooled), [0; 2], "{class:?}, {link:?}");
        }
        let story = (Setting::full(), class, &FAR_AWAY);
        assert_eq!(available("an upgrade", |seed| withheld(story, all, seed)), 0, "{class:?}");
    }
}
