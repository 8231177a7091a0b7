//! From the builder to a custodian: strands, pieces and pages.

use larkspur_grid::*;
use proptest::prelude::*;

use crate::{Case, cases, choose, column, context, noise};

const SHAPES: [(usize, usize); 8] =
    [(1, 1), (1, 2), (1, 4), (2, 1), (2, 2), (2, 4), (4, 2), (4, 4)];

fn layout(case: Case, (lane_width, split): (usize, usize)) -> StrandLayout {
    StrandLayout::new(&context(case.side), case.side.used_rows(case.length), lane_width, split)
        .unwrap()
}

fn strand(encoder: &StrandEncoder, index: u16) -> Strand {
    let data = encoder.strands(usize::from(index)..usize::from(index) + 1).remove(0);
    Strand::extend(encoder.layout(), index, &data)
}

/// Sends a band one piece from each of some random strands, and checks the columns it gets. Those
/// give its piece of any other strand, as do that strand's pieces in half of the lanes.
pub fn seed_a_band(case: Case, shape: (usize, usize)) {
    let (layout, grid) = (layout(case, shape), case.grid());
    let encoder = StrandEncoder::new(layout, &case.blob());
    let band = choose(case.seed, 1, layout.lanes())[0];
    let mut strands = choose(case.seed, layout.needed(), layout.strand_count());
    strands.sort_unstable();
    let receive = |index| {
        let strand = strand(&encoder, index);
        let mut piece = strand.proven_piece(band);
        assert_eq!(layout.strand_root(index, band, &piece), Some(strand.root()));
        piece.truncate(layout.piece_bytes());
        (index, piece)
    };
    let pieces: Vec<_> = strands.into_iter().map(receive).collect();
    let pieces = pieces.iter().map(|(index, piece)| (*index, &piece[..]));

    assert!(matches!(layout.decode_lane(pieces.clone().skip(1)), Err(Error::TooFewShards { .. })));
    let columns = layout.decode_lane(pieces).unwrap();
    assert_eq!(columns.len(), layout.lane_width());
    let other = choose(case.seed ^ 1, 1, layout.strand_count())[0];
    let other_strand = strand(&encoder, other);
    let piece = |lane| other_strand.proven_piece(lane)[..layout.piece_bytes()].to_vec();
    assert_eq!(layout.encode_lane(&columns, &[other]), [piece(band)]);
    let half = choose(case.seed, layout.lanes() / 2, layout.lanes());
    let half: Vec<_> = half.into_iter().map(|lane| (lane as u8, piece(lane))).collect();
    let all = layout.decode_strand(half.iter().map(|(lane, piece)| (*lane, &piece[..])));
    assert_eq!(all, Ok((0..layout.lanes() as u16).flat_map(piece).collect()));
    for (id, data) in (band * layout.lane_width() as u16..).map(column).zip(columns) {
        assert_eq!(Line::from_data(grid.manifest(), id, &data), Ok(grid.line(id)));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn pieces_of_any_strands_rebuild_columns_that_pass(
        case in cases(), shape in prop::sample::select(&SHAPES),
    ) {
        seed_a_band(case, shape);
    }

    #[test]
    fn a_piece_with_a_changed_bit_band_or_strand_leads_to_another_root(
        case in cases(), shape in prop::sample::select(&SHAPES), bit: prop::sample::Index,
    ) {
        let layout = layout(case, shape);
        let strand = Strand::extend(layout, 9, &noise(case.seed, layout.strand_bytes()));
        let (mut piece, root) = (strand.proven_piece(2), Some(strand.root()));
        prop_assert_ne!(layout.strand_root(8, 2, &piece), root);
        prop_assert_ne!(layout.strand_root(9, 3, &piece), root);
        prop_assert_eq!(layout.strand_root(9, 2 + layout.lanes() as u16, &piece), None);
        prop_assert_eq!(layout.strand_root(layout.strand_count() as u16, 2, &piece), None);
        prop_assert_eq!(layout.strand_root(9, 2, &piece[1..]), None);
        let bit = bit.index(piece.len() * 8);
        piece[bit / 8] ^= 1 << (bit % 8);
        prop_assert_ne!(layout.strand_root(9, 2, &piece), root);
    }

    #[test]
    fn any_needed_pages_rebuild_the_manifest(case in cases()) {
        let grid = case.grid();
        let (context, commitment) = (context(case.side), *grid.manifest().commitment());
        let all = Pages::new(grid.manifest());
        let indexes = choose(case.seed, pages_needed(case.shape()), page_count(case.shape()));
        let pages: Vec<_> = indexes.into_iter().map(|index| (index, all.page(index))).collect();
        let pages = pages.iter().map(|(index, page)| (*index, &page[..]));
        prop_assert!(pages.clone().all(|(index, page)| verify_page(&context, &commitment, index, page)));
        prop_assert!(Manifest::from_pages(context, commitment, pages.clone().skip(1)).is_err());
        prop_assert_eq!(&Manifest::from_pages(context, commitment, pages).unwrap(), &**grid.manifest());
    }

    #[test]
    fn a_page_with_a_changed_bit_index_or_slot_fails(case in cases(), bit: prop::sample::Index) {
        let grid = case.grid();
        let (context, commitment) = (context(case.side), grid.manifest().commitment());
        let pages = Pages::new(grid.manifest());
        let mut page = pages.page(40);
        // An empty blob's roots are all equal, and so are some of its pages.
        let is_also_the_next = case.length == 0 && page == pages.page(41);
        prop_assert_eq!(verify_page(&context, commitment, 41, &page), is_also_the_next);
        prop_assert!(!verify_page(&context, commitment, 40 + page_count(case.shape()) as u16, &page));
        let next_slot = Context { slot: 8, ..context };
        prop_assert!(!verify_page(&next_slot, commitment, 40, &page));
        let bit = bit.index(page.len() * 8);
        page[bit / 8] ^= 1 << (bit % 8);
        prop_assert!(!verify_page(&context, commitment, 40, &page));
    }
}

#[test]
fn a_band_of_the_full_grid_is_seeded() {
    seed_a_band(Case::full(Side::FULL), (4, 2));
}

#[test]
fn the_same_strand_has_another_root_under_other_randomness() {
    let root = |randomness| {
        let layout =
            StrandLayout::new(&Context { randomness, ..context(Side::MIN) }, 8, 2, 2).unwrap();
        Strand::extend(layout, 9, &noise(0, layout.strand_bytes())).root()
    };
    assert_ne!(root([0; 32]), root([1; 32]));
}

#[test]
fn an_encoder_makes_the_same_strands_in_any_order() {
    let case = Case { length: 10_000, ..Case::full(Side::MIN) };
    let encoder = StrandEncoder::new(layout(case, (2, 2)), &case.blob());
    let all = encoder.strands(0..encoder.layout().strand_count());
    for index in choose(0, all.len(), all.len()).into_iter().map(usize::from) {
        assert_eq!(encoder.strands(index..index + 1), all[index..index + 1]);
    }
}

#[test]
fn a_layout_whose_pieces_would_not_fit_a_packet_is_refused() {
    for (used_rows, lane_width, split) in [(8, 4, 1), (0, 2, 2), (9, 2, 2), (8, 3, 2), (8, 2, 0)] {
        let context = Context::square([1; 32], 7, [2; 32], Side::MIN);
        assert!(StrandLayout::new(&context, used_rows, lane_width, split).is_err());
    }
}

#[test]
fn a_band_of_the_largest_grid_is_seeded() {
    seed_a_band(Case::full(Side::MAX), (8, 4));
}
