//! A roll call that passes does not stand in for samples.

use larkspur_grid::{LineId, Position};
use larkspur_protocol::EventKind;
use larkspur_wire::{Band, Ground, Message, Reason};

use super::stage::{Peer, Stage};
use crate::support::{Fixtures, ms};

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
