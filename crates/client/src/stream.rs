//! One connection's stream of a namespace's listings, which are server-sent events.

use std::io::{BufRead, BufReader, Read};
use std::time::{Duration, Instant};

use larkspur_rollup::commitment::Commitment;
use larkspur_text::json::{Decimal, Hex};
use larkspur_wire::HeaderId;
use reqwest::blocking::Response;
use serde::Deserialize;

/// The longest line that is read. A full table's commitments take 11 MB.
const LINE_BYTES_MAX: u64 = 16 << 20;
/// How long a stream may go without a slot. Its gateway may have lost the chain, and still answer.
const QUIET_MAX: Duration = Duration::from_secs(60);

/// A gateway's word on what a slot has in a namespace.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listing {
    /// The chain skipped the numbers from this one up to `slot`.
    pub first_slot: u64,
    /// The slot.
    pub slot: u64,
    /// The header that the chain accepted, if any.
    pub header: Option<HeaderId>,
    /// The generic commitments of the namespace's payloads, in order.
    pub commitments: Vec<Commitment>,
}

#[derive(Deserialize)]
struct ListingJson {
    first_slot: Decimal<u64>,
    slot: Decimal<u64>,
    header: Option<Hex<32>>,
    commitments: Vec<String>,
}

/// It ends at the first thing that is no listing, as a gateway's last event is not.
#[derive(Debug)]
pub(crate) struct Stream(pub BufReader<Response>);

impl Iterator for Stream {
    type Item = Listing;

    fn next(&mut self) -> Option<Listing> {
        let mut input = Until { input: &mut self.0, end: Instant::now() + QUIET_MAX };
        let fields: ListingJson = loop {
            let mut line = String::new();
            input.by_ref().take(LINE_BYTES_MAX).read_line(&mut line).ok()?;
            if let Some(data) = line.strip_suffix('\n')?.strip_prefix("data:") {
                break serde_json::from_str(data).ok()?;
            }
        };
        Some(Listing {
            first_slot: fields.first_slot.0,
            slot: fields.slot.0,
            header: fields.header.map(|Hex(id)| HeaderId(id)),
            commitments: fields
                .commitments
                .iter()
                .map(|text| text.parse().ok())
                .collect::<Option<_>>()?,
        })
    }
}

/// Input that ends at a time, even in the middle of a line that comes a byte at a time.
struct Until<R> {
    input: R,
    end: Instant,
}

impl<R: BufRead> BufRead for Until<R> {
    fn fill_buf(&mut self) -> std::io::Result<&[u8]> {
        if Instant::now() < self.end { self.input.fill_buf() } else { Ok(&[]) }
    }

    fn consume(&mut self, bytes: usize) {
        self.input.consume(bytes);
    }
}

impl<R: BufRead> Read for Until<R> {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        self.fill_buf()?.read(buffer).inspect(|&bytes| self.consume(bytes))
    }
}
